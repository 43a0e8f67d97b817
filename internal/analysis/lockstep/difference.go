package lockstep

import (
	"bytes"
	"cmp"
	"context"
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

// checkRecord returns a *Difference unless record was computed from input.
func checkRecord(ctx context.Context, config *Config, input *Input, record *world.Record) error {
	request := &input.Request
	cause := checkTransition(config.Rules, input, record)
	if cause == "" && config.callsModel(record.AgentStep) {
		result, err := config.Model(ctx, record.Agent, request)
		if err != nil {
			return fmt.Errorf("agent %q step %d: model call failed: %w", request.Agent.ID, record.Step, err)
		}
		cause = compareResult(request.Agent, result, record)
	}
	if cause != "" {
		return &Difference{request.Agent.ID, record.Step, cause}
	}
	return nil
}

// checkTransition returns the cause of a Difference, or "".
func checkTransition(rules world.Rules, input *Input, record *world.Record) string {
	from, to := input.Request.Agent.Position, record.Position
	switch digest := input.computeDigest(); {
	case record.InputDigest != digest:
		return fmt.Sprintf(
			"computed from an input with digest %016x, but the lockstep input (%d neighbors) has digest %016x",
			record.InputDigest, len(input.Request.Neighbors), digest)
	case !rules.Contains(int64(to.X), int64(to.Y)):
		return fmt.Sprintf("position (%d, %d) is outside the %d x %d world", to.X, to.Y, rules.Width, rules.Height)
	case !rules.Metric.IsWithin(from, to, rules.MaxSpeed):
		return fmt.Sprintf("move from (%d, %d) to (%d, %d) exceeds max_speed %d",
			from.X, from.Y, to.X, to.Y, rules.MaxSpeed)
	default:
		return ""
	}
}

// compareResult returns the cause of a Difference, or "".
func compareResult(previous world.Agent, result Result, record *world.Record) string {
	expected := result.ApplyTo(previous)
	if record.Position != expected.Position {
		return fmt.Sprintf("saved position is (%d, %d), but the model returns (%d, %d)",
			record.Position.X, record.Position.Y, expected.Position.X, expected.Position.Y)
	}
	return cmp.Or(
		compareValue("public", record.Public.Bytes, expected.Public),
		compareValue("private", record.Private.Bytes, expected.Private),
		compareValue("output", record.Output, getValueOrNull(result.Output)),
	)
}

func compareValue(name string, saved, expected []byte) string {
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
