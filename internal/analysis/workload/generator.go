package workload

import (
	"bytes"
	"iter"
	"slices"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub/town"
	"outstep/internal/pb"
	"outstep/internal/world"
)

// Generator computes the frames that the stub service produces for a run, at
// time scale 1, without building any request.
type Generator struct {
	spec      *pb.RunSpec
	agents    []world.Agent
	inputs    []world.ExternalInput
	town      *town.Town
	residents []town.Resident
}

// NewGenerator takes the initial states in id order. If the spec has no stub
// parameters, the agents behave as in the default town.
func NewGenerator(spec *pb.RunSpec, agents []world.Agent, inputs ...world.ExternalInput) (*Generator, error) {
	generator := &Generator{
		spec, agents, inputs, town.New(spec.GetRules(), town.NewSettings()), make([]town.Resident, len(agents)),
	}
	for index := range agents {
		generator.residents[index] = town.NewResident(spec.Seed, agents[index].ID)
	}
	var err error
	if header := spec.GetModel().GetStub(); header != "" {
		generator.town, err = town.ParseHeader(header)
	}
	return generator, err
}

// GenerateFrames yields the initial frame and then every step's. Without births, it retains only the latest.
func (generator *Generator) GenerateFrames() iter.Seq[*Frame] {
	if generator.town.HasBirths() {
		return slices.Values(generator.recordPopulation().Frames)
	}
	return func(yield func(*Frame) bool) {
		frame := newFrame(world.Step(generator.spec.FirstStep), len(generator.agents))
		for index := range generator.agents {
			frame.Positions[index], frame.PublicSteps[index] = generator.agents[index].Position, frame.Step
		}
		state := generatorState{Generator: generator}
		if generator.town.DeclaresIdleSteps() {
			state.periods = make([]world.IdlePeriod, len(generator.agents))
		}
		state.initializeEffects(frame)
		for yield(frame) && frame.Step < world.Step(generator.spec.Steps) {
			frame = state.computeNextFrame(frame)
		}
	}
}

// generatorState holds what one pass over the steps needs beside the latest frame.
type generatorState struct {
	*Generator
	// periods holds each agent's latest idle period, with the moves that remain.
	// It is nil in a town without idle steps, which needs no neighbors.
	periods  []world.IdlePeriod
	wakeTest lockstep.WakeTest
	ids      world.AgentIDs
	// callEffects is indexed by agent, and valid for the calls of the latest step. It is nil without a city.
	callEffects []CallEffects
}

func (state *generatorState) initializeEffects(initial *Frame) {
	config := lockstep.NewConfig("", state.spec)
	config.Inputs = state.inputs
	state.wakeTest.Effects = lockstep.NewEffects(&config, state.agents)
	for agent, attributes := range state.wakeTest.Effects.GetAllAttributes() {
		initial.addEffects(CallEffects{Agent: world.AgentIndex(agent), Attributes: attributes})
	}
	if state.town.HasCity() {
		state.ids, state.callEffects = lockstep.ListIDs(state.agents), make([]CallEffects, len(state.agents))
	}
}

// encodeEffects requires that the town generated the agents, so that every id exists.
func (state *generatorState) encodeEffects(agent world.AgentIndex, action *town.RemoteAction) CallEffects {
	effects := CallEffects{Agent: agent, Attributes: state.wakeTest.Effects.GetAttributes(agent)}
	_, follows, _ := effects.Attributes.Split()
	if action.Follows != nil {
		encoded, _ := (&world.NamedAttributes{Follows: action.Follows}).Encode(state.ids.FindIndex)
		_, follows, _ = encoded.Split()
	}
	attributes := world.EncodeAttributes([]byte(action.Room), follows, action.Counters)
	if !bytes.Equal(attributes, effects.Attributes) { // Frames share unchanged attributes.
		effects.Attributes = attributes
	}
	for _, id := range action.Recipients {
		recipient, _ := state.ids.FindIndex(id)
		effects.Send = effects.Send.AppendMessage(recipient, nil)
	}
	return effects
}

