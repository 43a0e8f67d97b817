package simulation

import (
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// A server answers ReadInput by rebuilding the input of a saved call at the run's first step. That input is the same in
// every history, so the simulation answers with one that a coordinator has written to a task.

func (s *Simulation) observeKeptInput(task *coordinator.Task) {
	t := s.getTown(task.Run)
	if task.KeptInput != nil && !task.IsReplay && task.Step == world.Step(t.spec.GetFirstStep())+1 {
		t.firstInputs = append(t.firstInputs, proto.CloneOf(task.KeptInput))
	}
}

func (s *Simulation) findKeptInput(operation coordinator.Operation) (found *pb.KeptInput) {
	for _, input := range s.getTown(operation.Run).firstInputs {
		agent := world.AgentIndex(input.GetAgent())
		saved := getState(s.history.getRecords(operation.Run, agent), world.Step(input.GetStep()))
		isPreferred := (agent == operation.Input.Agent) == operation.Input.PrefersAgent
		if saved != nil && !saved.IsSkipped() && (found == nil || isPreferred) {
			found = proto.CloneOf(input)
		}
	}
	return found
}
