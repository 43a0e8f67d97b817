package dispatch

import (
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/locality"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

const holderCount = 2

// affinity says where an agent's data is cached. All of it is a hint.
type affinity struct {
	// Both are indexes of Run.routes.List(), and valid if routeVersion is the run's. homeIndex depends only on the agent
	// and the set of endpoints, so a new coordinator computes the same. lastIndex belongs to the latest call.
	homeIndex, lastIndex, routeVersion int32
	// heldStep is the step of the value that workers[0] has announced or is computing.
	heldStep world.Step
	// workers[0] made the latest call, and workers[1] is the one before it, which lacks only some deltas.
	// Either may be nil.
	workers [holderCount]*routing.Worker
	// lastUseTick is the tick at which the latest call started or its result was saved, or 0.
	lastUseTick int64
}

func (affinity *affinity) addWorker(holder *routing.Worker, step world.Step) {
	switch latest := affinity.workers[0]; {
	case latest == holder:
	case latest == nil || latest.ID == holder.ID:
		affinity.workers[0] = holder
	case step >= affinity.heldStep:
		affinity.workers = [...]*routing.Worker{holder, latest}
	default:
		affinity.workers[1] = holder
	}
	affinity.heldStep = max(affinity.heldStep, step)
}

// adoptCachedValues learns from an announcement what an earlier coordinator knew.
func (run *Run) adoptCachedValues(holder *worker) {
	holder.cachedValues = slices.DeleteFunc(holder.cachedValues, func(values *pb.CachedValues) bool {
		if world.RunUID(values.GetRunUid()) != run.uid {
			return false
		}
		for index, agent := range values.GetAgents() {
			if run.acceptAnnouncedAgent(world.AgentIndex(agent)) && index < len(values.GetSteps()) {
				run.SetFetchesPrivate(world.AgentIndex(agent), true)
				run.agents[agent].affinity.addWorker(&holder.Worker, world.Step(values.GetSteps()[index]))
			}
		}
		return true
	})
}

// SetFetchesPrivate says whether the agent's tasks carry only a reference to its private value.
func (run *Run) SetFetchesPrivate(agent world.AgentIndex, fetchesPrivate bool) {
	run.agents[agent].fetchesPrivate = fetchesPrivate
}

// getAffinity returns the agent's affinity for the run's current routes, of which there must be at least one.
func (run *Run) getAffinity(agent world.AgentIndex) *affinity {
	affinity := &run.agents[agent].affinity
	if affinity.routeVersion != run.routes.GetVersion() {
		var maxWeight uint64
		for index := range run.routes.List() {
			if weight := locality.ComputeWeight(agent, run.routes.List()[index].Hash); weight >= maxWeight {
				affinity.homeIndex, maxWeight = int32(index), weight
			}
		}
		affinity.lastIndex, affinity.routeVersion = affinity.homeIndex, run.routes.GetVersion()
	}
	return affinity
}

// updateAffinity processes any new call, so it also learns from those that an earlier coordinator started.
func (run *Run) updateAffinity(started *call) {
	if started.kind == kindHedge || started.endpoint == nil {
		return
	}
	affinity := run.getAffinity(started.Agent)
	affinity.addWorker(&started.worker.Worker, started.Step)
	affinity.lastUseTick = run.getTick()
	isUsed := func(other routing.Route) bool { return other.Endpoint == started.endpoint }
	if !isUsed(run.routes.List()[affinity.lastIndex]) {
		affinity.lastIndex = int32(max(0, slices.IndexFunc(run.routes.List(), isUsed)))
	}
}
