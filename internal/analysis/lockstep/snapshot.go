// Package lockstep is the reference implementation of the simulation: all
// agents advance together, one step at a time. It shares no scheduling or
// indexing code with the scoreboard, so it can check a saved run independently.
package lockstep

import (
	"context"

	"outstep/internal/world"
)

// Config identifies a run and sets how it is computed.
type Config struct {
	Run   string
	Seed  uint64
	Rules world.Rules
	// FirstStep is the step of the initial states.
	FirstStep world.Step
	// Model computes steps. A Verifier without one checks inputs and moves only.
	Model Model
	// IsSelected, unless nil, limits the steps for which a Verifier calls Model.
	IsSelected func(world.AgentStep) bool
	// Concurrency is the number of concurrent Model calls; 0 is one per core.
	Concurrency int
}

func (config *Config) callsModel(step world.AgentStep) bool {
	return config.Model != nil && (config.IsSelected == nil || config.IsSelected(step))
}

// Model computes one step. It must not retain request.
type Model func(ctx context.Context, agent world.AgentIndex, request *world.Request) (Result, error)

// Result is a model's response, with compact values. A nil Public or Private
// keeps the previous value, and a nil Output is null.
type Result struct {
	Position                world.Position
	Public, Private, Output []byte
}

// ApplyTo returns the agent's state after the step.
func (result Result) ApplyTo(agent world.Agent) world.Agent {
	agent.Position = result.Position
	if result.Public != nil {
		agent.Public = result.Public
	}
	if result.Private != nil {
		agent.Private = result.Private
	}
	return agent
}

// Snapshot is the immutable state of every agent at one step.
type Snapshot struct {
	Step   world.Step
	Agents []world.Agent // in id order

	config Config
	grid   *Grid
}

// NewSnapshot retains agents, the states at step in id order.
func NewSnapshot(config Config, step world.Step, agents []world.Agent) *Snapshot {
	positions := make([]world.Position, len(agents))
	for index := range agents {
		positions[index] = agents[index].Position
	}
	return &Snapshot{step, agents, config, NewGrid(config.Rules, positions)}
}

// Input is a model request whose buffers BuildInput reuses.
type Input struct {
	Request world.Request

	neighbors []world.AgentIndex
	hasher    world.RequestHasher
}

func (input *Input) computeDigest() uint64 { return input.hasher.ComputeDigest(&input.Request) }

// BuildInput overwrites input with the request for the agent's next step.
func (snapshot *Snapshot) BuildInput(input *Input, agent world.AgentIndex) {
	input.neighbors = snapshot.grid.FindNeighbors(input.neighbors, agent)
	neighbors := input.Request.Neighbors[:0]
	for _, neighbor := range input.neighbors {
		neighbors = append(neighbors, snapshot.Agents[neighbor])
	}
	input.Request = world.Request{
		Run: snapshot.config.Run, Seed: snapshot.config.Seed, Step: snapshot.Step + 1,
		Agent: snapshot.Agents[agent], Neighbors: neighbors,
	}
}
