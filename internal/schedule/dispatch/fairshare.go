package dispatch

import (
	"math"
	"time"
)

// A run without a working endpoint may always use one of every slotsPerProbe slots.
const slotsPerProbe = 64

func (run *Run) isAnswered(now time.Duration) bool {
	return now >= run.hangEndTime && run.routes.HasAnsweredRoute()
}

func (run *Run) countUsableSlots() int {
	return int(min(int64(run.agentCount), run.getRemainingStepCount()))
}

// getFairShare divides the slots among the running runs, after those that cannot use an equal share.
func (dispatcher *Dispatcher) getFairShare(runningCount int) int {
	slotCount, largeCount := dispatcher.statistics.SlotCount, runningCount
	for _, run := range dispatcher.activeRuns {
		if run.isRunning() && run.countUsableSlots()*runningCount < dispatcher.statistics.SlotCount {
			slotCount, largeCount = slotCount-run.countUsableSlots(), largeCount-1
		}
	}
	if largeCount == 0 {
		return dispatcher.statistics.SlotCount
	}
	return (slotCount + largeCount - 1) / largeCount
}

// slotShares is what a full pass finds out about all running runs.
type slotShares struct {
	// neededCount is the number of slots that the answered runs can use.
	runCount, neededCount, fairShare      int
	allowsPrefetch, prefetchesShortQueues bool
	demandedCount                         int
}

func (dispatcher *Dispatcher) computeShares(now time.Duration) (shares slotShares) {
	for _, run := range dispatcher.activeRuns {
		shares.demandedCount += run.countDemandedSlots()
		if run.isRunning() {
			shares.runCount++
		}
		if run.isRunning() && run.isAnswered(now) {
			shares.neededCount += run.countUsableSlots()
		}
	}
	shares.fairShare = dispatcher.getFairShare(shares.runCount)
	return shares
}

// limitSlots sets each Run.maxSlotCount. A call to an endpoint that is failing, or has never answered, may hold
// its slot until model.timeout. So a run with only such endpoints leaves the other runs all slots that they can use.
func (dispatcher *Dispatcher) limitSlots(now time.Duration) {
	if dispatcher.isFullPass {
		wasActive := dispatcher.shares.prefetchesShortQueues
		dispatcher.shares = dispatcher.computeShares(now)
		dispatcher.shares.prefetchesShortQueues = dispatcher.needsShortQueuePrefetch(wasActive)
		dispatcher.shares.allowsPrefetch = dispatcher.allowsSharedPrefetch()
		dispatcher.markUrgentRuns()
		dispatcher.statistics.DemandedSlotCount = dispatcher.shares.demandedCount
	}
	slotCount, shares := dispatcher.statistics.SlotCount, dispatcher.shares
	neededCount := shares.neededCount
	for _, run := range dispatcher.changedRuns {
		// Runs that start together, as after a failover, get equal shares whichever model answers first.
		run.wasUncontended = run.isRunning() && (run.wasUncontended || neededCount == 0)
		// A run that fits in its equal share cannot take more when a neighbor frees slots, so it may be only slow.
		switch fitsInShare := int(run.agentCount)*len(dispatcher.activeRuns) <= slotCount; {
		case neededCount == 0 && now < run.hangEndTime && shares.runCount > 1:
			run.maxSlotCount = shares.fairShare
		case neededCount == 0 || run.isAnswered(now):
			run.maxSlotCount = math.MaxInt
		case run.routes.HasWorkingRoute(run.wasUncontended || fitsInShare):
			// It would keep any further slot that it took while a neighbor waited briefly, as for its ledger.
			run.maxSlotCount = max(shares.fairShare, slotCount-neededCount)
		default:
			run.maxSlotCount = max(1, slotCount/slotsPerProbe, slotCount-neededCount)
		}
	}
}
