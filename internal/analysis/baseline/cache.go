package baseline

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// sweep makes the calls of one step after another, in id order, against an LRU cache.
type sweep struct {
	// isReversing reverses the order at each even step. Without idle steps, such a sweep begins with the agents
	// that were called last, so every cached agent hits. No lockstep then has more hits, because an agent has
	// one call in a step, and that can hit only if the agent was cached at the barrier.
	isReversing bool
	// cachedAgents is nil without a cache.
	cachedAgents    *simplelru.LRU[world.AgentIndex, struct{}]
	hitLatencyRatio float64
	hitCount        int
	calls           []sweepCall
}

type sweepCall struct {
	agent   world.AgentIndex
	latency time.Duration
	isHit   bool
	// estimate is a result of durationHistory.estimateLogDuration.
	estimate float64
}

func newSweep(cache backend.Cache, isReversing bool) *sweep {
	cachedAgents, _ := simplelru.NewLRU[world.AgentIndex, struct{}](cache.AgentCount, nil) // fails only for size 0
	return &sweep{isReversing: isReversing, cachedAgents: cachedAgents, hitLatencyRatio: cache.HitLatencyRatio}
}

// executeStep returns the calls of frame in order. The result is valid until its next invocation.
func (sweep *sweep) executeStep(frame *workload.Frame) []sweepCall {
	sweep.calls = sweep.calls[:0]
	for index, kind := range frame.Kinds {
		if agent := world.AgentIndex(index); !kind.IsIdle() {
			sweep.calls = append(sweep.calls, sweepCall{agent: agent, latency: frame.GetLatency(agent)})
		}
	}
	if sweep.isReversing && frame.Step%2 == 0 {
		slices.Reverse(sweep.calls)
	}
	if sweep.cachedAgents == nil {
		return sweep.calls
	}
	if sweep.isReversing {
		sweep.moveCachedAgentsFirst()
	}
	for index, call := range sweep.calls {
		if sweep.cachedAgents.Contains(call.agent) {
			sweep.calls[index].latency = time.Duration(float64(call.latency) * sweep.hitLatencyRatio)
			sweep.calls[index].isHit = true
			sweep.hitCount++
		}
		sweep.cachedAgents.Add(call.agent, struct{}{})
	}
	return sweep.calls
}

// sortLongestFirst puts the misses before the hits, and in each group the agents that have been slow before the
// others, so that few slots idle at the barrier. It then adds the calls to history.
func sortLongestFirst(calls []sweepCall, frame *workload.Frame, history *durationHistory) {
	history.startStep(len(frame.Kinds))
	for index, call := range calls {
		calls[index].estimate = history.estimateLogDuration(call.agent)
	}
	slices.SortFunc(calls, func(a, b sweepCall) int {
		switch {
		case a.isHit == b.isHit:
			return cmp.Compare(b.estimate, a.estimate)
		case a.isHit:
			return 1
		default:
			return -1
		}
	})
	for _, call := range calls {
		history.addSample(call.agent, float64(frame.GetLatency(call.agent)))
	}
}

// moveCachedAgentsFirst makes every cached agent hit, even if idle steps change which agents call.
func (sweep *sweep) moveCachedAgentsFirst() {
	var misses []sweepCall
	hits := sweep.calls[:0]
	for _, call := range sweep.calls {
		if sweep.cachedAgents.Contains(call.agent) {
			hits = append(hits, call)
		} else {
			misses = append(misses, call)
		}
	}
	copy(sweep.calls[len(hits):], misses)
}
