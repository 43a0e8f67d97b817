package lockstep

import (
	"slices"

	"outstep/internal/world"
)

// WakeTest compares the input of a step with that of the step before. Queries may run concurrently.
type WakeTest struct {
	// Current indexes the positions in the step's input, and Previous those one step earlier.
	// Previous is nil for the first step of a run, which wakes nobody.
	Previous, Current *Grid
	// HasNewPublic says for each agent whether its public bytes differ between the two.
	HasNewPublic []bool
	// Effects has the messages that are due at the step.
	Effects *Effects
}

// NeighborBuffers is the reusable memory of one goroutine's queries.
type NeighborBuffers struct{ previous, current []world.AgentIndex }

// FindCause returns a neighbor in the agent's input that the previous input lacked or showed with another public value.
func (test *WakeTest) FindCause(buffers *NeighborBuffers, agent world.AgentIndex) (world.AgentIndex, bool) {
	if test.Previous == nil {
		return 0, false
	}
	buffers.current = test.Current.appendUnorderedNeighbors(buffers.current[:0], agent)
	rules, positions := &test.Previous.rules, test.Previous.positions
	hasAttributes := test.Previous.attributes != nil
	for _, neighbor := range buffers.current {
		if test.HasNewPublic[neighbor] ||
			!hasAttributes && !rules.Metric.IsWithin(positions[agent], positions[neighbor], rules.Radius) {
			return neighbor, true
		}
	}
	if rules.MaxNeighbors == 0 && !hasAttributes || len(buffers.current) == 0 {
		return 0, false
	}
	// With max_neighbors, rooms or follows, the distance does not tell whether an agent was a neighbor.
	buffers.previous = test.Previous.FindNeighbors(buffers.previous, agent)
	for _, neighbor := range buffers.current {
		if _, wasNeighbor := slices.BinarySearch(buffers.previous, neighbor); !wasNeighbor {
			return neighbor, true
		}
	}
	return 0, false
}

// IsIdle reports whether step is idle, given the period that the agent's latest call declared.
func (test *WakeTest) IsIdle(buffers *NeighborBuffers, step world.AgentStep, period *world.IdlePeriod) bool {
	if isCovered := period.Covers(step.Step); !isCovered || period.NeverWakes() {
		return isCovered
	}
	if test.Effects.HasDueMessage(step.Agent) {
		return false
	}
	if period.Wake == world.WakeOnMessage {
		return true
	}
	_, wakes := test.FindCause(buffers, step.Agent)
	return !wakes
}
