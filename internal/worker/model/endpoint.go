package model

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"outstep/internal/pb"
)

const (
	// After n consecutive failures an endpoint is avoided for minAvoidance << min(n-1, maxAvoidanceShift).
	minAvoidance      = 500 * time.Millisecond
	maxAvoidanceShift = 6
)

// endpoint is one URL of a model service.
type endpoint struct {
	credentials
	// name is the scheme and host, the only parts of url that messages may contain.
	name string
	// servesCompletions is true for kind openai.
	servesCompletions bool
	// hasPermanentError is set while the latest attempt to connect failed for a reason that no retry removes.
	hasPermanentError atomic.Bool

	// Guarded by balancer.mutex.
	runningCount int
	failureCount int // consecutive
	avoidUntil   time.Time
}

func (target *endpoint) getAvoidance() time.Duration {
	return minAvoidance << min(target.failureCount-1, maxAvoidanceShift)
}

// balancer sends each call to the least busy endpoint that has not failed recently.
type balancer struct {
	mutex     sync.Mutex
	endpoints []*endpoint
}

// acquireEndpoint always returns an endpoint: if all are avoided, the one whose avoidance ends first.
func (balancer *balancer) acquireEndpoint(now time.Time) *endpoint {
	balancer.mutex.Lock()
	defer balancer.mutex.Unlock()
	// Ties are broken uniformly, so that 1-slot workers balance without coordination.
	best, tieCount := balancer.endpoints[0], 1
	for _, candidate := range balancer.endpoints[1:] {
		switch cmp.Or(
			cmp.Compare(max(candidate.avoidUntil.Sub(now), 0), max(best.avoidUntil.Sub(now), 0)),
			cmp.Compare(candidate.runningCount, best.runningCount),
		) {
		case -1:
			best, tieCount = candidate, 1
		case 0:
			if tieCount++; rand.IntN(tieCount) == 0 {
				best = candidate
			}
		}
	}
	best.runningCount++
	if best.failureCount > 0 && !best.avoidUntil.After(now) {
		// This call probes the endpoint; the others keep avoiding it.
		best.avoidUntil = now.Add(best.getAvoidance())
	}
	return best
}

// releaseEndpoint records the end of a call; failure is nil if it succeeded.
func (balancer *balancer) releaseEndpoint(target *endpoint, failure *Error, now time.Time) {
	balancer.mutex.Lock()
	defer balancer.mutex.Unlock()
	target.runningCount--
	switch {
	case failure == nil || failure.Status == http.StatusOK:
		target.failureCount, target.avoidUntil = 0, time.Time{}
	case failure.Outcome != pb.Outcome_OUTCOME_CANCELED:
		target.failureCount++
		target.avoidUntil = now.Add(max(target.getAvoidance(), failure.RetryAfter))
	}
}
