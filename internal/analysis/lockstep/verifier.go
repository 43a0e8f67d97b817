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

// Verifier checks a saved history: it is complete, every step was computed from
// the lockstep input, and every move is legal. With a Model, it also compares
// every byte with the model's response.
//
// It holds three steps: the caller fills one while the two before it are
// compared in the background. It must not be used after it returns an error.
type Verifier struct {
	config   Config
	ids      []string
	expected world.AgentStep
	// The records of step s are in buffers[s % 3].
	buffers [3]stepBuffer
	// pending delivers the result of the background check, if one was started.
	pending chan error
}

type stepBuffer struct {
	records []world.Record
	agents  []world.Agent
	// values backs the byte slices of records.
	values []byte
}

// NewVerifier returns a verifier for the agents with ids, which are in id order.
func NewVerifier(config Config, ids []string) *Verifier {
	verifier := &Verifier{config: config, ids: ids, expected: world.AgentStep{Step: config.FirstStep}}
	for index := range verifier.buffers {
		verifier.buffers[index] = stepBuffer{records: make([]world.Record, len(ids)), agents: make([]world.Agent, len(ids))}
	}
	return verifier
}

// AddRecord copies the next resolved record of the history, which is ordered by
// step and then id and starts with the initial records. A *Difference may name a
// record that was added earlier.
func (verifier *Verifier) AddRecord(ctx context.Context, record *world.Record) error {
	if record.AgentStep != verifier.expected {
		return verifier.reportMissingRecord(fmt.Sprintf("found step %d of agent index %d instead", record.Step, record.Agent))
	}
	buffer := verifier.getBuffer(record.Step)
	if record.Agent == 0 {
		buffer.values = buffer.values[:0]
	}
	stored := &buffer.records[record.Agent]
	*stored = *record
	stored.Public.Bytes, stored.Private.Bytes = buffer.copyValue(record.Public.Bytes), buffer.copyValue(record.Private.Bytes)
	stored.Output, stored.Usage = buffer.copyValue(record.Output), nil
	buffer.agents[record.Agent] = world.Agent{
		ID: verifier.ids[record.Agent], Position: record.Position, Public: stored.Public.Bytes, Private: stored.Private.Bytes,
	}
	if verifier.expected.Agent++; int(verifier.expected.Agent) < len(verifier.ids) {
		return nil
	}
	step := record.Step
	verifier.expected = world.AgentStep{Step: step + 1}
	if err := verifier.waitForCheck(); err != nil || step == verifier.config.FirstStep {
		return err
	}
	pending := make(chan error, 1)
	verifier.pending = pending
	go func() { pending <- verifier.checkStep(ctx, step) }()
	return ctx.Err()
}

// Finish completes all checks, and requires every step up to lastStep and no partial step.
func (verifier *Verifier) Finish(lastStep world.Step) error {
	if verifier.expected.Step <= lastStep || verifier.expected.Agent != 0 {
		return verifier.reportMissingRecord("the history ends before it")
	}
	return verifier.waitForCheck()
}

func (verifier *Verifier) reportMissingRecord(detail string) error {
	if err := verifier.waitForCheck(); err != nil {
		return err
	}
	return &Difference{verifier.ids[verifier.expected.Agent], verifier.expected.Step, "record is missing: " + detail}
}

func (verifier *Verifier) waitForCheck() error {
	pending := verifier.pending
	if pending == nil {
		return nil
	}
	verifier.pending = nil
	return <-pending
}

func (verifier *Verifier) getBuffer(step world.Step) *stepBuffer {
	return &verifier.buffers[int(step)%len(verifier.buffers)]
}

// copyValue spells out an absent value as null. If values is reallocated,
// earlier copies keep the old array alive.
func (buffer *stepBuffer) copyValue(value []byte) []byte {
	start := len(buffer.values)
	buffer.values = append(buffer.values, getValueOrNull(value)...)
	return buffer.values[start:len(buffer.values):len(buffer.values)]
}

func (verifier *Verifier) checkStep(ctx context.Context, step world.Step) error {
	config, records := verifier.config, verifier.getBuffer(step).records
	previous := NewSnapshot(config, step-1, verifier.getBuffer(step-1).agents)
	return ForEachAgent(len(records), config.Concurrency, func(input *Input, agent world.AgentIndex) error {
		previous.BuildInput(input, agent)
		cause := checkTransition(config.Rules, input, &records[agent])
		if cause == "" && config.Model != nil {
			result, err := config.Model(ctx, agent, &input.Request, input.Body)
			if err != nil {
				return fmt.Errorf("agent %q step %d: model call failed: %w", verifier.ids[agent], step, err)
			}
			cause = compareResult(previous.Agents[agent], result, &records[agent])
		}
		if cause != "" {
			return &Difference{verifier.ids[agent], step, cause}
		}
		return nil
	})
}

// checkTransition returns the cause of a Difference, or "".
func checkTransition(rules world.Rules, input *Input, record *world.Record) string {
	from, to := input.Request.Agent.Position, record.Position
	switch digest := world.ComputeDigest(input.Body); {
	case record.InputDigest != digest:
		return fmt.Sprintf("computed from an input with digest %016x, but the lockstep input (%d neighbors) has digest %016x",
			record.InputDigest, len(input.Request.Neighbors), digest)
	case !rules.Contains(int64(to.X), int64(to.Y)):
		return fmt.Sprintf("position (%d, %d) is outside the %d x %d world", to.X, to.Y, rules.Width, rules.Height)
	case !rules.Metric.IsWithin(from, to, rules.MaxSpeed):
		return fmt.Sprintf("move from (%d, %d) to (%d, %d) exceeds max_speed %d", from.X, from.Y, to.X, to.Y, rules.MaxSpeed)
	default:
		return ""
	}
}

// compareResult returns the cause of a Difference, or "".
func compareResult(previous world.Agent, result Result, record *world.Record) string {
	expected := result.applyTo(previous)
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
	return fmt.Sprintf("%s differs at byte %d: saved %.60q, but the model returns %.60q", name, offset, saved[start:], expected[start:])
}

var nullValue = []byte("null")

func getValueOrNull(value []byte) []byte {
	if len(value) == 0 {
		return nullValue
	}
	return value
}
