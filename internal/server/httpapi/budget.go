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
// Up to maxStreamCount requests are all served, however few of them fit at once: they wait in arrival order without
// a timeout, and none is evicted. The kernel wakes a writer only when much of the socket's buffer is free, so the
// writes to a client that reads 1 MB/s can block for longer than evictionDelay too.
//
// A client that reads nothing cannot be told from another before it is admitted. Two rules keep such clients from
// starving the rest. Above maxStreamCount requests, a blocked response is evicted for one that waits. And after
// a blocked write has failed, the newest request is admitted first, so it does not wait for each earlier one to fail.
type memoryBudget struct {
	limitBytes int
	refusal    error

	// mutex guards the fields below, and those of each reservation.
	mutex     sync.Mutex
	usedBytes int
	holders   []*reservation
	// waiters begins with the reservations that have wasAdmitted set, and is otherwise in arrival order.
	waiters []*reservation
	// Until lifoDeadline, the newest waiter precedes the others without wasAdmitted.
	lifoDeadline time.Time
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

// reserveBytes replaces the reservation by one of the given size. It holds nothing while it waits, or responses
// that grow would deadlock. It takes at most half of the budget, so that none excludes all others.
func (reserved *reservation) reserveBytes(ctx context.Context, bytes int) error {
	budget, granted := reserved.budget, make(chan struct{})
	budget.updateQueue(func() {
		budget.removeReservation(reserved)
		reserved.bytes, reserved.granted = min(bytes, budget.limitBytes/2), granted
		index := len(budget.waiters)
		for reserved.wasAdmitted && index > 0 && !budget.waiters[index-1].wasAdmitted {
			index--
		}
		budget.waiters = slices.Insert(budget.waiters, index, reserved)
	})
	ticks, timeout := time.Tick(evictionInterval), time.After(queueTimeout)
	for isRefused := false; !isRefused; {
		select {
		case <-granted:
			return nil
		case <-ticks:
			budget.updateQueue(func() {})
		case <-timeout:
			budget.updateQueue(func() {
				index := slices.Index(budget.waiters, reserved)
				isRefused = index >= 0 && len(budget.holders)+index >= maxStreamCount
			})
		case <-ctx.Done():
			isRefused = true
		}
	}
	reserved.releaseBytes()
	return budget.refusal
}

func (reserved *reservation) releaseBytes() {
	reserved.budget.updateQueue(func() { reserved.budget.removeReservation(reserved) })
}

// runWrite makes the response evictable while write blocks.
func (reserved *reservation) runWrite(write func() error) error {
	mutex := &reserved.budget.mutex
	mutex.Lock()
	reserved.writeStart = time.Now()
	mutex.Unlock()
	err := write()
	mutex.Lock()
	defer mutex.Unlock()
	if reserved.isEvicted || err != nil && time.Since(reserved.writeStart) >= evictionDelay {
		reserved.budget.lifoDeadline = time.Now().Add(queueTimeout)
	}
	reserved.writeStart = time.Time{}
	if reserved.isEvicted {
		return errEvicted
	}
	return err
}

func (budget *memoryBudget) removeReservation(reserved *reservation) {
	if index := slices.Index(budget.holders, reserved); index >= 0 {
		budget.holders = slices.Delete(budget.holders, index, index+1)
		budget.usedBytes -= reserved.bytes
	} else if index := slices.Index(budget.waiters, reserved); index >= 0 {
		budget.waiters = slices.Delete(budget.waiters, index, index+1)
	}
}

// updateQueue calls change under the mutex, admits the waiters that fit, and evicts for the next one.
func (budget *memoryBudget) updateQueue(change func()) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	change()
	for len(budget.waiters) > 0 {
		index := 0
		if !budget.waiters[0].wasAdmitted && time.Now().Before(budget.lifoDeadline) {
			index = len(budget.waiters) - 1
		}
		next := budget.waiters[index]
		if missingBytes := budget.usedBytes + next.bytes - budget.limitBytes; missingBytes > 0 {
			if len(budget.holders)+len(budget.waiters) > maxStreamCount {
				budget.evictBlocked(missingBytes)
			}
			return
		}
		budget.waiters, budget.holders = slices.Delete(budget.waiters, index, index+1), append(budget.holders, next)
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
	// The newest holders are evicted first, because they lose the least work.
	for _, holder := range slices.Backward(budget.holders) {
		isBlocked := !holder.writeStart.IsZero() && time.Since(holder.writeStart) >= evictionDelay
		if missingBytes > 0 && isBlocked && !holder.isEvicted {
			holder.isEvicted = true
			missingBytes -= holder.bytes
			holder.interruptWrite()
		}
	}
}
