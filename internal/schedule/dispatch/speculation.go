package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// speculator is a policy that spends spare slots on calls that may be wasted. A speculative call
// holds no lease, gives up its slot to any ordinary call, and is never retried.
type speculator interface {
	// observeStep precedes the agent's advance to state.
	observeStep(agent world.AgentIndex, state world.State)
	// observeOutcome precedes the end of any running call.
	observeOutcome(now time.Duration, call *call, outcome pb.Outcome)
	// appendCandidates appends the calls whose benefit reaches speculation.getThreshold.
	appendCandidates(now time.Duration, candidates []candidate) []candidate
	// startCall starts a candidate, unless the policy has reached a limit.
	startCall(now time.Duration, agent world.AgentIndex)
	// resolveCall promotes or cancels one of the policy's calls if it can tell which is right. It is
	// invoked when the call succeeds, when its step is released, and at each scan.
	resolveCall(call *call)
}

const (
	// Agents are scanned for candidates scansPerLatency times in the mean call
	// latency, unless that would take a large share of the dispatcher's time.
	scansPerLatency      = 8
	minScanInterval      = time.Millisecond
	scanIntervalPerAgent = 200 * time.Nanosecond
	// latencyWindow is the number of calls that the mean latency covers.
	latencyWindow = 4096
	// rejectionCooldown suspends speculation after a sign that the service is overloaded.
	// A Retry-After extends it to at most maxRejectionCooldown, since a longer one may concern only one step or URL.
	rejectionCooldown, maxRejectionCooldown = 10 * time.Second, time.Minute
)

// The threshold is in the unit of a benefit; journal/hedging.md shows how little its constants matter.
const (
	minThreshold = 0.03
	// The threshold is 1 when the credit equals its reserve, and e^thresholdGain when it is 0.
	thresholdGain = 3
	reserveSteps  = 8
	// slotThresholdGain is the threshold when speculative calls hold as many slots as are free.
	slotThresholdGain = 0.3
)

// speculation is the mechanism that a run's speculators share. It ranks their candidates by
// benefit, and starts those above a threshold that rises as credit or slots run out.
type speculation struct {
	run *Run
	// speculators is indexed by callKind - kindHedge.
	speculators []speculator
	// calls lists the attached speculative calls, oldest first, and stale entries until the next scan.
	calls []*call

	meanLatency  numeric.RunningMean
	nextScanTime time.Duration
	candidates   []candidate
}

// candidate is a speculative call that a scan found worth starting.
type candidate struct {
	speculator speculator
	agent      world.AgentIndex
	benefit    float64
}

func newSpeculation(run *Run) speculation {
	return speculation{run: run, speculators: []speculator{&hedger{run: run}, &predictor{run: run}}}
}

// applyBudgets leaves each speculator at most the credit that it would have earned under the budget of next.
func (speculation *speculation) applyBudgets(previous, next *pb.Model) {
	scaleCredit := func(credit *float64, previousBudget, nextBudget float64) {
		if nextBudget < previousBudget {
			*credit *= nextBudget / previousBudget
		}
	}
	for _, speculator := range speculation.speculators {
		switch speculator := speculator.(type) {
		case *hedger:
			scaleCredit(&speculator.credit, previous.GetHedgeBudget(), next.GetHedgeBudget())
		case *predictor:
			scaleCredit(&speculator.credit, previous.GetPredictionBudget(), next.GetPredictionBudget())
		}
	}
}

func (call *call) isSpeculating() bool { return call.kind.isSpeculative() && call.state.isAttached() }

func (speculation *speculation) observeStep(agent world.AgentIndex, state world.State) {
	// Steps that are saved before the start earned their credit under an earlier dispatcher.
	if speculation.run.started {
		for _, speculator := range speculation.speculators {
			speculator.observeStep(agent, state)
		}
	}
}

func (speculation *speculation) observeReport(now time.Duration, call *call, report *pb.CallReport) {
	outcome := report.GetOutcome()
	if outcome == pb.Outcome_OUTCOME_REJECTED {
		retryAfter := min(report.GetRetryAfter().AsDuration(), maxRejectionCooldown)
		speculation.nextScanTime = now + max(rejectionCooldown, retryAfter)
	}
	if call.state != callRunning {
		return
	}
	// A hedge is canceled unless it is fast, so its latency would be a biased sample.
	if outcome == pb.Outcome_OUTCOME_SUCCEEDED && call.kind != kindHedge {
		speculation.meanLatency.AddSample(float64(now-call.startTime), latencyWindow)
	}
	for _, speculator := range speculation.speculators {
		speculator.observeOutcome(now, call, outcome)
	}
}

func (speculation *speculation) resolveCall(call *call) {
	if call.isSpeculating() {
		speculation.speculators[call.kind-kindHedge].resolveCall(call)
	}
}

// getCriticality estimates how much of a delay of the agent's next step becomes
// a delay of the run. An agent that is ahead has slack.
func (run *Run) getCriticality(agent world.AgentIndex) float64 {
	slack := 1 + float64(run.board.GetClock(agent)-run.board.GetLowestClock())/2
	return 1 / (slack * slack)
}

// getThreshold returns the least benefit that justifies a call of a speculator that earns
// budget credit for each saved call. It steers the credit toward a reserve: what all agents
// earn in reserveSteps steps, and less near both ends of the run.
func (speculation *speculation) getThreshold(budget, credit float64) float64 {
	run := speculation.run
	stepCount := min(reserveSteps*float64(run.countAgents()), float64(run.getRemainingStepCount())/8)
	reserve := budget * min(run.estimateCallShare()*stepCount, float64(run.statistics.StartedCallCount)/4)
	return max(minThreshold, math.Exp(thresholdGain*(1-credit/max(reserve, 1))), speculation.getSlotThreshold())
}

