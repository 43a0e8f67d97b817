package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"outstep/internal/world"
)

// callKind tells ordinary calls from extra calls, which are hedges and
// predictions. An extra call holds no lease, gives up its slot to any ordinary
// call, and is never retried. It becomes ordinary once its result may be saved.
type callKind uint8

const (
	kindOrdinary callKind = iota
	kindHedge
	kindPrediction
)

const (
	// Agents are scanned for extra calls scansPerLatency times in the mean call
	// latency, unless that would take a large share of the dispatcher's time.
	scansPerLatency      = 8
	minScanInterval      = time.Millisecond
	scanIntervalPerAgent = 200 * time.Nanosecond
	// latencyWindow is the number of calls that the mean latency covers.
	latencyWindow = 4096
	// rejectionCooldown suspends extra calls after a sign that the service is overloaded.
	rejectionCooldown = 10 * time.Second
	// usageMargin covers the error in projecting a usage total to the end of the run.
	usageMargin = 1.1
)

// The threshold is in the unit of a benefit; journal/hedging.md shows how little its constants matter.
const (
	minThreshold = 0.03
	// The threshold is 1 when the credit equals its reserve, and e^thresholdGain when it is 0.
	thresholdGain = 3
	reserveSteps  = 8
	// slotThresholdGain is the threshold when extra calls hold as many slots as are free.
	slotThresholdGain = 0.3
)

// extraCalls is the state that hedging and prediction share. Both rank possible
// calls by a benefit, and start those whose benefit exceeds a threshold that
// rises as budget or slots run out.
type extraCalls struct {
	// calls lists the attached extra calls, oldest first, and stale entries until the next scan.
	calls []*call
	// runningCount counts those that occupy a slot.
	runningCount int

	meanLatency  runningMean
	nextScanTime time.Duration
	scanCount    int
	candidates   []candidate
}

// candidate is an extra call that a scan found worth starting.
type candidate struct {
	agent   world.AgentIndex
	kind    callKind
	benefit float64
}

// runningMean averages all samples at first, and then decays older ones.
type runningMean struct{ value, sampleCount float64 }

func (mean *runningMean) addSample(sample, window float64) {
	mean.sampleCount = min(mean.sampleCount+1, window)
	mean.value += (sample - mean.value) / mean.sampleCount
}

func (call *call) isExtra() bool { return call.attached && call.kind != kindOrdinary }

// getCriticality estimates how much of a delay of the agent's next step becomes
// a delay of the run. An agent that is ahead has slack.
func (run *Run) getCriticality(agent world.AgentIndex) float64 {
	slack := 1 + float64(run.board.GetClock(agent)-run.board.GetLowestClock())/2
	return 1 / (slack * slack)
}

// getThreshold returns the least benefit that justifies a call. It steers the
// credit toward a reserve: what all agents earn in reserveSteps steps, and less
// near both ends of the run.
func (run *Run) getThreshold(budget, credit float64) float64 {
	reserve := budget * min(reserveSteps*float64(len(run.agents)), float64(run.getRemainingStepCount())/8, float64(run.statistics.StartedCallCount)/4)
	return max(minThreshold, math.Exp(thresholdGain*(1-credit/max(reserve, 1))))
}

func (run *Run) getRemainingStepCount() int64 {
	return int64(run.lastStep-run.firstStep)*int64(len(run.agents)) - run.savedStepCount
}

// needsScan reports whether nextScanTime is a deadline.
func (run *Run) needsScan() bool {
	return (run.model.GetHedgeBudget() > 0 || run.model.GetPredictionBudget() > 0) &&
		run.started && !run.paused && run.runningCallCount > 0 && run.ready.count == 0 && run.extra.meanLatency.value > 0
}

// startExtraCalls runs after every ordinary call that can start has started.
func (run *Run) startExtraCalls(now time.Duration) {
	extra := &run.extra
	if !run.needsScan() || now < extra.nextScanTime {
		return
	}
	extra.scanCount++
	extra.nextScanTime = now + max(time.Duration(extra.meanLatency.value/scansPerLatency),
		minScanInterval, time.Duration(len(run.agents))*scanIntervalPerAgent)
	run.cancelDisprovedPredictions()
	extra.calls = slices.DeleteFunc(extra.calls, func(call *call) bool { return !call.isExtra() })
	if !run.hasSpareCapacity(now) {
		return
	}

	extra.candidates = extra.candidates[:0]
	run.collectHedges(now)
	run.collectPredictions()
	slices.SortFunc(extra.candidates, func(a, b candidate) int { return cmp.Compare(b.benefit, a.benefit) })
	for _, candidate := range extra.candidates {
		if !run.hasSpareCapacity(now) || candidate.benefit < run.getSlotThreshold() {
			return
		}
		if candidate.kind == kindHedge {
			run.startHedge(now, candidate.agent)
		} else {
			run.startPrediction(now, candidate.agent)
		}
	}
}

