package dispatch

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/locality"
	"outstep/internal/world"
)

// affinity says where an agent's data is cached. All of it is a hint.
type affinity struct {
	// home depends only on the agent and the set of endpoints, so a new coordinator computes the same.
	// route and worker are those of the latest call. route is home before the first, and worker may be nil.
	home, route route
	worker      *worker
	// pair is set while the latest call is being measured.
	pair *callPair
	// lastUseTick is the tick at which the latest call started or succeeded, or 0.
	lastUseTick int64
	// home and route are among the run's routes if routeVersion is the run's.
	routeVersion int
}

// getAffinity returns the agent's affinity for the run's current routes, of which there must be one.
func (run *Run) getAffinity(agent world.AgentIndex) *affinity {
	affinity := &run.affinities[agent]
	if affinity.routeVersion == run.routeVersion {
		return affinity
	}
	var maxWeight uint64
	for _, candidate := range run.routes {
		if weight := locality.ComputeWeight(agent, candidate.hash); weight >= maxWeight {
			affinity.home, maxWeight = candidate, weight
		}
	}
	index := slices.IndexFunc(run.routes, func(other route) bool { return other.endpoint == affinity.route.endpoint })
	affinity.route, affinity.routeVersion = affinity.home, run.routeVersion
	if index >= 0 {
		affinity.route = run.routes[index]
	}
	return affinity
}

// updateAffinity processes the report of any call, so it also learns from those of an earlier coordinator.
func (run *Run) updateAffinity(now time.Duration, ended *call, outcome pb.Outcome) {
	affinity := &run.affinities[ended.Agent]
	if outcome != pb.Outcome_OUTCOME_SUCCEEDED {
		return
	}
	if affinity.pair != nil && ended.kind == kindOrdinary {
		run.cacheProbe.addLatency(affinity.pair, ended.AgentStep, now-ended.startTime)
	}
	affinity.worker, affinity.pair, affinity.lastUseTick = ended.worker, nil, run.getTick()
	if variantDemand > 0 {
		run.ready.recentAgents = append(run.ready.recentAgents, ended.Agent)
	}
	if affinity.route.endpoint != ended.endpoint {
		affinity.route, affinity.routeVersion = route{endpoint: ended.endpoint}, 0
	}
}
