package scenario

import (
	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/internal/world"
)

// newAgentValidator checks the model settings that servers treat as opaque, such as prompt
// templates, and returns the check that the run's model makes of each initial state.
func newAgentValidator(spec *pb.RunSpec) (func(*world.Agent) error, error) {
	if spec.GetModel().GetKind() != pb.ModelKind_MODEL_KIND_OPENAI {
		return func(*world.Agent) error { return nil }, nil
	}
	adapter, err := openai.NewAdapter(spec)
	if err != nil {
		return nil, err
	}
	return func(agent *world.Agent) error { return adapter.ValidateAgent(agent, world.Step(spec.GetFirstStep())) }, nil
}

// ValidateAgents checks that the model of spec can start from states that no agents file holds.
func ValidateAgents(spec *pb.RunSpec, agents []world.Agent) error {
	validateAgent, err := newAgentValidator(spec)
	for index := 0; index < len(agents) && err == nil; index++ {
		err = validateAgent(&agents[index])
	}
	return err
}
