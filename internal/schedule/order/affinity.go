package order

import (
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

const holderCount = 2

// affinity says where an agent's data is cached. All of it is a hint.
type affinity struct {
	// lastIndex is the index in the routing.Table of the latest call, and valid if routeVersion is the table's
	// version. Its initial value comes from rendezvous hashing, so a new coordinator finds most agents' endpoints.
	lastIndex, routeVersion int32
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

// AddHolder reports that a worker has announced the agent's private value of step.
func (agent *Agent) AddHolder(holder *routing.Worker, step world.Step) {
	agent.FetchesPrivate = true
	agent.affinity.addWorker(holder, step)
}

// getAffinity returns the agent's affinity for the run's current routes, of which there must be at least one.
func (queue *Queue) getAffinity(agent world.AgentIndex, state *Agent) *affinity {
	affinity := &state.affinity
	if affinity.routeVersion != queue.config.Routes.GetVersion() {
		var maxWeight uint64
		for index := range queue.config.Routes.List() {
			if weight := computeWeight(agent, queue.config.Routes.List()[index].Hash); weight >= maxWeight {
				affinity.lastIndex, maxWeight = int32(index), weight
			}
		}
		affinity.routeVersion = queue.config.Routes.GetVersion()
	}
	return affinity
}
