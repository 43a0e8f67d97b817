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
	// Both are indexes of Run.routes, and valid if routeVersion is the run's. homeIndex depends only on the agent
	// and the set of endpoints, so a new coordinator computes the same. lastIndex belongs to the latest call.
	homeIndex, lastIndex, routeVersion int32
	// fetchesPrivate is set if a worker that lacks the agent's private value must read it from a shard.
	fetchesPrivate bool
	// worker made the latest call, or is nil.
	worker *worker
	// pair is set while the latest call is being measured.
	pair *callPair
	// lastUseTick is the tick at which the latest call started or succeeded, or 0.
	lastUseTick int64
}

// SetFetchesPrivate says whether the agent's tasks carry only a reference to its private value.
func (run *Run) SetFetchesPrivate(agent world.AgentIndex, fetchesPrivate bool) {
	run.affinities[agent].fetchesPrivate = fetchesPrivate
}

// getAffinity returns the agent's affinity for the run's current routes, of which there must be at least one.
func (run *Run) getAffinity(agent world.AgentIndex) *affinity {
	affinity := &run.affinities[agent]
	if affinity.routeVersion != int32(run.routeVersion) {
		var maxWeight uint64
		for index := range run.routes {
			if weight := locality.ComputeWeight(agent, run.routes[index].hash); weight >= maxWeight {
				affinity.homeIndex, maxWeight = int32(index), weight
			}
		}
		affinity.lastIndex, affinity.routeVersion = affinity.homeIndex, int32(run.routeVersion)
	}
	return affinity
}

// recordUse notes that the agent's data is now cached at an endpoint and a worker.
func (run *Run) recordUse(agent world.AgentIndex, used *endpoint, worker *worker) {
	affinity := run.getAffinity(agent)
	affinity.worker, affinity.lastUseTick = worker, run.getTick()
	if run.routes[affinity.lastIndex].endpoint == used {
		return
	}
	if index := slices.IndexFunc(run.routes, func(other route) bool { return other.endpoint == used }); index >= 0 {
		affinity.lastIndex = int32(index)
	}
}

// updateAffinity processes the report of any call, so it also learns from those of an earlier coordinator.
func (run *Run) updateAffinity(now time.Duration, ended *call, outcome pb.Outcome) {
	if outcome != pb.Outcome_OUTCOME_SUCCEEDED || len(run.routes) == 0 {
		return
	}
	affinity := &run.affinities[ended.Agent]
	if affinity.pair != nil && ended.kind == kindOrdinary {
		run.sampler.addLatency(affinity.pair, ended.AgentStep, now-ended.startTime)
	}
	affinity.pair = nil
	run.recordUse(ended.Agent, ended.endpoint, ended.worker)
}
