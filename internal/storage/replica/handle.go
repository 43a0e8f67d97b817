package replica

import (
	"context"
	"time"

	"outstep/internal/storage/statemachine"
)

// Handle stands for whichever replica of one shard the server has at the time of a call. Its methods are those of
// Group. Without a replica it acts like one that never catches up, so its users need not follow the shard's moves.
type Handle[M statemachine.StateMachine] struct {
	host  *Host[M]
	shard int
}

// GetHandle accepts any shard of the cluster.
func (h *Host[M]) GetHandle(shard int) *Handle[M] { return &Handle[M]{host: h, shard: shard} }

// CountLocalReplicas returns the number of replicas that share the server's memory with this one, itself included.
// It is 0 if the server has no replica of the shard.
func (h *Handle[M]) CountLocalReplicas() int {
	if groups := h.host.groups.getCurrent(); groups[h.shard] != nil {
		return len(groups)
	}
	return 0
}

// GetStateMachine is Group.GetStateMachine.
func (h *Handle[M]) GetStateMachine() (current M, ok bool) {
	if group := h.host.GetGroup(h.shard); group != nil {
		return group.GetStateMachine()
	}
	return current, false
}

// GetLeadership is Group.GetLeadership.
func (h *Handle[M]) GetLeadership() (term uint64, ok bool, changed <-chan struct{}) {
	groups, changed := h.host.groups.current.load()
	if group := groups[h.shard]; group != nil {
		return group.GetLeadership()
	}
	return 0, false, changed
}

// Propose is Group.Propose.
func (h *Handle[M]) Propose(term uint64, data []byte, done func(error)) {
	if group := h.host.GetGroup(h.shard); group != nil {
		startTime := time.Now()
		group.Propose(term, data, func(err error) {
			if err == nil {
				h.host.transferLimiter.recordLatency(commitLatency, startTime)
			}
			done(err)
		})
	} else {
		done(ErrNotLeader)
	}
}

// WaitReadBarrier is Group.WaitReadBarrier.
func (h *Handle[M]) WaitReadBarrier(ctx context.Context) error {
	if group := h.host.GetGroup(h.shard); group != nil {
		return group.WaitReadBarrier(ctx)
	}
	return ErrUnavailable
}
