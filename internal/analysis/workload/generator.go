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
		for yield(frame) && frame.Step < world.Step(generator.spec.Steps) {
			frame = generator.computeNextFrame(frame)
		}
	}
}

func (generator *Generator) computeNextFrame(previous *Frame) *Frame {
	frame := newFrame(previous.Step+1, len(generator.agents))
	_ = lockstep.ForEachAgent(len(generator.agents), 0, func(_ *struct{}, agent world.AgentIndex) error {
		resident := generator.residents[agent]
		frame.Positions[agent] = generator.town.GetNextPosition(resident, frame.Step, previous.Positions[agent])
		frame.LatencyMicroseconds[agent] = uint32(generator.town.GetLatency(resident, frame.Step, 0, 0).Microseconds())
		frame.PublicSteps[agent] = previous.PublicSteps[agent]
		if generator.town.IsSpeaking(resident, frame.Step) {
			frame.PublicSteps[agent] = frame.Step
		}
		return nil
	})
	return frame
}

// estimateRecordBytes returns the mean stored size of the records of the first computed step.
func (generator *Generator) estimateRecordBytes() float64 {
	step := world.Step(generator.spec.FirstStep + 1)
	var encoded []byte
	totalBytes := 0
	for index, agent := range generator.agents {
		resident := generator.residents[index]
		response := generator.town.ComputeResponse(town.Input{Resident: resident, Step: step, Position: agent.Position})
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
