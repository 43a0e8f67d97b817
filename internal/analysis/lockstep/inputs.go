package lockstep

import (
	"fmt"
	"maps"
	"slices"
	"sort"

	"outstep/internal/world"
)

// inputQueues holds the undelivered external inputs. It counts deliveries, and so shares nothing with the cursors from
// which a run reads them. The zero value has none. Queries may run concurrently.
type inputQueues struct {
	// byAgent is immutable, and has each recipient's inputs by step and then index. The key "" has those to all agents.
	byAgent map[string][]world.ExternalInput
	states  map[string]inputQueueState
}

type inputQueueState struct {
	// The agent gets none of this many first inputs to itself and to all agents.
	ownCount, sharedCount int
	// birthStep is 0 for an initial agent.
	birthStep world.Step
}

func newInputQueues(inputs []world.ExternalInput) inputQueues {
	if len(inputs) == 0 {
		return inputQueues{}
	}
	queues := inputQueues{map[string][]world.ExternalInput{}, map[string]inputQueueState{}}
	for _, input := range inputs {
		queues.byAgent[input.Agent] = append(queues.byAgent[input.Agent], input)
	}
	for _, queue := range queues.byAgent {
		slices.SortFunc(queue, compareInputs)
	}
	return queues
}

func compareInputs(a, b world.ExternalInput) int { return a.Compare(b.InputKey) }

func countDueInputs(queue []world.ExternalInput, step world.Step) int {
	return sort.Search(len(queue), func(index int) bool { return queue[index].Step > step })
}

func (queues *inputQueues) clone() inputQueues {
	return inputQueues{queues.byAgent, maps.Clone(queues.states)}
}

// findDue returns the agent's own due inputs and those to all agents, each without those that no request has room for.
func (queues *inputQueues) findDue(id string, step world.Step) (own, shared []world.ExternalInput) {
	if queues.byAgent == nil {
		return nil, nil
	}
	state := queues.states[id]
	own, shared = queues.byAgent[id][state.ownCount:], queues.byAgent[""][state.sharedCount:]
	const limit = world.MaxDueInputCount + 1
	return own[:min(countDueInputs(own, step), limit)], shared[:min(countDueInputs(shared, step), limit)]
}

func (queues *inputQueues) hasDueInput(id string, step world.Step) bool {
	own, shared := queues.findDue(id, step)
	return len(own)+len(shared) > 0
}

// getReceived returns the inputs of the agent's call for step.
func (queues *inputQueues) getReceived(id string, step world.Step) ([]world.ExternalInput, world.InputReceipt) {
	own, shared := queues.findDue(id, step)
	if len(own)+len(shared) == 0 {
		return nil, world.InputReceipt{}
	}
	due := slices.Concat(own, shared)
	slices.SortFunc(due, compareInputs)
	return world.SplitDueInputs(due, queues.states[id].birthStep)
}

// deliver removes the inputs of the agent's call for step.
func (queues *inputQueues) deliver(id string, step world.Step) {
	received, _ := queues.getReceived(id, step)
	for _, input := range received {
		state := queues.states[id]
		if input.Agent == "" {
			state.sharedCount++
		} else {
			state.ownCount++
		}
		queues.states[id] = state
	}
}

func (queues *inputQueues) addChild(id string, birthStep world.Step) {
	if queues.byAgent != nil {
		queues.states[id] = inputQueueState{0, countDueInputs(queues.byAgent[""], birthStep), birthStep}
	}
}

func compareReceipts(saved, expected world.InputReceipt) string {
	if saved == expected {
		return ""
	}
	return fmt.Sprintf("saved receipt of inputs is %+v, but in lockstep it is %+v", saved, expected)
}
