package dispatch

import (
	"slices"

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
	// lastUseTick is the tick at which the latest call started or its result was saved, or 0.
	lastUseTick int64
}

// SetFetchesPrivate says whether the agent's tasks carry only a reference to its private value.
func (run *Run) SetFetchesPrivate(agent world.AgentIndex, fetchesPrivate bool) {
	run.agents[agent].affinity.fetchesPrivate = fetchesPrivate
}

// getAffinity returns the agent's affinity for the run's current routes, of which there must be at least one.
func (run *Run) getAffinity(agent world.AgentIndex) *affinity {
	affinity := &run.agents[agent].affinity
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

// updateAffinity processes any new call, so it also learns from those that an earlier coordinator started.
func (run *Run) updateAffinity(started *call) {
	if started.kind == kindHedge || started.endpoint == nil {
		return
	}
	affinity := run.getAffinity(started.Agent)
	affinity.worker, affinity.lastUseTick = started.worker, run.getTick()
	isUsed := func(other route) bool { return other.endpoint == started.endpoint }
	if !isUsed(run.routes[affinity.lastIndex]) {
		affinity.lastIndex = int32(max(0, slices.IndexFunc(run.routes, isUsed)))
	}
}
