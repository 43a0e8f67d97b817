package workload

import (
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
	town      *town.Town
	residents []town.Resident
}

// NewGenerator takes the initial states in id order. If the spec has no stub
// parameters, the agents behave as in the default town.
func NewGenerator(spec *pb.RunSpec, agents []world.Agent) (*Generator, error) {
	generator := &Generator{
		spec, agents, town.New(spec.GetRules(), town.NewSettings()), make([]town.Resident, len(agents)),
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

// GenerateFrames yields the initial frame and then every step's. It retains only the latest.
func (generator *Generator) GenerateFrames() iter.Seq[*Frame] {
	return func(yield func(*Frame) bool) {
		frame := newFrame(world.Step(generator.spec.FirstStep), len(generator.agents))
		for index := range generator.agents {
			frame.Positions[index], frame.PublicSteps[index] = generator.agents[index].Position, frame.Step
		}
		state := generatorState{Generator: generator}
		if generator.town.DeclaresIdleSteps() {
			state.periods = make([]world.IdlePeriod, len(generator.agents))
		}
		for yield(frame) && frame.Step < world.Step(generator.spec.Steps) {
			frame = state.computeNextFrame(frame)
		}
	}
}

// generatorState holds what one pass over the steps needs beside the latest frame.
type generatorState struct {
	*Generator
	// periods holds each agent's latest idle period, with the moves that remain.
	// It and the grids are nil in a town without idle steps.
	periods []world.IdlePeriod
	// grid indexes the input of the step being computed, and previousGrid that of the step before it.
	grid, previousGrid *lockstep.Grid
}

type neighborBuffers struct{ current, previous []world.AgentIndex }

func (state *generatorState) computeNextFrame(previous *Frame) *Frame {
	frame := newFrame(previous.Step+1, len(state.agents))
	if state.periods != nil {
		state.grid, state.previousGrid = lockstep.NewGrid(state.spec.GetRules(), previous.Positions), state.grid
	}
	copy(frame.PublicSteps, previous.PublicSteps)
	_ = lockstep.ForEachAgent(len(state.agents), 0, func(buffers *neighborBuffers, agent world.AgentIndex) error {
		situation := town.Situation{
			Resident: state.residents[agent], Step: frame.Step, Position: previous.Positions[agent],
		}
		if state.periods != nil {
			frame.Kinds[agent] = state.classifyStep(buffers, previous, agent, &situation)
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
		return nil
	})
	return frame
}

// classifyStep returns the kind of the step after previous. Unless that is idle, it completes situation.
func (state *generatorState) classifyStep(
	buffers *neighborBuffers, previous *Frame, agent world.AgentIndex, situation *town.Situation,
) StepKind {
	period := &state.periods[agent]
	if period.Covers(situation.Step) && period.NeverWakes {
		return IdleNeverWaking
	}
	buffers.current = state.grid.FindNeighbors(buffers.current, agent)
	situation.NeighborCount = len(buffers.current)
	situation.HasHeardSpeech = slices.ContainsFunc(buffers.current, func(neighbor world.AgentIndex) bool {
		return previous.PublicSteps[neighbor] == previous.Step
	})
	if !period.Covers(situation.Step) {
		return Call
	}
	if situation.HasHeardSpeech {
		return WakingCall
	}
	buffers.previous = state.previousGrid.FindNeighbors(buffers.previous, agent)
	for _, neighbor := range buffers.current {
		if _, wasNeighbor := slices.BinarySearch(buffers.previous, neighbor); !wasNeighbor {
			return WakingCall
		}
	}
	return IdleUntilChange
}

// estimateRecordBytes returns the mean stored size of the records of the first computed step.
func (generator *Generator) estimateRecordBytes() float64 {
	step := world.Step(generator.spec.FirstStep + 1)
	var encoded []byte
	totalBytes := 0
	for index, agent := range generator.agents {
		resident := generator.residents[index]
		response := generator.town.ComputeResponse(town.Input{
			Situation: town.Situation{Resident: resident, Step: step, Position: agent.Position},
		})
		if response.Public == nil {
			response.Public = agent.Public
		}
		encoded = world.AppendRecord(encoded[:0], &world.Record{
			AgentStep: world.AgentStep{Agent: world.AgentIndex(index), Step: step}, Position: response.Position,
			Public:  world.Value{Step: step, Bytes: response.Public},
			Private: world.Value{Step: step, Bytes: response.Private},
			Output:  response.Output, Latency: generator.town.GetLatency(resident, step, 0, 0),
		})
		totalBytes += len(encoded)
	}
	return float64(totalBytes) / float64(len(generator.agents))
}

// GenerateTrace returns all frames of NewGenerator(spec, agents).
func GenerateTrace(spec *pb.RunSpec, agents []world.Agent) (*Trace, error) {
	generator, err := NewGenerator(spec, agents)
	if err != nil {
		return nil, err
	}
	return &Trace{
		Rules: spec.GetRules(), AgentCount: len(agents), FirstStep: world.Step(spec.FirstStep),
		LastStep: world.Step(spec.Steps),
		Frames:   slices.Collect(generator.GenerateFrames()), MeanRecordBytes: generator.estimateRecordBytes(),
		generator: generator,
	}, nil
}
