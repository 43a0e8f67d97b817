package dispatch

import (
	"cmp"
	"slices"
	"time"
)

// A run borrows the slots that other runs leave free, as a crowd does at the end of each step. If its calls begin to
// hang, it would keep them until model.timeout. So while many of its calls are hung it borrows no further slot, and
// hung calls above its fair share are canceled for a run that waits for a slot.

const (
	hangScanInterval = time.Second
	// A run is hanging while at least one of callsPerHungCall of its calls is hung.
	callsPerHungCall = 4
)

// getStallThreshold returns the age above which a call of the run has taken longer than any recent one.
func (run *Run) getStallThreshold() (threshold, longestLatency time.Duration) {
	for _, route := range run.routes.List() {
		longestLatency = max(longestLatency, route.GetLongestLatency())
	}
	return max(minStallDuration, longestLatency+longestLatency/8), longestLatency
}

// listHungCalls returns them from the oldest. A run without a response knows only that its timeout is meant to be at
// least four times the mean latency.
func (run *Run) listHungCalls(now time.Duration) (hungCalls []*call) {
	threshold, longestLatency := run.getStallThreshold()
	if typicalLatency := run.routes.GetTypicalLatency(); typicalLatency > 0 && run.retries.lastSuccessTime > 0 {
		threshold = max(threshold, 2*longestLatency, maxSlowLatencyRatio*typicalLatency)
	} else if run.retries.lastSuccessTime == 0 {
		threshold = max(threshold, 2*longestLatency, run.timeout/3)
	} else {
		return nil
	}
	for _, call := range run.calls {
		if now-call.startTime > threshold && call.state == callRunning && !call.isWaiting && call.kind == kindOrdinary {
			hungCalls = append(hungCalls, call)
		}
	}
	slices.SortFunc(hungCalls, compareCallIDs)
	return hungCalls
}

// preemptHungCalls is part of a health check. running has the runs whose isRunning is true.
func (dispatcher *Dispatcher) preemptHungCalls(now time.Duration, running []*Run) {
	if len(running) < 2 || now < max(dispatcher.nextHangScanTime, dispatcher.overloadEndTime) {
		return
	}
	dispatcher.nextHangScanTime = now + hangScanInterval
	hungCalls, missingCount := map[*Run][]*call{}, 0
	fairShare := dispatcher.getFairShare(len(running))
	for _, run := range running {
		missingCount, hungCalls[run] = missingCount-run.callCounts.canceled, run.listHungCalls(now)
		if hungCount := len(hungCalls[run]); hungCount > 0 && callsPerHungCall*hungCount >= run.callCounts.running {
			run.hangEndTime = now + run.timeout
		} else if run.routes.HasWorkingRoute(true) && run.limiter.GetNextStartTime() <= now && run.hasCapacity() {
			share := min(fairShare, cmp.Or(int(run.model.GetMaxConcurrentCalls()), fairShare))
			startableCount := min(run.ready.Len(), run.routes.CountAdmittedCalls(now))
			missingCount += max(0, min(startableCount, share-run.callCounts.running))
		}
	}
	if dispatcher.cluster.HasFreeSlot() {
		return
	}
	for _, run := range running {
		for _, hung := range slices.Backward(hungCalls[run]) {
			if missingCount <= 0 || now >= run.hangEndTime ||
				run.callCounts.running-run.callCounts.canceled <= fairShare {
				break
			}
			missingCount--
			run.repeatCall(now, hung, "calls that got no answer were canceled, because another run needs their slots")
		}
	}
}
