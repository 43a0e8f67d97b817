package dispatch

import (
	"math"
	"time"

	"outstep/internal/world"
)

const (
	// The win rate is judged over periods of at least minPeriodSteps hedged steps and
	// minPeriodLatencies mean latencies. After a burst of hedges the losses come first.
	minPeriodSteps     = 128
	minPeriodLatencies = 16
	// Below minWinRate, hedging only probes, with probeShare of its budget.
	minWinRate = 0.05
	probeShare = 0.01
	// maxCallsPerStep bounds the concurrent calls of one step, the ordinary one included.
	maxCallsPerStep = 16
)

// hedging repeats slow calls that other agents wait for.
//
// It is off unless Model.HedgeBudget is set, because it costs calls and favors
// short responses. Turn it on when slots are spare and a second attempt is often
// faster than the first; journal/hedging.md has the gains.
type hedging struct {
	// credit is the number of hedges that the budget still allows.
	credit    float64
	isProbing bool
	// A win is a hedged step of the current period in which a hedge finished first.
	periodStartTime     time.Duration
	stepCount, winCount float64
}

func (hedging *hedging) earnCredit(budget float64) {
	if hedging.isProbing {
		hedging.credit = min(hedging.credit+probeShare*budget, maxCallsPerStep)
	} else {
		hedging.credit += budget
	}
}

func (run *Run) collectHedges(now time.Duration) {
	if run.model.GetHedgeBudget() == 0 || run.hedging.credit < 1 {
		return
	}
	threshold := max(run.getThreshold(run.model.GetHedgeBudget(), run.hedging.credit), run.getSlotThreshold())
	for index := range run.agents {
		agent, state := world.AgentIndex(index), &run.agents[index]
		if state.calls == nil || !state.released || state.retry != nil {
			continue
		}
		waiterCount := run.board.CountWaiters(agent)
		if waiterCount == 0 {
			continue
		}
		original, callCount := run.findHedgeableCall(agent)
		if original == nil {
			continue
		}
		age := float64(now-original.startTime) / run.extra.meanLatency.value
		firstBenefit := run.getCriticality(agent) * math.Sqrt(waiterCount) * age
		for ; callCount < maxCallsPerStep; callCount++ {
			// Each further call is less likely to be the fastest, and wins by less.
			benefit := firstBenefit / (callCount * math.Sqrt(callCount))
			if benefit < threshold {
				break
			}
			run.extra.candidates = append(run.extra.candidates, candidate{agent, kindHedge, benefit})
		}
	}
}

// findHedgeableCall returns the ordinary call of the agent's next step and the
// number of calls of that step, or nil if one of them has already succeeded.
func (run *Run) findHedgeableCall(agent world.AgentIndex) (original *call, callCount float64) {
	for call := range run.listCalls(agent) {
		if call.finished || call.Step != run.getNextStep(agent) {
			return nil, 0
		}
		callCount++
	}
	return run.findOldestCall(agent), callCount
}

func (run *Run) startHedge(now time.Duration, agent world.AgentIndex) {
	if run.hedging.credit < 1 {
		return
	}
	if pool := &run.dispatcher.pool; pool.peek() == run.findOldestCall(agent).worker {
		// The worker may be why the call is slow, so any other is preferred.
		pool.add(pool.pop())
	}
	run.startExtraCall(now, agent, kindHedge)
	run.agents[agent].hedged = true
	run.hedging.credit--
	run.statistics.HedgeCount++
}

// recordHedgeOutcome is called for each successful call, and counts the first of a hedged step.
func (run *Run) recordHedgeOutcome(now time.Duration, winner *call) {
	state, hedging := &run.agents[winner.Agent], &run.hedging
	if run.statistics.HedgeCount == 0 || !state.hedged { // The count saves a cache miss.
		return
	}
	state.hedged = false
	if hedging.stepCount++; hedging.stepCount == 1 {
		hedging.periodStartTime = now
	}
	if winner.kind == kindHedge {
		hedging.winCount++
		run.statistics.HedgeWinCount++
	}
	if hedging.stepCount >= minPeriodSteps && float64(now-hedging.periodStartTime) >= minPeriodLatencies*run.extra.meanLatency.value {
		hedging.isProbing = hedging.winCount < minWinRate*hedging.stepCount
		hedging.stepCount, hedging.winCount = 0, 0
	}
}
