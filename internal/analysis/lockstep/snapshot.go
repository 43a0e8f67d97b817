// Package lockstep is the reference implementation of the simulation: all
// agents advance together, one step at a time. It shares no scheduling or
// indexing code with the scoreboard, so it can check a saved run independently.
package lockstep

import (
	"bytes"
	"context"
	"runtime"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Config identifies a run and sets how it is computed.
type Config struct {
	Run    string
	Seed   uint64
	Params string
	// ParamChanges has strictly ascending steps.
	ParamChanges []*pb.ParamChange
	Rules        world.Rules
	// FirstStep is the step of the initial states.
	FirstStep world.Step
	// CarriedMessages holds those that are undelivered after FirstStep. Each recipient's are in inbox order.
	CarriedMessages []Message
	// Inputs holds the external inputs that are undelivered after FirstStep, in any order.
	Inputs []world.ExternalInput
	// InheritedIDs are the valid names of a Population besides those of its agents.
	InheritedIDs []string
	// Bodies may be set only for a Verifier. Each of CarriedMessages must then be a result of its Keep.
	Bodies *BodyStore
	// EarlierTotals ends with the totals of FirstStep-1. It has Lookahead-1 steps or more, or begins at step 0.
	EarlierTotals []world.Counters
	// LastTrustedStep, if above FirstStep, is the last step that a Verifier accepts without a check. Whether a step
	// is idle depends on the two steps before it, so a check that begins within a run must trust two.
	LastTrustedStep world.Step
	// Model computes steps. A Verifier without one checks inputs and moves only.
	Model Model
	// IsSelected, unless nil, limits the calls that a Verifier repeats. It numbers those that it checks from 0.
	IsSelected func(callOrdinal int64) bool
	// Concurrency is the number of concurrent Model calls; 0 is one per core.
	Concurrency int
}

// NewConfig returns the configuration of a run from its first step, without the messages that a fork carries.
func NewConfig(run string, spec *pb.RunSpec) Config {
	config := Config{
		Run: run, Seed: spec.GetSeed(), Params: spec.GetParams(), ParamChanges: spec.GetParamChanges(),
		Rules: spec.GetRules(), FirstStep: world.Step(spec.GetFirstStep()),
	}
	for range int(min(config.Rules.Lookahead-1, config.FirstStep)) - len(spec.GetEarlierTotals()) {
		config.EarlierTotals = append(config.EarlierTotals, nil) // spec omits leading empty totals.
	}
	for _, totals := range spec.GetEarlierTotals() {
		config.EarlierTotals = append(config.EarlierTotals, totals)
	}
	return config
}

// findParams is deliberately independent of RunSpec.FindParams, which workers use.
func (config *Config) findParams(step world.Step) string {
	params := config.Params
	for _, change := range config.ParamChanges {
		if world.Step(change.GetStep()) <= step {
			params = change.GetParams()
		}
	}
	return params
}

// Model computes one step. It must not retain request.
type Model func(ctx context.Context, agent world.AgentIndex, request *world.Request) (Result, error)

// Result is a model's response, with compact values. A nil Public or Private
// keeps the previous value, and a nil Output is null.
type Result struct {
	Position                world.Position
	Public, Private, Output []byte
	// LegacyOutput, unless nil, is Output as earlier releases saved it. A record may have either.
	LegacyOutput []byte
	// Idle is the zero value, or has the request's step as its SourceStep and a Path that begins at Position.
	Idle world.IdlePeriod
	// Attributes, unless nil, replaces all three attributes.
	Attributes *world.NamedAttributes
	Send       []world.NamedMessage
	// Only a Population reads these. It ignores the ids of the children.
	Spawn     []world.Agent
	IsRemoved bool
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
	if result.Attributes != nil {
		agent.Attributes = result.Attributes
	}
	return agent
}

// Snapshot is the immutable state of every agent at one step.
type Snapshot struct {
	Step   world.Step
	Agents []world.Agent // in id order

	config   Config
	wakeTest WakeTest
	// params is that of the next step's requests.
	params string
}

func newSnapshot(config Config, step world.Step, agents []world.Agent, wakeTest WakeTest) *Snapshot {
	return &Snapshot{step, agents, config, wakeTest, config.findParams(step + 1)}
}

// NewSnapshot retains agents, the states at step in id order. As at the start of a run, its next step wakes nobody.
// It panics if an agent follows an unknown id.
func NewSnapshot(config Config, step world.Step, agents []world.Agent) *Snapshot {
	config.FirstStep = step
	effects := NewEffects(&config, agents)
	return newSnapshot(config, step, agents, newWakeTest(config.Rules, agents, effects))
}

// ListIDs returns the ids of agents.
func ListIDs(agents []world.Agent) world.AgentIDs {
	ids := make(world.AgentIDs, len(agents))
	for index := range agents {
		ids[index] = agents[index].ID
	}
	return ids
}

func newWakeTest(rules world.Rules, agents []world.Agent, effects *Effects) WakeTest {
	positions := make([]world.Position, len(agents))
	for index := range agents {
		positions[index] = agents[index].Position
	}
	return WakeTest{Current: NewGrid(rules, positions).WithAttributes(effects.attributes), Effects: effects}
}

// NewSuccessor retains agents, the states one step later. It takes their attributes and messages from records.
func (snapshot *Snapshot) NewSuccessor(agents []world.Agent, records []world.Record) *Snapshot {
	config, effects := snapshot.config, snapshot.wakeTest.Effects.clone()
	for index := range records {
		effects.AddRecord(&records[index])
	}
	effects.EndStep()
	successor := newSnapshot(config, snapshot.Step+1, agents, newWakeTest(config.Rules, agents, effects))
	hasNewPublic := make([]bool, len(agents))
	for index, agent := range agents {
		hasNewPublic[index] = !bytes.Equal(getValueOrNull(agent.Public), getValueOrNull(snapshot.Agents[index].Public))
	}
	successor.wakeTest.Previous, successor.wakeTest.HasNewPublic = snapshot.wakeTest.Current, hasNewPublic
	return successor
}

func (snapshot *Snapshot) getID(agent world.AgentIndex) string { return snapshot.Agents[agent].ID }

// Input is a model request whose buffers BuildInput reuses.
type Input struct {
	Request world.Request
	// InboxBacklog is that of the call's record.
	InboxBacklog world.MessageKey
	// Receipt is that of the call's record.
	Receipt world.InputReceipt

	buffers NeighborBuffers
	hasher  world.RequestHasher
}

// IsIdle reports whether the agent's next step is idle, given the period that its latest call declared.
// It uses the buffers of input.
func (snapshot *Snapshot) IsIdle(input *Input, agent world.AgentIndex, period *world.IdlePeriod) bool {
	return snapshot.wakeTest.IsIdle(&input.buffers, world.AgentStep{Agent: agent, Step: snapshot.Step + 1}, period)
}

// BuildInput overwrites input with the request for the agent's next step.
func (snapshot *Snapshot) BuildInput(input *Input, agent world.AgentIndex) {
	input.buffers.current = snapshot.wakeTest.Current.FindNeighbors(input.buffers.current, agent)
	neighbors := input.Request.Neighbors[:0]
	for _, neighbor := range input.buffers.current {
		neighbors = append(neighbors, snapshot.Agents[neighbor])
	}
	preloadAgents(neighbors)
	effects, inbox := snapshot.wakeTest.Effects, input.Request.Inbox[:0]
	messages, backlog := effects.GetInbox(agent)
	input.InboxBacklog = backlog
	for _, message := range messages {
		body := effects.bodies.readBody(&message)
		inbox = append(inbox, world.InboxMessage{From: message.From, Step: message.Key.Step, Body: body})
	}
	input.Request = world.Request{
		Run: snapshot.config.Run, Seed: snapshot.config.Seed, Step: snapshot.Step + 1, Params: snapshot.params,
		Agent: snapshot.Agents[agent], Neighbors: neighbors,
		HasLookahead: effects.lookahead > 0, Inbox: inbox, Totals: effects.GetTotals(),
	}
	input.Request.Inputs, input.Receipt = effects.inputs.getReceived(snapshot.getID(agent), snapshot.Step+1)
	input.Request.Agent.Attributes = effects.GetAttributes(agent).ResolveIDs(snapshot.getID)
}

// preloadAgents touches the bytes that a request will hold, so that their cache misses overlap instead of adding up.
func preloadAgents(agents []world.Agent) {
	const cacheLineBytes, maxPreloadBytes = 64, 256
	var sum byte
	for index := range agents {
		agent := &agents[index]
		if agent.ID == "" || len(agent.Public) == 0 {
			continue
		}
		sum += agent.ID[0] + agent.Public[0]
		for offset := min(len(agent.Public), maxPreloadBytes) - 1; offset > 0; offset -= cacheLineBytes {
			sum += agent.Public[offset]
		}
	}
	runtime.KeepAlive(sum)
}
