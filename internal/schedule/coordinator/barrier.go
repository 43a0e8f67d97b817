package coordinator

import (
	"maps"

	"outstep/internal/schedule/dispatch"
)

// No call may start once a client has seen its run paused. Pausing the dispatcher is not
// enough: tasks may be in a stream, or may wait on a worker for a slot. Streams are ordered,
// so a worker that echoes a barrier has started or dropped every earlier task. A worker without
// a session may not know yet that its last one has ended, with this coordinator or the previous.
// So a barrier waits for every worker in the roster, until it echoes or counts as crashed.

type barrier struct {
	number         uint64
	pendingWorkers map[dispatch.WorkerID]bool
	callbacks      []func()
}

type barrierState struct {
	lastBarrierNumber uint64
	// barrierCallbacks wait for a barrier that has not been sent.
	barrierCallbacks []func()
	// sentBarriers complete in order: a worker that is pending in one is pending in all later ones.
	sentBarriers []*barrier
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
	sent := &barrier{core.lastBarrierNumber, maps.Clone(core.listedWorkers), core.barrierCallbacks}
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
	for _, sent := range core.sentBarriers {
		if sent.number <= number {
			delete(sent.pendingWorkers, id)
		}
	}
	core.completeBarriers()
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
