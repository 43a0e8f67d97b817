package httpapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"outstep/internal/rpc/api"
)

const (
	// evictionDelay is how long a write may block before a waiting request can take its memory.
	evictionDelay = 500 * time.Millisecond
	// evictionInterval separates a waiting request's searches for such a write.
	evictionInterval = 50 * time.Millisecond
)

var errEvicted = errors.New("the client is not reading, and another request needs its memory")

// memoryBudget bounds the bytes that the responses of one kind hold.
//
// A client that reads nothing cannot be told from another before it is admitted. Two rules keep such clients from
// starving the rest. A blocked response is evicted when a request waits for its memory. And the newest request is
// admitted first, so it waits for one eviction, not for one per earlier request.
type memoryBudget struct {
	limitBytes int
	refusal    error

	// mutex guards the fields below, and those of each reservation.
	mutex     sync.Mutex
	usedBytes int
	holders   []*reservation
	// waiters is admitted from its end, where those with wasAdmitted are.
	waiters []*reservation
}

// reservation is one response's share of a memoryBudget.
type reservation struct {
	budget *memoryBudget
	// interruptWrite makes a blocked write fail.
	interruptWrite func()

	bytes                  int
	granted                chan struct{}
	wasAdmitted, isEvicted bool
	// writeStart is zero between writes.
	writeStart time.Time
}

func newMemoryBudget(kind string, limitBytes int) *memoryBudget {
	refusal := newError(api.CodeUnavailable, "this server is at its limit of %d MiB for %s", limitBytes>>20, kind)
	return &memoryBudget{limitBytes: limitBytes, refusal: refusal}
}

// reserveBytes replaces the reservation by one of the given size, within queueTimeout. It holds nothing while it
// waits, or responses that grow would deadlock. It takes at most half of the budget, so that none excludes all others.
func (share *reservation) reserveBytes(ctx context.Context, bytes int) error {
	budget, granted := share.budget, make(chan struct{})
	budget.updateQueue(func() {
		budget.removeReservation(share)
		share.bytes, share.granted = min(bytes, budget.limitBytes/2), granted
		index := len(budget.waiters)
		for index > 0 && budget.waiters[index-1].wasAdmitted {
			index--
		}
		budget.waiters = slices.Insert(budget.waiters, index, share)
	})
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	for ticks := time.Tick(evictionInterval); ; {
		select {
		case <-granted:
			return nil
		case <-ticks:
			budget.updateQueue(func() {})
		case <-ctx.Done():
			share.releaseBytes()
			return budget.refusal
		}
	}
}

func (share *reservation) releaseBytes() {
	share.budget.updateQueue(func() { share.budget.removeReservation(share) })
}

// runWrite makes the response evictable while write blocks.
func (share *reservation) runWrite(write func() error) error {
	mutex := &share.budget.mutex
	mutex.Lock()
	share.writeStart = time.Now()
	mutex.Unlock()
	err := write()
	mutex.Lock()
	defer mutex.Unlock()
	if share.writeStart = (time.Time{}); share.isEvicted {
		return errEvicted
	}
	return err
}

func (budget *memoryBudget) removeReservation(share *reservation) {
	if index := slices.Index(budget.holders, share); index >= 0 {
		budget.holders = slices.Delete(budget.holders, index, index+1)
		budget.usedBytes -= share.bytes
	} else if index := slices.Index(budget.waiters, share); index >= 0 {
		budget.waiters = slices.Delete(budget.waiters, index, index+1)
	}
}

// updateQueue calls change under the mutex, admits the waiters that fit, and evicts for the next one.
func (budget *memoryBudget) updateQueue(change func()) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	change()
	for last := len(budget.waiters) - 1; last >= 0; last-- {
		next := budget.waiters[last]
		if missingBytes := budget.usedBytes + next.bytes - budget.limitBytes; missingBytes > 0 {
			budget.evictBlocked(missingBytes)
			return
		}
		budget.waiters, budget.holders = slices.Delete(budget.waiters, last, last+1), append(budget.holders, next)
		budget.usedBytes += next.bytes
		next.wasAdmitted = true
		close(next.granted)
	}
}

func (budget *memoryBudget) evictBlocked(missingBytes int) {
	for _, holder := range budget.holders {
		if holder.isEvicted {
			missingBytes -= holder.bytes
		}
	}
	// The newest go first, because they lose the least work.
	for _, holder := range slices.Backward(budget.holders) {
		isBlocked := !holder.writeStart.IsZero() && time.Since(holder.writeStart) >= evictionDelay
		if missingBytes > 0 && isBlocked && !holder.isEvicted {
			holder.isEvicted = true
			missingBytes -= holder.bytes
			holder.interruptWrite()
		}
	}
}
