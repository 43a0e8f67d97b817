package lockstep

import (
	"bytes"
	"cmp"
	"fmt"

	"outstep/internal/world"
)

// Difference is the first record, by step and then id order, that lockstep would not have produced.
type Difference struct {
	AgentID string
	Step    world.Step
	Cause   string
}

func (difference *Difference) Error() string {
	return fmt.Sprintf("agent %q step %d: %s", difference.AgentID, difference.Step, difference.Cause)
}

// The check and compare functions return the cause of a Difference, or "".

func checkDigest(input *Input, record *world.Record) string {
	if digest := input.hasher.ComputeDigest(&input.Request); record.InputDigest != digest {
		request := &input.Request
		summary := fmt.Sprintf("%d neighbors", len(request.Neighbors))
		if request.HasLookahead {
			summary += fmt.Sprintf(", %d messages, totals %+q", len(request.Inbox), request.Totals.AppendJSON(nil))
		}
		return fmt.Sprintf("computed from an input with digest %016x, but the lockstep input (%s) has digest %016x",
			record.InputDigest, summary, digest)
	}
	return ""
}

func checkMove(rules *world.Rules, from world.Position, record *world.Record) string {
	to, period := record.Position, &record.Idle
	idleOffset := period.ElapsedStepCount + record.Step - period.SourceStep
	mayTravel := rules.Lookahead > 0 && record.IsSpan() && period.NeverWakes() && idleOffset >= rules.Lookahead-1
	switch {
	case !rules.Contains(int64(to.X), int64(to.Y)):
		return fmt.Sprintf("position (%d, %d) is outside the %d x %d world", to.X, to.Y, rules.Width, rules.Height)
	case !mayTravel && !rules.Metric.IsWithin(from, to, rules.MaxSpeed):
		return fmt.Sprintf("move from (%d, %d) to (%d, %d) exceeds max_speed %d",
			from.X, from.Y, to.X, to.Y, rules.MaxSpeed)
	default:
		return ""
	}
}

// checkKind requires that record is idle if and only if WakeTest.IsIdle is true for period,
// which the agent's latest call declared.
func checkKind(previous *Snapshot, buffers *NeighborBuffers, period *world.IdlePeriod, record *world.Record) string {
	switch isIdle := previous.wakeTest.IsIdle(buffers, record.AgentStep, period); {
	case isIdle == record.IsSpan():
		return ""
	case isIdle:
		return fmt.Sprintf("saved as a call, but step %d declared %s, and no message and no neighbor woke the agent",
			period.SourceStep, describePeriod(period))
	case !period.Covers(record.Step):
		return "saved as idle, but no idle period covers it"
	case previous.wakeTest.Effects.HasDueMessage(record.Agent):
		inbox, _ := previous.wakeTest.Effects.GetInbox(record.Agent)
		return fmt.Sprintf("saved as idle, but the message that %q sent at step %d is due, which wakes the agent",
			inbox[0].From, inbox[0].Key.Step)
	default:
		neighbor, _ := previous.wakeTest.FindCause(buffers, record.Agent)
		return fmt.Sprintf("saved as idle, but neighbor %q is new or has another public value, which wakes the agent",
			previous.Agents[neighbor].ID)
	}
}

// checkIdleStep compares an idle record with the state before it. period.Path begins at that state's position.
func checkIdleStep(snapshot *Snapshot, private []byte, period *world.IdlePeriod, record *world.Record) string {
	previous, effects := &snapshot.Agents[record.Agent], snapshot.wakeTest.Effects
	switch expected, _ := period.Path.Follow(previous.Position, 1); {
	case !isSamePeriod(&record.Idle, period):
		return fmt.Sprintf("saved as one of %s, but step %d declared %s",
			describePeriod(&record.Idle), period.SourceStep, describePeriod(period))
	case record.Position != expected:
		return fmt.Sprintf("idle step is at (%d, %d), but the path declared at step %d leads to (%d, %d)",
			record.Position.X, record.Position.Y, period.SourceStep, expected.X, expected.Y)
	case !keepsValue(record.Public, record.Step, previous.Public):
		return "idle step changes public"
	case !keepsValue(record.Private, record.Step, private):
		return "idle step changes private"
	case !bytes.Equal(getValueOrNull(record.Output), nullValue):
		return "idle step has an output"
	case len(record.Attributes) > 0 && !bytes.Equal(record.Attributes, effects.GetAttributes(record.Agent)):
		return "idle step changes room, follows or counters"
	case len(record.Send) > 0:
		return "idle step sends a message"
	default:
		return ""
	}
}

func keepsValue(value world.Value, step world.Step, previous []byte) bool {
	return isOmitted(value, step) || bytes.Equal(getValueOrNull(value.Bytes), previous)
}

// isOmitted reports whether the record of step only refers to an earlier value.
func isOmitted(value world.Value, step world.Step) bool {
	return len(value.Bytes) == 0 && value.Step < step
}

// isSamePeriod ignores the paths.
func isSamePeriod(a, b *world.IdlePeriod) bool {
	return a.SourceStep == b.SourceStep && a.LastStep == b.LastStep && a.Wake == b.Wake &&
		a.ElapsedStepCount == b.ElapsedStepCount
}

func describePeriod(period *world.IdlePeriod) string {
	if !period.IsDeclared() {
		return "no idle steps"
	}
	return fmt.Sprintf("idle steps %d to %d with wake %q", period.SourceStep+1, period.LastStep, period.Wake)
}

// compareResult takes a record with whole values.
func compareResult(previous world.Agent, result Result, record *world.Record) string {
	expected := result.ApplyTo(previous)
	if record.Position != expected.Position {
		return fmt.Sprintf("saved position is (%d, %d), but the model returns (%d, %d)",
			record.Position.X, record.Position.Y, expected.Position.X, expected.Position.Y)
	}
	if result.LegacyOutput != nil && bytes.Equal(record.Output, result.LegacyOutput) {
		result.Output = result.LegacyOutput
	}
	return cmp.Or(
		compareValue("public", record.Public.Bytes, expected.Public),
		compareValue("private", record.Private.Bytes, expected.Private),
		compareValue("output", record.Output, result.Output),
		comparePeriods(record.Position, record.Idle, result.Idle),
	)
}

func comparePeriods(position world.Position, saved, expected world.IdlePeriod) string {
	if !isSamePeriod(&saved, &expected) {
		return fmt.Sprintf("saved record declares %s, but the model declares %s",
			describePeriod(&saved), describePeriod(&expected))
	}
	for index := 0; len(saved.Path) > 0 || len(expected.Path) > 0; index++ {
		var savedPosition world.Position
		savedPosition, saved.Path = saved.Path.Follow(position, 1)
		position, expected.Path = expected.Path.Follow(position, 1)
		if savedPosition != position {
			return fmt.Sprintf("saved idle.path[%d] is (%d, %d), but the model returns (%d, %d)",
				index, savedPosition.X, savedPosition.Y, position.X, position.Y)
		}
	}
	return ""
}

func compareValue(name string, saved, expected []byte) string {
	saved, expected = getValueOrNull(saved), getValueOrNull(expected)
	if bytes.Equal(saved, expected) {
		return ""
	}
	offset := 0
	for offset < min(len(saved), len(expected)) && saved[offset] == expected[offset] {
		offset++
	}
	start := max(0, offset-20)
	return fmt.Sprintf("%s differs at byte %d: saved %.60q, but the model returns %.60q",
		name, offset, saved[start:], expected[start:])
}

var nullValue = []byte("null")

func getValueOrNull(value []byte) []byte {
	if len(value) == 0 {
		return nullValue
	}
	return value
}
