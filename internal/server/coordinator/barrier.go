package coordinator

import "slices"

// barrier completes once each session has started every earlier task, or has ended.
type barrier struct {
	number  uint64
	pending map[*session]struct{}
	done    chan struct{}
}

type barrierSet struct {
	lastNumber uint64
	open       []*barrier
}

// acknowledge records that session has passed every barrier up to number.
func (set *barrierSet) acknowledge(session *session, number uint64) {
	set.open = slices.DeleteFunc(set.open, func(barrier *barrier) bool {
		if barrier.number <= number {
			delete(barrier.pending, session)
		}
		if len(barrier.pending) > 0 {
			return false
		}
		close(barrier.done)
		return true
	})
}

// waitForBarrier returns once no live worker holds a task that it has yet to
// start, from this coordinator or an earlier one.
func (coordinator *coordinator) waitForBarrier() error {
	if err := coordinator.waitFor(coordinator.workersAnnounced); err != nil {
		return err
	}
	added := &barrier{pending: map[*session]struct{}{}, done: make(chan struct{})}
	coordinator.postEvent(func() {
		set := &coordinator.barriers
		set.lastNumber++
		added.number = set.lastNumber
		for _, session := range coordinator.sessions {
			added.pending[session] = struct{}{}
			session.outbox.addBarrier(added.number)
		}
		set.open = append(set.open, added)
		set.acknowledge(nil, 0) // Completes a barrier without sessions.
	})
	return coordinator.waitFor(added.done)
}
