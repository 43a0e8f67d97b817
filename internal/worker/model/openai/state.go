package openai

import (
	"fmt"
	"math"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

type point struct {
	X int32 `json:"x"`
	Y int32 `json:"y"`
}

type memory struct {
	Step world.Step `json:"step"`
	Text string     `json:"text"`
}

// publicState and privateState hold the keys that the adapter owns. The user's
// keys pass through UserFields unchanged.
type publicState struct {
	Says       string         `json:"says"`
	UserFields jsontext.Value `json:",embed"`
}

type privateState struct {
	Destination *point         `json:"destination"`
	Memories    []memory       `json:"memories"` // oldest first
	UserFields  jsontext.Value `json:",embed"`
}

type agentState struct {
	position world.Position
	public   publicState
	private  privateState
}

func parseAgentState(agent *world.Agent) (*agentState, error) {
	state := &agentState{position: agent.Position}
	if agent.Public != nil && json.Unmarshal(agent.Public, &state.public, jsonOptions) != nil {
		return nil, fmt.Errorf(`public of agent %q must be null or an object in which "says" is a string`, agent.ID)
	}
	if agent.Private != nil && json.Unmarshal(agent.Private, &state.private, jsonOptions) != nil {
		return nil, fmt.Errorf(`private of agent %q must be null or an object in which "destination" is {"x","y"} and "memories" is a list of {"step","text"}`, agent.ID)
	}
	return state, nil
}

func (state *agentState) applyAction(action action, step world.Step, rules world.Rules, maxMemories int) {
	state.public.Says = action.say
	private := &state.private
	if action.remember != "" {
		private.Memories = append(private.Memories, memory{Step: step, Text: action.remember})
	}
	private.Memories = private.Memories[max(len(private.Memories)-maxMemories, 0):]
	if action.destination != nil {
		private.Destination = action.destination
	}
	if private.Destination != nil {
		destination := world.Position(*private.Destination)
		if state.position = moveToward(state.position, destination, rules); state.position == destination {
			private.Destination = nil
		}
	}
}

func (state *agentState) encodeResponse(saved output) ([]byte, error) {
	return json.Marshal(map[string]any{
		"x": state.position.X, "y": state.position.Y, "public": state.public, "private": state.private, "output": saved,
	}, jsonOptions)
}

// moveToward returns a position within rules.MaxSpeed of from, near the straight
// line to destination. Unless MaxSpeed is 0, repeated moves arrive.
func moveToward(from, destination world.Position, rules world.Rules) world.Position {
	if rules.Metric.IsWithin(from, destination, rules.MaxSpeed) {
		return destination
	}
	// Rounding the distance up and the components toward zero keeps the move within MaxSpeed.
	squaredDistance := rules.Metric.GetSquaredDistance(from, destination)
	distance := int64(math.Sqrt(float64(squaredDistance)))
	for distance*distance < squaredDistance {
		distance++
	}
	dx, dy := int64(destination.X)-int64(from.X), int64(destination.Y)-int64(from.Y)
	moveX, moveY := dx*rules.MaxSpeed/distance, dy*rules.MaxSpeed/distance
	if moveX == 0 && moveY == 0 && rules.MaxSpeed > 0 {
		if dx*dx >= dy*dy {
			moveX = min(max(dx, -1), 1)
		} else {
			moveY = min(max(dy, -1), 1)
		}
	}
	return world.Position{X: from.X + int32(moveX), Y: from.Y + int32(moveY)}
}
