package dispatch

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/locality"
	"outstep/internal/world"
)

// The interval between probes is one call for each pairsPerIntervalCall pairs measured, up to maxCacheProbeInterval.
const (
	pairsPerIntervalCall  = 16
	maxCacheProbeInterval = 64
)

// cacheProbe finds out whether anything on the path of a call caches agents. Lowest step first makes no warm
// call, so now and then a step that is ready right after its agent's previous call starts out of turn.
// That is a probe. It is an ordinary call, and costs nothing.
type cacheProbe struct {
	estimator locality.GainEstimator
	// unmatched has the latest cold call, unless a warm call has joined it.
	unmatched *callPair
	// lastProbeTick is the tick at which the latest probe was chosen.
	lastProbeTick int64
}

// callPair is a cold call and the first warm call that started after it.
type callPair struct {
	cold, warm world.AgentStep
	startTick  int64
	// A latency is 0 until its call succeeds.
	coldLatency, warmLatency time.Duration
}

// getTick returns the number of calls started, plus 1. It is the clock by which an LRU cache ages.
func (run *Run) getTick() int64 { return run.statistics.StartedCallCount + 1 }

// isJustUsed reports whether the agent is in any cache that holds as many agents as there are calls in flight.
func (run *Run) isJustUsed(agent world.AgentIndex) bool {
	lastUse := run.affinities[agent].lastUseTick
	return lastUse > 0 && run.getTick()-lastUse <= int64(min(run.callCounts.running/2+1, len(run.agents)/8))
}

// selectProbe reports whether a step that is in no block starts out of turn.
func (run *Run) selectProbe(step world.AgentStep) bool {
	probe := &run.cacheProbe
	interval := min(probe.estimator.CountPairs()/pairsPerIntervalCall, maxCacheProbeInterval)
	if run.getTick()-probe.lastProbeTick < int64(interval) || run.ready.count <= 1 ||
		step.Step != run.ready.lowestStep+1 || run.agents[step.Agent].attempted || !run.isJustUsed(step.Agent) ||
		run.model.GetDispatchOrder() != pb.DispatchOrder_DISPATCH_ORDER_AUTO {
		return false
	}
	probe.lastProbeTick = run.getTick()
	return true
}

// pairCall precedes the start of an ordinary call, and returns its pair or nil.
func (run *Run) pairCall(step world.AgentStep, target placement) *callPair {
	probe, affinity := &run.cacheProbe, &run.affinities[step.Agent]
	switch pair := probe.unmatched; {
	case run.agents[step.Agent].attempted:
	case affinity.lastUseTick == 0 || run.getTick()-affinity.lastUseTick > int64(len(run.agents)/2):
		probe.unmatched = &callPair{cold: step, startTick: run.getTick()}
		return probe.unmatched
	case pair != nil && target.endpoint == affinity.route.endpoint && run.isJustUsed(step.Agent) &&
		run.getTick()-pair.startTick <= int64(run.callCounts.running+1):
		pair.warm, probe.unmatched = step, nil
		return pair
	}
	return nil
}

func (probe *cacheProbe) addLatency(pair *callPair, step world.AgentStep, latency time.Duration) {
	switch step {
	case pair.cold:
		pair.coldLatency = latency
	case pair.warm:
		pair.warmLatency = latency
	}
	if pair.coldLatency > 0 && pair.warmLatency > 0 {
		probe.estimator.AddPair(pair.coldLatency, pair.warmLatency)
	}
}
