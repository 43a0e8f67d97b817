package dispatch

import (
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// The win rate is measured over periods of at least minPeriodSamples samples and
	// minPeriodLatencies mean latencies. A shorter one would be biased, since losses are known sooner than wins.
	minPeriodSamples   = 128
	minPeriodLatencies = 16
	// Below minWinRate, hedging only probes, with probeShare of its budget.
	minWinRate = 0.05
	probeShare = 0.01
	// maxCallsPerStep bounds the concurrent calls of one step, the ordinary one included.
	maxCallsPerStep = 16
)

// hedger is the speculator that repeats slow calls that other agents wait for.
//
// It is off unless Model.HedgeBudget is set, because it costs calls and favors
// short responses. Turn it on when slots are spare and a second attempt is often
// faster than the first; journal/hedging.md has the gains.
type hedger struct {
	run *Run
	// credit is the number of hedges that the budget still allows.
	credit    float64
	isProbing bool
	// A sample is the first success of a hedged step, or a failed hedge. A win is a hedge's success.
	periodStartTime       time.Duration
	sampleCount, winCount float64
}

func (hedger *hedger) observeStep(world.AgentIndex, world.State) {
	if budget := hedger.run.model.GetHedgeBudget(); hedger.isProbing {
		hedger.credit = min(hedger.credit+probeShare*budget, maxCallsPerStep)
	} else {
		hedger.credit += budget
	}
}

func (hedger *hedger) observeOutcome(now time.Duration, ended *call, outcome pb.Outcome) {
	run, hasSucceeded := hedger.run, outcome == pb.Outcome_OUTCOME_SUCCEEDED
	// Without a speculative call, reading the agent's calls would only cost a CPU cache miss.
	if run.callCounts.speculative == 0 || !hasSucceeded && ended.kind != kindHedge {
		return
	}
	isHedged := false
	for call := range run.listCalls(ended.Agent) {
		if call.state == callSucceeded {
			return
		}
		isHedged = isHedged || call.kind == kindHedge
	}
	if isHedged {
		hedger.addSample(now, hasSucceeded && ended.kind == kindHedge)
	}
}

func (hedger *hedger) addSample(now time.Duration, isWin bool) {
	hedger.sampleCount++
	if hedger.sampleCount == 1 {
		hedger.periodStartTime = now
	}
	if isWin {
		hedger.winCount++
		hedger.run.statistics.HedgeWinCount++
	}
	minPeriod := time.Duration(minPeriodLatencies * hedger.run.speculation.meanLatency.Value)
	if hedger.sampleCount >= minPeriodSamples && now-hedger.periodStartTime >= minPeriod {
		hedger.isProbing = hedger.winCount < minWinRate*hedger.sampleCount
		hedger.sampleCount, hedger.winCount = 0, 0
	}
}

func (hedger *hedger) appendCandidates(now time.Duration, candidates []candidate) []candidate {
	run := hedger.run
	if run.model.GetHedgeBudget() == 0 || hedger.credit < 1 {
		return candidates
	}
	threshold := run.speculation.getThreshold(run.model.GetHedgeBudget(), hedger.credit)
	for index := range run.agents {
		agent, state := world.AgentIndex(index), &run.agents[index]
		if state.calls == nil || !state.IsReleased || state.retry != nil {
			continue
		}
		waiterCount := run.board.CountWaiters(agent)
		if waiterCount == 0 {
			continue
		}
		original, callCount := hedger.findHedgeableCall(agent)
		if original == nil {
			continue
		}
		age := float64(now-original.startTime) / run.speculation.meanLatency.Value
		firstBenefit := run.getCriticality(agent) * math.Sqrt(waiterCount) * age
		for ; callCount < maxCallsPerStep; callCount++ {
			// Each further call is less likely to be the fastest, and wins by less.
			benefit := firstBenefit / (callCount * math.Sqrt(callCount))
			if benefit < threshold {
				break
			}
			candidates = append(candidates, candidate{hedger, agent, benefit})
		}
	}
	return candidates
}

// findHedgeableCall returns the call that holds the lease of the agent's next step and
// the number of calls of that step, or nil unless all of them are running.
func (hedger *hedger) findHedgeableCall(agent world.AgentIndex) (original *call, callCount float64) {
	for call := range hedger.run.listCalls(agent) {
		if call.state != callRunning || call.Step != hedger.run.getNextStep(agent) {
			return nil, 0
		}
		callCount++
	}
	return hedger.run.findLeaseHolder(agent), callCount
}

func (hedger *hedger) startCall(now time.Duration, agent world.AgentIndex) {
	run := hedger.run
	if hedger.credit < 1 {
		return
	}
	// The worker may be why the call is slow, so any other is preferred.
	next, _ := run.routes.FindOpenRoute(now, false)
	next.SkipWorker(&run.findLeaseHolder(agent).worker.Worker)
	run.speculation.startCall(now, agent, kindHedge)
	hedger.credit--
	run.statistics.HedgeCount++
}

func (hedger *hedger) resolveCall(hedge *call) {
	if hedge.state == callSucceeded {
		hedger.run.promoteCall(hedge)
	}
}
