package dispatch

import (
	"iter"

	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// parkedStep is a queued step whose turn has come, but whose endpoint or worker is busy.
type parkedStep struct {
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

// parkedSteps holds steps in arrival order, both in all and for each resource.
type parkedSteps struct {
	// all also has removed steps, but its first is never one.
	all        []*parkedStep
	byResource map[resource][]*parkedStep // without empty lists
}

func (parked *parkedSteps) add(step world.AgentStep, tick int64, busy resource) {
	if parked.byResource == nil {
		parked.byResource = map[resource][]*parkedStep{}
	}
	added := &parkedStep{step, tick, busy}
	parked.all, parked.byResource[busy] = append(parked.all, added), append(parked.byResource[busy], added)
}

// popFor removes the oldest step that waits for a resource.
func (parked *parkedSteps) popFor(free resource) (step world.AgentStep, ok bool) {
	list := parked.byResource[free]
	switch len(list) {
	case 0:
		return world.AgentStep{}, false
	case 1:
		delete(parked.byResource, free)
	default:
		parked.byResource[free] = list[1:]
	}
	list[0].resource = resource{}
	for len(parked.all) > 0 && parked.all[0].resource == (resource{}) {
		parked.all = parked.all[1:]
	}
	return list[0].AgentStep, true
}

// popOldest removes the oldest step, if it was added at or before maxTick.
func (parked *parkedSteps) popOldest(maxTick int64) (step world.AgentStep, ok bool) {
	if len(parked.all) == 0 || parked.all[0].tick > maxTick {
		return world.AgentStep{}, false
	}
	return parked.popFor(parked.all[0].resource)
}

func (parked *parkedSteps) countFor(busy resource) int { return len(parked.byResource[busy]) }

func (parked *parkedSteps) listSteps() iter.Seq[world.AgentStep] {
	return func(yield func(world.AgentStep) bool) {
		for _, step := range parked.all {
			if step.resource != (resource{}) && !yield(step.AgentStep) {
				return
			}
		}
	}
}
