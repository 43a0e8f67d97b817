package backup

import (
	"errors"
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// cut selects a consistent cut from records that arrive ordered by step, then agent. It is pure.
//
// Shards are read at different times, so a scan of an advancing run can return a step without one that it depends on.
// The cut has every record up to minStep, and above it each record that the scoreboard releases given the records
// already in the cut. Whether step t+1 is ready depends only on records up to step t, so one pass decides it.
//
// The cut is consistent, because a scheduler could have produced it. It also has every step that was saved before the
// scan began, by induction on the step: such a step was released on the basis of lower steps that were saved earlier
// still and so are in the cut, and further records never withdraw a release.
type cut struct {
	rules                        world.Rules
	firstStep, minStep, lastStep world.Step
	agents                       []cutAgent
	// next is the least key that the next record may have.
	next world.AgentStep
	// board is nil until a record above minStep arrives. Its releases of steps up to releasedStep are in agents.
	board        *scoreboard.Scoreboard
	releasedStep world.Step
}

// cutAgent describes an agent's latest record in the cut.
type cutAgent struct {
	position                world.Position
	publicStep, privateStep world.Step
	// releasedStep is the agent's highest released step above minStep, or 0.
	releasedStep world.Step
}

func newCut(header *pb.BackupHeader) *cut {
	spec := header.GetRun().GetSpec()
	firstStep := world.Step(spec.GetFirstStep())
	return &cut{
		rules: spec.GetRules(), agents: make([]cutAgent, spec.GetAgentCount()), next: world.AgentStep{Step: firstStep},
		firstStep: firstStep, minStep: world.Step(header.GetMinStep()), lastStep: world.Step(spec.GetSteps()),
	}
}

// offerRecord reports whether record joins the cut. An error means that no history of the run can contain it here.
func (cut *cut) offerRecord(record *world.Record) (bool, error) {
	if err := cut.advanceKey(record.AgentStep); err != nil {
		return false, err
	}
	agent := &cut.agents[record.Agent]
	if record.Step > cut.minStep {
		if cut.releaseStep(record.Step); agent.releasedStep != record.Step {
			return false, nil
		}
	}
	if err := cut.checkTransition(agent, record); err != nil {
		return false, fmt.Errorf("step %d of agent %d: %w", record.Step, record.Agent, err)
	}
	agent.position, agent.publicStep, agent.privateStep = record.Position, record.Public.Step, record.Private.Step
	if cut.board != nil {
		cut.board.Advance(record.Agent, world.State{Position: record.Position})
	}
	return true, nil
}

// checkComplete returns an error unless every record up to minStep was offered.
func (cut *cut) checkComplete() error {
	if cut.next.Step <= cut.minStep {
		return fmt.Errorf("step %d of agent %d is missing", cut.next.Step, cut.next.Agent)
	}
	return nil
}

func (cut *cut) advanceKey(key world.AgentStep) error {
	if key.Compare(cut.next) < 0 || int(key.Agent) >= len(cut.agents) || key.Step > cut.lastStep {
		return fmt.Errorf("step %d of agent %d is out of order or outside the run", key.Step, key.Agent)
	}
	if key != cut.next {
		if err := cut.checkComplete(); err != nil {
			return err
		}
	}
	if cut.next = (world.AgentStep{Agent: key.Agent + 1, Step: key.Step}); int(cut.next.Agent) == len(cut.agents) {
		cut.next = world.AgentStep{Step: key.Step + 1}
	}
	return nil
}

// releaseStep marks the agents that are ready for step. Every lower step has been offered.
func (cut *cut) releaseStep(step world.Step) {
	if step == cut.releasedStep {
		return
	}
	if cut.releasedStep = step; cut.board == nil {
		states := make([]world.State, len(cut.agents))
		for index, agent := range cut.agents {
			states[index].Position = agent.position
		}
		config := scoreboard.Config{Rules: cut.rules, FirstStep: cut.minStep, LastStep: cut.lastStep}
		cut.board = scoreboard.New(config, states)
	}
	for _, agent := range cut.board.DrainReady(nil) {
		cut.agents[agent].releasedStep = cut.board.GetClock(agent) + 1
	}
}

// checkTransition checks what the scoreboard and the store assume of a record. Its values are opaque to both.
func (cut *cut) checkTransition(previous *cutAgent, record *world.Record) error {
	isInitial, position := record.Step == cut.firstStep, record.Position
	isLatest := func(value world.Value, previousStep world.Step) bool {
		return value.Step == record.Step || !isInitial && value.Step == previousStep
	}
	switch {
	case !cut.rules.Contains(int64(position.X), int64(position.Y)):
		return fmt.Errorf("position (%d, %d) is outside the world", position.X, position.Y)
	case !isInitial && !cut.rules.Metric.IsWithin(previous.position, position, cut.rules.MaxSpeed):
		return fmt.Errorf("the move exceeds max_speed %d", cut.rules.MaxSpeed)
	case !isLatest(record.Public, previous.publicStep) || !isLatest(record.Private, previous.privateStep):
		return errors.New("an unchanged value does not refer to the step of its latest change")
	case record.Public.Bytes == nil || record.Private.Step == record.Step && record.Private.Bytes == nil:
		return errors.New("a value is absent")
	case len(record.Public.Bytes) > world.MaxPublicBytes || len(record.Private.Bytes) > world.MaxPrivateBytes ||
		len(record.Output) > world.MaxOutputBytes:
		return errors.New("a value exceeds its size limit")
	}
	return nil
}
