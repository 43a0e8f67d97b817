package world

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"
)

// MaxPathBytes is the size of the longest Path: a difference of two coordinates takes at most 5 bytes.
const MaxPathBytes = 2 * 5 * MaxIdleSteps

// ValidateStored checks that a decoded record is in stored form, and that each of its values is in the record or
// in an earlier step of a run that begins at firstStep.
func (record *Record) ValidateStored(firstStep Step) error {
	if err := cmp.Or(record.findLifeError(firstStep), record.findStoredFormError(firstStep)); err != nil {
		return fmt.Errorf("step %d of agent %d %w", record.Step, record.Agent, err)
	}
	return nil
}

func (record *Record) findStoredFormError(firstStep Step) error {
	source := min(record.Public.Step, record.Private.Step)
	if record.HasDelta() {
		source = min(source, record.PrivateDelta.BaseStep)
	}
	switch {
	case source < firstStep:
		return fmt.Errorf("refers to a value of step %d, below first_step %d", source, firstStep)
	case record.ReusedFrom != nil && (record.IsSpan() || record.Step == firstStep || len(record.Usage) > 0):
		return errors.New("is reused, but is idle, is initial or has usage")
	case (record.Send != nil || record.InboxBacklog.Step > 0) && (record.IsSpan() || record.Step == firstStep):
		return errors.New("has messages or an inbox backlog, but is idle or initial")
	case record.Inputs.RequiredCount > 0 && (record.IsSpan() || record.Step == firstStep || record.IsBirth()):
		return errors.New("has received inputs, but is idle, is initial or is a birth")
	case record.IsSkipped() && (record.Idle.IsDeclared() || record.Step == firstStep || record.ReusedFrom != nil):
		return errors.New("is skipped, but is idle, is initial or is reused")
	case record.IsSkipped() && (len(record.Error) > MaxErrorBytes || !utf8.Valid(record.Error)):
		return errors.New("has an oversized or malformed error")
	case record.IsSpan():
		return record.findSpanError()
	case record.Public.Bytes == nil,
		record.Private.Step == record.Step && !record.hasWholePrivate() && !record.HasDelta():
		return errors.New("lacks its public or private value")
	case len(record.Public.Bytes) > MaxPublicBytes, len(record.Output) > MaxOutputBytes,
		len(record.Private.Bytes)+len(record.PrivateDelta.Bytes) > MaxPrivateBytes,
		len(record.Idle.Path) > MaxPathBytes:
		return errors.New("has an oversized value")
	}
	return nil
}

func (record *Record) findSpanError() error {
	_, excessMoves := record.Idle.Path.Follow(record.Position, record.IdleStepCount-1)
	switch {
	case max(record.Public.Step, record.Private.Step) > record.Idle.SourceStep:
		return errors.New("is idle, but changes a value")
	case record.Public.Bytes != nil, record.Private.Bytes != nil, record.Output != nil, record.Attributes != nil,
		record.InputDigest != 0, record.Latency != 0, len(record.Usage) > 0:
		return errors.New("is idle, but has a value or a cost of its own")
	case excessMoves != nil:
		return fmt.Errorf("has more moves than its %d idle steps", record.IdleStepCount)
	}
	return nil
}

// ClipSpan reduces a span to its steps from first to last, inclusive, and its Path to the moves between them.
func (record *Record) ClipSpan(first, last Step) {
	position, path := record.Idle.Path.Follow(record.Position, first-record.Step)
	_, excessMoves := path.Follow(position, last-first)
	path = path[:len(path)-len(excessMoves)]
	if len(path) == 0 {
		path = nil
	}
	record.Step, record.IdleStepCount, record.Position, record.Idle.Path = first, last-first+1, position, path
}
