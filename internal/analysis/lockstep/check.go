package lockstep

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// batch holds consecutive records of one step, which one goroutine checks.
type batch struct {
	// ctx is that of the latest record.
	ctx     context.Context
	records []batchRecord
	// values holds the bytes of records contiguously, so AddRecord avoids a cache miss for each value.
	values []byte
	input  Input
	// resolvedPrivate holds the result of the latest delta.
	resolvedPrivate []byte
}

type batchRecord struct {
	world.Record
	callsModel bool
}

// privateState is the part of an agent's latest checked state that only its own next step needs.
type privateState struct {
	// value.Step is the step at which the bytes last changed, or 0 if they have not since Config.FirstStep.
	value world.Value
	// period.Path holds the moves that remain.
	period world.IdlePeriod
}

func (batch *batch) appendRecord(record *world.Record, callsModel bool) {
	batch.records = append(batch.records, batchRecord{*record, callsModel})
	added := &batch.records[len(batch.records)-1]
	added.Public.Bytes = batch.copyBytes(record.Public.Bytes)
	added.Private.Bytes = batch.copyBytes(record.Private.Bytes)
	added.PrivateDelta.Bytes = batch.copyBytes(record.PrivateDelta.Bytes)
	added.ReusedFrom, added.Error = batch.copyBytes(record.ReusedFrom), batch.copyBytes(record.Error)
	added.Attributes, added.Send = batch.copyBytes(record.Attributes), batch.copyBytes(record.Send)
	added.Output, added.Idle.Path, added.Usage = batch.copyBytes(record.Output), batch.copyBytes(record.Idle.Path), nil
}

func (batch *batch) copyBytes(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	offset := len(batch.values)
	batch.values = append(batch.values, value...)
	return batch.values[offset:]
}

func (verifier *Verifier) checkBatch(batch *batch) {
	previous := verifier.getPrevious()
	for index := range batch.records {
		record := &batch.records[index]
		cause, err := verifier.checkRecord(batch, previous, record)
		if cause != "" {
			err = &Difference{verifier.states[0].agents[record.Agent].ID, record.Step, cause}
		}
		if err != nil {
			verifier.recordFailure(record.Agent, err)
			break
		}
		verifier.storeState(previous, &record.Record)
	}
	clear(batch.records) // They may refer to arrays that values has outgrown.
	batch.records, batch.values = batch.records[:0], batch.values[:0]
}

// checkRecord returns the cause of a Difference, or "". previous is nil at Config.FirstStep.
func (verifier *Verifier) checkRecord(batch *batch, previous *Snapshot, checked *batchRecord) (string, error) {
	config, record, private := &verifier.config, &checked.Record, &verifier.privateStates[checked.Agent]
	if cause := checkReferences(record, len(verifier.privateStates)); cause != "" || previous == nil {
		return cause, nil
	}
	if !record.IsSpan() { // Only a span can omit its public value.
		record.Public.Bytes = getValueOrNull(record.Public.Bytes)
	}
	cause := batch.resolvePrivate(private.value, record)
	if cause != "" || record.Step <= config.LastTrustedStep {
		return cause, nil
	}
	if cause := checkKind(previous, &batch.input.buffers, &private.period, record); cause != "" {
		return cause, nil
	}
	agent := &previous.Agents[record.Agent]
	moveCause := checkMove(&config.Rules, agent.Position, record)
	if record.IsSpan() {
		return cmp.Or(checkIdleStep(previous, private.value.Bytes, &private.period, record), moveCause), nil
	}
	request := &batch.input.Request
	previous.BuildInput(&batch.input, record.Agent)
	if err := config.Bodies.getReadError(); err != nil {
		return "", err
	}
	request.Agent.Private = private.value.Bytes
	if record.ReusedFrom != nil {
		request.Run = string(record.ReusedFrom)
	}
	cause = cmp.Or(checkDigest(&batch.input, record), moveCause, checkEffects(verifier.effects, record),
		compareReceipts(record.Inputs, batch.input.Receipt))
	if cause != "" || !checked.callsModel && !record.IsSkipped() {
		return cause, nil
	}
	result, err := Result{Position: agent.Position}, error(nil) // the response {} of a skipped step
	if checked.callsModel {
		result, err = config.Model(batch.ctx, record.Agent, request)
	}
	if err != nil {
		return "", fmt.Errorf("agent %q step %d: model call failed: %w", agent.ID, record.Step, err)
	}
	whole := *record
	if isOmitted(record.Private, record.Step) {
		whole.Private = private.value
	}
	cause = compareResult(request.Agent, result, &whole)
	return cmp.Or(cause, previous.compareEffects(request.Agent, result, record)), nil
}

// resolvePrivate applies the record's delta, if it has one. A delta's base and a reference must name a step with the
// previous value, because a point read follows them.
func (batch *batch) resolvePrivate(previous world.Value, record *world.Record) (cause string) {
	sourceStep := record.Private.Step
	if record.HasDelta() {
		sourceStep = record.PrivateDelta.BaseStep
	}
	if record.Private.Bytes == nil && sourceStep < previous.Step {
		return fmt.Sprintf("refers to the private value of step %d, which step %d replaced", sourceStep, previous.Step)
	}
	if record.HasDelta() {
		resolved, err := delta.Apply(batch.resolvedPrivate[:0], previous.Bytes, record.PrivateDelta.Bytes)
		if err != nil {
			return "the stored difference does not apply to the previous private value: " + err.Error()
		}
		batch.resolvedPrivate, record.Private.Bytes = resolved, resolved
	}
	return ""
}

// storeState copies only the values that changed, so an idle step costs nothing proportional to their size.
func (verifier *Verifier) storeState(previous *Snapshot, record *world.Record) {
	states, private := &verifier.states[record.Step%2], &verifier.privateStates[record.Agent]
	state := &states.agents[record.Agent]
	hasNewPublic := previous == nil || !keepsValue(record.Public, record.Step, previous.Agents[record.Agent].Public)
	state.Position, states.hasNewPublic[record.Agent] = record.Position, hasNewPublic
	if hasNewPublic {
		state.Public = overwriteValue(state.Public, record.Public.Bytes)
	} else if previous.wakeTest.HasNewPublic[record.Agent] { // state.Public is that of two steps ago.
		state.Public = overwriteValue(state.Public, previous.Agents[record.Agent].Public)
	}
	if previous == nil {
		private.value.Bytes = overwriteValue(nil, record.Private.Bytes)
	} else if !keepsValue(record.Private, record.Step, private.value.Bytes) {
		private.value = world.Value{Step: record.Step, Bytes: overwriteValue(private.value.Bytes, record.Private.Bytes)}
	}
	if previous != nil && record.IsSpan() {
		_, private.period.Path = private.period.Path.Follow(record.Position, 1)
	} else {
		private.period, private.period.Path = record.Idle, bytes.Clone(record.Idle.Path)
	}
}

func overwriteValue(buffer, value []byte) []byte {
	return world.OverwriteBytes(buffer, getValueOrNull(value))
}