// applyEffects ends the step of frame.
func (state *generatorState) applyEffects(frame *Frame) {
	effects := state.wakeTest.Effects
	defer effects.EndStep()
	if state.callEffects == nil && effects.GetAllAttributes() == nil && len(state.inputs) == 0 {
		return
	}
	for agent := range world.AgentIndex(len(frame.Kinds)) {
		if frame.Kinds[agent].IsIdle() {
			continue
		}
		call := CallEffects{Agent: agent, Attributes: effects.GetAttributes(agent)}
		if state.callEffects != nil {
			call = state.callEffects[agent]
		}
		frame.addEffects(call)
		key := world.AgentStep{Agent: agent, Step: frame.Step}
		effects.AddRecord(&world.Record{AgentStep: key, Attributes: call.Attributes, Send: call.Send})
	}
}

type neighborBuffers struct {
	lockstep.NeighborBuffers
	neighbors []world.AgentIndex
}

func (state *generatorState) computeNextFrame(previous *Frame) *Frame {
	frame := newFrame(previous.Step+1, len(state.agents))
	if state.periods != nil {
		test := &state.wakeTest
		test.Previous, test.Current = test.Current, lockstep.NewGrid(state.spec.GetRules(), previous.Positions)
		test.Current.WithAttributes(test.Effects.GetAllAttributes())
		test.HasNewPublic = test.HasNewPublic[:0]
		for _, publicStep := range previous.PublicSteps {
			test.HasNewPublic = append(test.HasNewPublic, publicStep == previous.Step)
		}
	}
	var outingCount int64
	for name, amount := range state.wakeTest.Effects.GetTotals().All() {
		if string(name) == town.OutingsCounter {
			outingCount = amount
		}
	}
	copy(frame.PublicSteps, previous.PublicSteps)
	_ = lockstep.ForEachAgent(len(state.agents), 0, func(buffers *neighborBuffers, agent world.AgentIndex) error {
		situation := town.Situation{
			Resident: state.residents[agent], Step: frame.Step, Position: previous.Positions[agent],
			OutingCount: outingCount,
		}
		if state.periods != nil {
			frame.Kinds[agent] = state.classifyStep(buffers, agent, &situation)
		}
		if frame.Kinds[agent].IsIdle() {
			period := &state.periods[agent]
			frame.Positions[agent], period.Path = period.Path.Follow(situation.Position, 1)
			return nil
		}
		action := state.town.ChooseAction(situation)
		frame.Positions[agent] = action.Position
		latency := state.town.GetLatency(situation.Resident, frame.Step, 0, 0)
		frame.LatencyMicroseconds[agent] = uint32(latency.Microseconds())
		if action.IsSpeaking {
			frame.PublicSteps[agent] = frame.Step
		}
		if state.periods != nil {
			state.periods[agent] = action.Idle
		}
		if action.Remote != nil {
			state.callEffects[agent] = state.encodeEffects(agent, action.Remote)
		}
		return nil
	})
	state.applyEffects(frame)
	return frame
}

// classifyStep returns the kind of situation.Step. Unless that is idle, it completes situation.
func (state *generatorState) classifyStep(
	buffers *neighborBuffers, agent world.AgentIndex, situation *town.Situation,
) StepKind {
	period, test := &state.periods[agent], &state.wakeTest
	isIdle := test.IsIdle(&buffers.NeighborBuffers, world.AgentStep{Agent: agent, Step: situation.Step}, period)
	if !isIdle {
		buffers.neighbors = test.Current.FindNeighbors(buffers.neighbors, agent)
		situation.NeighborCount = len(buffers.neighbors)
		situation.HasHeardSpeech = slices.ContainsFunc(buffers.neighbors, func(neighbor world.AgentIndex) bool {
			return test.HasNewPublic[neighbor]
		})
	}
	return getStepKind(situation.Step, isIdle, test.Effects.HasDueInput(agent), period)
}

// GenerateTrace returns all frames.
func (generator *Generator) GenerateTrace() *Trace {
	if generator.town.HasBirths() {
		return generator.recordPopulation()
	}
	spec := generator.spec
	trace := &Trace{
		Rules: spec.GetRules(), AgentCount: len(generator.agents), FirstStep: world.Step(spec.FirstStep),
		LastStep: world.Step(spec.Steps), Frames: slices.Collect(generator.GenerateFrames()), generator: generator,
	}
	trace.MeanRecordBytes = generator.estimateRecordBytes(trace)
	return trace
}

// GenerateTrace returns the trace of NewGenerator for the same arguments.
func GenerateTrace(spec *pb.RunSpec, agents []world.Agent, inputs ...world.ExternalInput) (*Trace, error) {
	generator, err := NewGenerator(spec, agents, inputs...)
	if err != nil {
		return nil, err
	}
	return generator.GenerateTrace(), nil
}
