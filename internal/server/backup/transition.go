package backup

import (
	"bytes"
	"errors"
	"fmt"

	"outstep/internal/world"
)

// agentHistory describes an agent's records so far, as far as they constrain the next one.
type agentHistory struct {
	position                world.Position
	publicStep, privateStep world.Step
	// period is what the latest call declared at callPosition, and remainingPath its moves after position.
	period        world.IdlePeriod
	callPosition  world.Position
	remainingPath world.Path
}

// addRecord checks what the scoreboard and the readers assume of the agent's next record, which has passed
// ValidateStored. Values are opaque to them.
func (history *agentHistory) addRecord(rules *world.Rules, record *world.Record, isInitial bool) error {
	isLatest := func(step, latestStep world.Step) bool { return step == record.Step || step == latestStep }
	switch {
	case !isLatest(record.Public.Step, history.publicStep) || !isLatest(record.Private.Step, history.privateStep):
		return errors.New("an unchanged value does not refer to the step of its latest change")
	case record.HasDelta() && record.PrivateDelta.BaseStep != history.privateStep:
		return errors.New("the base of a delta is not the previous value")
	case record.IsSpan():
		return history.addSpan(record)
	case !rules.Contains(int64(record.Position.X), int64(record.Position.Y)):
		return fmt.Errorf("position (%d, %d) is outside the world", record.Position.X, record.Position.Y)
	case !isInitial && !rules.Metric.IsWithin(history.position, record.Position, rules.MaxSpeed):
		return fmt.Errorf("the move exceeds max_speed %d", rules.MaxSpeed)
	}
	period := record.Idle
	period.Path = bytes.Clone(period.Path)
	*history = agentHistory{
		position: record.Position, publicStep: record.Public.Step, privateStep: record.Private.Step,
		period: period, callPosition: record.Position, remainingPath: period.Path,
	}
	return rules.CheckPath(record.Position, &period)
}

func (history *agentHistory) addSpan(span *world.Record) error {
	period := &history.period
	if idle := &span.Idle; idle.SourceStep != period.SourceStep || idle.LastStep != period.LastStep ||
		idle.Wake != period.Wake {
		return errors.New("the latest call did not declare this idle period")
	}
	position, path := history.remainingPath.Follow(history.position, 1)
	history.position, history.remainingPath = path.Follow(position, span.IdleStepCount-1)
	if position != span.Position || !bytes.Equal(span.Idle.Path, path[:len(path)-len(history.remainingPath)]) {
		return errors.New("an idle step leaves the declared path")
	}
	return nil
}

// getStateAt returns the state and the rest of the period at a step that the latest record covers.
func (history *agentHistory) getStateAt(step world.Step) (world.State, world.IdlePeriod) {
	state, period := world.State{Public: &world.Value{Step: history.publicStep}}, history.period
	state.Position, period.Path = period.Path.Follow(history.callPosition, step-period.SourceStep)
	return state, period
}
