package worker

import (
	"sync"
	"time"
)

// lease tracks whether the coordinator can still consider a session alive. It is checked at each use, because a
// process that continues after SIGSTOP may see buffered tasks, since given to other workers, before any timer fires.
// Expiry is permanent.
type lease struct {
	mutex                 sync.Mutex
	sendTime, receiveTime time.Time
}

// getRemaining returns the time until expiry, which is not positive once the lease has expired.
func (lease *lease) getRemaining(now time.Time) time.Duration { return lease.renew(nil, now) }

// renew sets field, unless it is nil or the lease has expired, and returns the time until expiry.
func (lease *lease) renew(field *time.Time, now time.Time) time.Duration {
	lease.mutex.Lock()
	defer lease.mutex.Unlock()
	computeRemaining := func() time.Duration {
		return sessionTimeout - max(now.Sub(lease.sendTime), now.Sub(lease.receiveTime))
	}
	if field != nil && computeRemaining() > 0 {
		*field = now
	}
	return computeRemaining()
}
