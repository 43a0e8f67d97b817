package coordinator

// No call may start once a client has seen its run paused. Pausing the dispatcher is not
// enough: tasks may be in a stream, or may wait on a worker for a slot. Streams are ordered,
// so a worker that echoes a barrier has started or dropped every earlier task. A worker that
// has yet to announce may hold tasks of the previous coordinator, so barriers wait for it.

type barrier struct {
	number          uint64
	pendingSessions map[SessionID]struct{}
	callbacks       []func()
}

type barrierState struct {
	lastBarrierNumber uint64
	// barrierCallbacks wait for a barrier that has not been sent.
	barrierCallbacks []func()
	// sentBarriers complete in order: a session that is pending in one is pending in all later ones.
	sentBarriers []*barrier
}

// afterBarrier calls callback once no live worker can start a task that has been decided so far.
func (core *Core) afterBarrier(callback func()) {
	core.barrierCallbacks = append(core.barrierCallbacks, callback)
}

func (core *Core) sendBarrier() {
	if len(core.barrierCallbacks) == 0 || !core.haveWorkersAnnounced() {
		return
	}
	core.lastBarrierNumber++
	sent := &barrier{core.lastBarrierNumber, map[SessionID]struct{}{}, core.barrierCallbacks}
	for id := range core.sessions {
		sent.pendingSessions[id] = struct{}{}
	}
	core.barrierCallbacks, core.sentBarriers = nil, append(core.sentBarriers, sent)
	core.output.Barrier = sent.number
	core.completeBarriers()
}

// acknowledgeBarriers records that a session has passed every barrier up to number.
func (core *Core) acknowledgeBarriers(id SessionID, number uint64) {
	for _, sent := range core.sentBarriers {
		if sent.number <= number {
			delete(sent.pendingSessions, id)
		}
	}
	core.completeBarriers()
}

func (core *Core) completeBarriers() {
	for len(core.sentBarriers) > 0 && len(core.sentBarriers[0].pendingSessions) == 0 {
		completed := core.sentBarriers[0]
		core.sentBarriers = core.sentBarriers[1:]
		for _, callback := range completed.callbacks {
			callback()
		}
	}
}
