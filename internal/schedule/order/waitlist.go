package order

import (
	"iter"

	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// waitingStep is a queued step whose turn has come, but whose endpoint or worker is busy.
type waitingStep struct {
	world.AgentStep
	tick int64
	// resource is zero once the step has been removed.
	resource resource
}

// resource is what a step waits for. One field is set.
type resource struct {
	endpoint *routing.Endpoint
	worker   *routing.Worker
}

// waitList holds steps in arrival order, both in all and for each resource.
type waitList struct {
	// all also has removed steps, but its first is never one.
	all        []*waitingStep
	byResource map[resource][]*waitingStep // without empty lists
}

func (waiting *waitList) add(step world.AgentStep, tick int64, busy resource) {
	if waiting.byResource == nil {
		waiting.byResource = map[resource][]*waitingStep{}
	}
	added := &waitingStep{step, tick, busy}
	waiting.all, waiting.byResource[busy] = append(waiting.all, added), append(waiting.byResource[busy], added)
}

// popFor removes the oldest step that waits for a resource.
func (waiting *waitList) popFor(free resource) (step world.AgentStep, ok bool) {
	list := waiting.byResource[free]
	switch len(list) {
	case 0:
		return world.AgentStep{}, false
	case 1:
		delete(waiting.byResource, free)
	default:
		waiting.byResource[free] = list[1:]
	}
	list[0].resource = resource{}
	for len(waiting.all) > 0 && waiting.all[0].resource == (resource{}) {
		waiting.all = waiting.all[1:]
	}
	return list[0].AgentStep, true
}

// popOldest removes the oldest step, if it was added at or before maxTick.
func (waiting *waitList) popOldest(maxTick int64) (step world.AgentStep, ok bool) {
	if len(waiting.all) == 0 || waiting.all[0].tick > maxTick {
		return world.AgentStep{}, false
	}
	return waiting.popFor(waiting.all[0].resource)
}

// popForEndpoint removes a step that was added at or before maxTick, or else one that waits for endpoint.
func (waiting *waitList) popForEndpoint(endpoint *routing.Endpoint, maxTick int64) (step world.AgentStep, ok bool) {
	if step, ok := waiting.popOldest(maxTick); ok || len(waiting.all) == 0 {
		return step, ok
	}
	return waiting.popFor(resource{endpoint: endpoint})
}

func (waiting *waitList) countFor(busy resource) int { return len(waiting.byResource[busy]) }

func (waiting *waitList) listSteps() iter.Seq[world.AgentStep] {
	return func(yield func(world.AgentStep) bool) {
		for _, step := range waiting.all {
			if step.resource != (resource{}) && !yield(step.AgentStep) {
				return
			}
		}
	}
}