// getSlotThreshold keeps the last free slots for ordinary calls and for the best speculative calls.
func (speculation *speculation) getSlotThreshold() float64 {
	run := speculation.run
	freeCount := run.dispatcher.statistics.SlotCount - run.dispatcher.statistics.BusySlotCount
	if limit := int(run.model.GetMaxConcurrentCalls()); limit > 0 {
		freeCount = min(freeCount, limit-run.callCounts.running)
	}
	return slotThresholdGain * float64(run.callCounts.speculative) / float64(max(1, freeCount))
}

// needsScan reports whether nextScanTime is a deadline.
func (speculation *speculation) needsScan() bool {
	run := speculation.run
	return (run.model.GetHedgeBudget() > 0 || run.model.GetPredictionBudget() > 0) &&
		run.isRunning() && run.callCounts.running > 0 && run.ready.Len() == 0 && speculation.meanLatency.Value > 0
}

// startCalls runs after every ordinary call that can start has started.
func (speculation *speculation) startCalls(now time.Duration) {
	// A step that the scoreboard has yet to check may need no prediction.
	if !speculation.needsScan() || now < speculation.nextScanTime || !speculation.run.isSettled() {
		return
	}
	speculation.nextScanTime = now + max(time.Duration(speculation.meanLatency.Value/scansPerLatency),
		minScanInterval, time.Duration(len(speculation.run.agents))*scanIntervalPerAgent)
	speculation.calls = slices.DeleteFunc(speculation.calls, func(call *call) bool {
		speculation.resolveCall(call)
		return !call.isSpeculating()
	})
	if !speculation.hasSpareCapacity(now) {
		return
	}

	speculation.candidates = speculation.candidates[:0]
	for _, speculator := range speculation.speculators {
		speculation.candidates = speculator.appendCandidates(now, speculation.candidates)
	}
	slices.SortFunc(speculation.candidates, func(a, b candidate) int { return cmp.Compare(b.benefit, a.benefit) })
	for _, candidate := range speculation.candidates {
		if !speculation.hasSpareCapacity(now) || candidate.benefit < speculation.getSlotThreshold() {
			return
		}
		candidate.speculator.startCall(now, candidate.agent)
	}
}

// hasSpareCapacity reports whether a call would use only a slot, capacity of an endpoint, a share of the
// rate limits and a part of the usage budgets that ordinary calls do not need.
func (speculation *speculation) hasSpareCapacity(now time.Duration) bool {
	run := speculation.run
	next, isOpen := run.routes.FindOpenRoute(now, false)
	return isOpen && next.HasSpareCapacity() && run.hasCapacity() && run.hasBudgetSurplus() &&
		run.limiter.HasSpareRate(now)
}

// startCall starts a call of the agent's next step, with its own idempotency key, on the next free worker.
func (speculation *speculation) startCall(now time.Duration, agent world.AgentIndex, kind callKind) (*call, *Start) {
	run := speculation.run
	step := world.AgentStep{Agent: agent, Step: run.getNextStep(agent)}
	route := run.routes.TakeOpenRoute(now, false)
	started, start := run.startCall(now, step, kind, routing.Placement{Route: route, Worker: route.TakeWorker(false)})
	speculation.calls = append(speculation.calls, started)
	start.KeyVariant = uint64(started.id)
	return started, start
}

func (speculation *speculation) cancelCalls() {
	for _, call := range speculation.calls {
		if call.isSpeculating() {
			speculation.run.cancelCall(call)
		}
	}
}

// preemptCalls cancels up to count running speculative calls, newest first, and returns how many it canceled.
func (speculation *speculation) preemptCalls(count int) int {
	count = max(0, min(count, speculation.run.callCounts.speculative))
	for index, remainingCount := len(speculation.calls)-1, count; remainingCount > 0; index-- {
		if call := speculation.calls[index]; call.kind.isSpeculative() && call.state == callRunning {
			speculation.run.cancelCall(call)
			remainingCount--
		}
	}
	return count
}

// reclaimSlots cancels one speculative call for each ready step that lacks a slot or an
// endpoint, beyond the slots that earlier cancellations are about to free.
func (dispatcher *Dispatcher) reclaimSlots(now time.Duration) {
	mayBeWaiting := func(run *Run) bool { return run.ready.Len() > 0 && run.callCounts.speculative > 0 }
	if dispatcher.speculativeCount == 0 || !dispatcher.isFullPass && len(dispatcher.queue.groups) == 0 &&
		!slices.ContainsFunc(dispatcher.changedRuns, mayBeWaiting) {
		return
	}
	shortage := 0
	for _, run := range dispatcher.activeRuns {
		demand, counts := run.ready.Len(), &run.callCounts
		if !run.isRunning() || run.limiter.GetNextStartTime() > now {
			demand = 0
		}
		if limit := int(run.model.GetMaxConcurrentCalls()); limit > 0 {
			run.speculation.preemptCalls(demand + counts.running - counts.canceled - limit)
			demand = max(0, min(demand, limit-counts.running+counts.canceled))
		}
		shortage += demand - counts.canceled
	}
	isWaiting := func(run *Run) bool { return run.ready.Len() > 0 && !run.routes.HasOpenRoute(now, false) }
	if dispatcher.speculativeCount > 0 && slices.ContainsFunc(dispatcher.activeRuns, isWaiting) {
		for _, run := range dispatcher.activeRuns {
			shortage -= run.speculation.preemptCalls(shortage)
		}
	}
}
