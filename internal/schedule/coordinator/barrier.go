package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"outstep/internal/schedule/dispatch"
)

// No call may start once a client has seen its run paused. Pausing the dispatcher is not
// enough: tasks may be in a stream, or may wait on a worker for a slot. Streams are ordered,
// so a worker that echoes a barrier has started or dropped every earlier task. A worker without
// a session may not know yet that its last one has ended, with this coordinator or the previous.
// So a barrier waits for every worker in the roster, until it echoes or counts as crashed.
//
// A worker may also send heartbeats and no echo. Once no worker has echoed the oldest barrier for barrierTimeout,
// the sessions of the remaining ones are ended, which makes them drop the tasks that have not begun. Their calls
// keep their leases. After a second barrierTimeout those sessions can start no call, so the barrier completes.
const barrierTimeout = 5 * time.Second

type barrier struct {
	number         uint64
	pendingWorkers map[dispatch.WorkerID]bool
	callbacks      []func()
	// lastExpiredNumber is 0 until the first barrierTimeout, and then that of the latest barrier at that time.
	lastExpiredNumber uint64
}

type barrierState struct {
	lastBarrierNumber uint64
	// barrierCallbacks wait for a barrier that has not been sent.
	barrierCallbacks []func()
	// sentBarriers complete in order: a worker that is pending in one is pending in all later ones.
	sentBarriers []*barrier
	// barrierDeadline applies to sentBarriers[0].
	barrierDeadline time.Duration
}

// afterBarrier calls callback once no live worker can start a task that has been decided so far.
func (core *Core) afterBarrier(callback func()) {
	core.barrierCallbacks = append(core.barrierCallbacks, callback)
}

func (core *Core) sendBarrier() {
	if len(core.barrierCallbacks) == 0 {
		return
	}
	core.lastBarrierNumber++
	if len(core.sentBarriers) == 0 {
		core.barrierDeadline = core.now + barrierTimeout
	}
	sent := &barrier{
		number: core.lastBarrierNumber, pendingWorkers: maps.Clone(core.listedWorkers),
		callbacks: core.barrierCallbacks,
	}
	core.barrierCallbacks, core.sentBarriers = nil, append(core.sentBarriers, sent)
	core.output.Barrier = sent.number
	core.completeBarriers()
}

// repeatBarrier requests another barrier if one is pending for the worker, because a new session has not received it.
func (core *Core) repeatBarrier(id dispatch.WorkerID) {
	if count := len(core.sentBarriers); count > 0 {
		if _, isPending := core.sentBarriers[count-1].pendingWorkers[id]; isPending {
			core.afterBarrier(func() {})
		}
	}
}

// acknowledgeBarriers records that a worker has passed every barrier up to number.
func (core *Core) acknowledgeBarriers(id dispatch.WorkerID, number uint64) {
	for index, sent := range core.sentBarriers {
		if _, isPending := sent.pendingWorkers[id]; isPending && sent.number <= number {
			delete(sent.pendingWorkers, id)
			if index == 0 {
				core.barrierDeadline = core.now + barrierTimeout
			}
		}
	}
	core.completeBarriers()
}

func (core *Core) expireBarrier() {
	if len(core.sentBarriers) == 0 || core.now < core.barrierDeadline {
		return
	}
	oldest := core.sentBarriers[0]
	core.barrierDeadline = core.now + barrierTimeout
	for _, id := range slices.Sorted(maps.Keys(oldest.pendingWorkers)) {
		if oldest.lastExpiredNumber != 0 {
			core.acknowledgeBarriers(id, oldest.lastExpiredNumber)
		} else if overdue := core.workerSessions[id]; overdue != nil {
			core.reportWarning(id, fmt.Sprintf("it did not confirm the stop of a run within %v", barrierTimeout))
			core.output.EndedSessions = append(core.output.EndedSessions, EndedSession{Session: overdue.id})
			core.dispatcher.DisconnectWorker(core.now, id, barrierTimeout)
			core.removeSession(overdue, barrierTimeout)
		}
	}
	oldest.lastExpiredNumber = core.lastBarrierNumber
}

func (core *Core) completeBarriers() {
	for len(core.sentBarriers) > 0 && len(core.sentBarriers[0].pendingWorkers) == 0 {
		completed := core.sentBarriers[0]
		core.sentBarriers[0], core.sentBarriers = nil, core.sentBarriers[1:] // Its callbacks may retain an ended run.
		for _, callback := range completed.callbacks {
			callback()
		}
	}
}