func (run *Run) getFreeSlotCount() int {
	freeCount := run.dispatcher.statistics.SlotCount - run.dispatcher.statistics.BusySlotCount
	if limit := int(run.model.GetMaxConcurrentCalls()); limit > 0 {
		return min(freeCount, limit-run.runningCallCount)
	}
	return freeCount
}

// getSlotThreshold keeps the last free slots for ordinary calls and for the best extra calls.
func (run *Run) getSlotThreshold() float64 {
	return slotThresholdGain * float64(run.extra.runningCount) / float64(max(1, run.getFreeSlotCount()))
}

// hasSpareCapacity reports whether a call would use only a slot, a share of the
// rate limit and a part of the usage budgets that ordinary calls do not need.
func (run *Run) hasSpareCapacity(now time.Duration) bool {
	if run.dispatcher.pool.peek() == nil || !run.hasCapacity() || run.getStartTimeAfterCall(now) > now {
		return false
	}
	projectedCallCount := float64(run.savedStepCount+run.getRemainingStepCount()+int64(len(run.extra.calls)+1)) + run.unsavedUsage[CallsUsage]
	for name, budget := range run.model.GetBudget() {
		amountPerCall := 1.0
		if name != CallsUsage {
			amountPerCall = usageMargin * run.savedUsage[name] / float64(max(1, run.savedStepCount))
		}
		if budget > 0 && projectedCallCount*amountPerCall >= budget {
			return false
		}
	}
	return true
}

func (run *Run) startExtraCall(now time.Duration, agent world.AgentIndex, kind callKind) (*call, *Start) {
	dispatcher := run.dispatcher
	started := dispatcher.startCall(now, run, world.AgentStep{Agent: agent, Step: run.getNextStep(agent)}, kind, dispatcher.pool.pop())
	run.extra.calls = append(run.extra.calls, started)
	start := &dispatcher.pending.Starts[len(dispatcher.pending.Starts)-1]
	start.KeyVariant = uint64(started.id)
	return started, start
}

// promoteCall makes an extra call ordinary.
func (run *Run) promoteCall(call *call) {
	if !call.finished {
		run.extra.runningCount--
	}
	call.kind, call.prediction = kindOrdinary, nil
	run.dequeueStep(call.Agent)
}

// dropExtraCall ends an attached extra call whose result will not be saved.
func (run *Run) dropExtraCall(call *call) {
	run.detachCall(call)
	run.discardCall(call)
	run.dispatcher.cancelCall(call)
}

func (run *Run) dropExtraCalls(isSelected func(*call) bool) {
	for _, call := range run.extra.calls {
		if call.isExtra() && isSelected(call) {
			run.dropExtraCall(call)
		}
	}
}

// preemptExtraCalls cancels up to count running extra calls, newest first, and
// returns how many it canceled.
func (run *Run) preemptExtraCalls(count int) (canceledCount int) {
	for index := len(run.extra.calls) - 1; index >= 0 && canceledCount < count && run.extra.runningCount > 0; index-- {
		if call := run.extra.calls[index]; call.isExtra() && !call.finished {
			run.dropExtraCall(call)
			// A preempted hedge says nothing about the win rate.
			run.agents[call.Agent].hedged = false
			canceledCount++
		}
	}
	return canceledCount
}

// reclaimSlots cancels one extra call for each ready step that lacks a slot,
// beyond the slots that earlier cancellations are about to free.
func (dispatcher *Dispatcher) reclaimSlots(now time.Duration) {
	shortage := 0
	for _, run := range dispatcher.runs {
		demand := run.ready.count
		if !run.started || run.paused || run.nextStartTime > now {
			demand = 0
		}
		if limit := int(run.model.GetMaxConcurrentCalls()); limit > 0 {
			run.preemptExtraCalls(demand + run.runningCallCount - run.canceledCallCount - limit)
			demand = max(0, min(demand, limit-run.runningCallCount+run.canceledCallCount))
		}
		shortage += demand - run.canceledCallCount
	}
	if dispatcher.pool.peek() == nil {
		for _, run := range dispatcher.runs {
			shortage -= run.preemptExtraCalls(shortage)
		}
	}
}
