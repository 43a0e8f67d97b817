package openai

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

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
	Text freeText   `json:"text"`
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
	idle     idlePeriod
	send     []sentMessage
	// keepsPublic omits public from the response, since a new encoding could differ and wake the neighbors.
	keepsPublic bool
}

// parseAgentState refuses any value under one of the adapter's keys that encodeResponse would not write back whole.
func parseAgentState(agent *world.Agent, rules world.Rules) (*agentState, error) {
	state := &agentState{position: agent.Position}
	if agent.Public != nil && json.Unmarshal(agent.Public, &state.public, jsonOptions) != nil {
		return nil, errors.New(`public must be null or an object in which "says" is a string`)
	}
	var private struct {
		Destination jsontext.Value `json:"destination"`
		Memories    jsontext.Value `json:"memories"`
		UserFields  jsontext.Value `json:",embed"`
	}
	if agent.Private != nil && json.Unmarshal(agent.Private, &private, jsonOptions) != nil {
		return nil, errors.New("private must be null or an object")
	}
	destination, destinationError := parseDestination(private.Destination, rules)
	memories, memoryError := parseMemories(private.Memories)
	if err := cmp.Or(destinationError, memoryError); err != nil {
		return nil, fmt.Errorf("in private, %w; kind openai rewrites this key, so keep other data under another", err)
	}
	state.private = privateState{Destination: destination, Memories: memories, UserFields: private.UserFields}
	return state, nil
}

func parseMemories(value jsontext.Value) (memories []memory, err error) {
	if value != nil && json.Unmarshal(value, &memories, strictOptions) != nil ||
		slices.ContainsFunc(memories, func(entry memory) bool { return entry.Text == "" }) {
		return nil, errors.New(`"memories" must be a list of objects with only a "text" and an optional integer "step"`)
	}
	return memories, nil
}

func (adapter *Adapter) applyAction(state *agentState, action action, step world.Step) {
	state.keepsPublic = adapter.revision >= 2 && state.public.Says == action.say
	state.public.Says, state.send = action.say, action.send
	private := &state.private
	if action.remember != "" {
		private.Memories = append(private.Memories, memory{Step: step, Text: freeText(action.remember)})
	}
	private.Memories = adapter.dropOldMemories(private.Memories)
	if action.destination != nil {
		private.Destination = action.destination
	}
	if private.Destination != nil {
		state.position = adapter.computeMove(state.position, *private.Destination)
		state.clearReachedDestination()
	}
}

func (state *agentState) encodeResponse(saved output) ([]byte, error) {
	response := map[string]any{
		"x": state.position.X, "y": state.position.Y, "public": state.public, "private": state.private, "output": saved,
	}
	if state.keepsPublic {
		delete(response, "public")
	}
	if state.idle.StepCount > 0 {
		response["idle"] = state.idle
	}
	if len(state.send) > 0 {
		response["send"] = state.send
	}
	return json.Marshal(response, jsonOptions)
}
