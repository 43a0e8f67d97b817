package openai

import (
	"fmt"
	"math"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

// waitInstructions is appended to replyInstructions if max_idle_steps, its format argument, is positive.
const waitInstructions = "\n" + `"wait": 0 to %d, the number of steps to stay once you have no walk to finish. ` +
	`If you are silent, you next decide after your walk and this wait, or when someone comes near or speaks. ` +
	`If you speak, you decide again in the next step.`

// idlePeriod is the idle key of the model protocol. Its wake mode is the default.
type idlePeriod struct {
	StepCount world.Step `json:"steps"`
	Path      [][2]int32 `json:"path,omitempty"`
}

func parseWait(value jsontext.Value) (world.Step, error) {
	var count float64
	if value != nil && json.Unmarshal(value, &count) != nil || count < 0 || count != math.Trunc(count) {
		return 0, fmt.Errorf(`"wait" must be an integer of at least 0, got %.64s`, []byte(value))
	}
	return world.Step(min(count, world.MaxIdleSteps)), nil
}

// planIdlePeriod must be called after applyAction. The path has the positions that the agent would reach if it were
// called at every step and kept its destination. An agent that speaks gets no period: an idle step keeps public, so
// it would repeat the words.
func (state *agentState) planIdlePeriod(waitStepCount world.Step, format replyFormat) {
	if state.public.Says != "" {
		return
	}
	var path [][2]int32
	if destination := state.private.Destination; destination != nil && format.rules.MaxSpeed > 0 {
		for position := state.position; point(position) != *destination && len(path) < int(format.maxIdleSteps); {
			position = format.computeMove(position, *destination)
			path = append(path, [2]int32{position.X, position.Y})
		}
	}
	state.idle = idlePeriod{min(world.Step(len(path))+waitStepCount, format.maxIdleSteps), path}
}

// clearReachedDestination also covers an arrival in an idle step, which cannot change private.
func (state *agentState) clearReachedDestination() (isCleared bool) {
	if destination := state.private.Destination; destination != nil && *destination == point(state.position) {
		state.private.Destination, isCleared = nil, true
	}
	return isCleared
}

// ClearReachedDestination returns the private value of agent without a destination that equals its position.
func (adapter *Adapter) ClearReachedDestination(agent *world.Agent) []byte {
	state, err := parseAgentState(agent, adapter.rules)
	if adapter.revision < 2 || err != nil || !state.clearReachedDestination() {
		return agent.Private
	}
	private, _ := json.Marshal(state.private, jsonOptions) // The value has just been decoded.
	return private
}
