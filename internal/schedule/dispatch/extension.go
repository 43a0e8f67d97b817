package dispatch

import (
	"cmp"
	"slices"
	"time"

	"outstep/internal/schedule/routing"
)

// When a server suddenly slows down, the calls that it already has cannot be taken back. They would time out in its
// queue, be executed anyway, and delay their own retries. So the timeout of a call restarts while its endpoint answers
// calls that are old and that began no later. Only finitely many did, so a call that hangs still times out.

const (
	// Calls that begin within 1/reorderingsPerTimeout of model.timeout may arrive in any order.
	reorderingsPerTimeout = 8
	// The timeouts at one endpoint are restarted up to extensionsPerTimeout times in model.timeout.
	extensionsPerTimeout = 4
)

// extendQueuedCalls follows a success at endpoint that took latency.
func (run *Run) extendQueuedCalls(now, latency time.Duration, endpoint *routing.Endpoint) {
	if reorderingsPerTimeout*latency > run.timeout { // A faster response may not have passed through the queue.
		copy(endpoint.SlowStartTimes[1:], endpoint.SlowStartTimes[:])
		endpoint.SlowStartTimes[0] = now - latency
	}
	if 2*latency < run.timeout || now < endpoint.NextExtensionTime {
		return
	}
	endpoint.NextExtensionTime = now + run.timeout/extensionsPerTimeout
	// Only the latest count, or one delayed response that has bypassed the queue would fail all calls in it.
	pending, queueHeadTime := &run.dispatcher.pending, slices.Max(endpoint.SlowStartTimes[:])
	for _, worker := range run.dispatcher.workers {
		for _, queued := range worker.calls {
			// A draining worker must be able to exit within the timeout.
			if queued.endpoint == endpoint && queued.state == callRunning && worker.state == sessionActive &&
				2*(now-queued.startTime) >= queued.run.timeout &&
				queueHeadTime <= queued.startTime+queued.run.timeout/reorderingsPerTimeout {
				pending.Extensions = append(pending.Extensions, queued.getAssignment())
			}
		}
	}
	slices.SortFunc(pending.Extensions, func(a, b Assignment) int { return cmp.Compare(a.Call, b.Call) })
}
