package calltable

import (
	"slices"

	"outstep/internal/world"
)

// A lane may always load its next task while it holds at most 1/guaranteedShare of Limits.RequestBytes.
const guaranteedShare = 64

// lane is the FIFO queue for memory of one run's calls, or of its rechecks.
//
// The limits cannot deadlock. A task holds request bytes while it loads, encodes, connects or writes, all of which
// end by themselves, or while it waits for a slot. That wait ends when a call with a slot does. Such a call is not
// queued behind the waiting task, because a run's calls get both in arrival order, and another lane cannot
// block it, because of guaranteedShare. For the same reason, a model that reads no request delays only its own run,
// and a request larger than the limit is still sent. In exchange, each lane can exceed the limits by its share and
// one task.
//
// A task that does not fit in the queue cannot be left unread, since heartbeats and cancellations follow it in the
// stream. Its input is dropped, and it is returned to the coordinator only once the queue has free capacity, since
// the coordinator would otherwise assign it again at once.
type lane struct {
	run     world.RunUID
	recheck bool
	// queued and refused may hold tasks that have ended. queuedCount excludes those.
	queued, refused queue[*Task]
	queuedCount     int
	// activeCount tasks hold requestBytes.
	activeCount, requestBytes int
}

func (table *Table) getLane(task *Task) *lane {
	for _, lane := range table.lanes {
		if lane.run == task.Run && lane.recheck == task.Recheck {
			return lane
		}
	}
	table.lanes = append(table.lanes, &lane{run: task.Run, recheck: task.Recheck})
	return table.lanes[len(table.lanes)-1]
}

// enqueueTask reports whether the task fits.
func (table *Table) enqueueTask(task *Task) bool {
	lane := table.getLane(task)
	task.lane = lane
	if lane.queuedCount > 0 && table.queuedBytes+task.QueuedBytes > table.limits.QueuedBytes {
		table.setPhase(task, phaseRefused)
		table.addAction(ActionRelease, task)
		lane.refused = append(lane.refused, task)
		return false
	}
	table.setPhase(task, phaseQueued)
	lane.queued = append(lane.queued, task)
	return true
}

func (table *Table) admitTasks() {
	for _, lane := range table.lanes {
		table.admitLane(lane)
	}
	table.lanes = slices.DeleteFunc(table.lanes, func(lane *lane) bool {
		return lane.queuedCount+lane.activeCount == 0
	})
}

func (table *Table) admitLane(lane *lane) {
	for limit := table.limits.RequestBytes; len(lane.queued) > 0; lane.queued.pop() {
		first := lane.queued[0]
		if first.phase != phaseQueued {
			continue
		}
		if lane.requestBytes > limit/guaranteedShare && table.requestBytes+first.RequestBytes > limit {
			return
		}
		table.setPhase(first, phaseLoading)
		table.addAction(ActionLoad, first)
		table.returnRefusedTasks(lane, 1)
	}
	table.returnRefusedTasks(lane, len(lane.refused))
}

func (table *Table) returnRefusedTasks(lane *lane, maxCount int) {
	for maxCount > 0 && len(lane.refused) > 0 {
		task := lane.refused.pop()
		if task.phase != phaseRefused {
			continue
		}
		if task.Recheck {
			table.returnRecheck(task)
		} else {
			table.abortCall(task.call)
		}
		maxCount--
	}
}

func (table *Table) setPhase(task *Task, next phase) {
	table.accountTask(task, -1)
	task.phase = next
	table.accountTask(task, 1)
}

// accountTask adds the memory that the task holds in its phase to the totals, times sign.
func (table *Table) accountTask(task *Task, sign int) {
	switch {
	case task.phase == phaseQueued:
		task.lane.queuedCount += sign
		table.queuedBytes += sign * task.QueuedBytes
	case phaseLoading <= task.phase && task.phase <= phaseWriting:
		task.lane.activeCount += sign
		task.lane.requestBytes += sign * task.RequestBytes
		table.requestBytes += sign * task.RequestBytes
	}
}
