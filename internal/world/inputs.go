package world

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
)

// Inclusive limits of external inputs.
const (
	MaxInputBodyBytes = 4 << 10
	// MaxDueInputCount is the most inputs that one call receives. The others stay due.
	MaxDueInputCount = 1000
	// MaxInputCount applies to one run.
	MaxInputCount = math.MaxInt32 - 1
)

// InputKey orders an agent's inputs as its calls receive them.
type InputKey struct {
	// Step is the first step at which the input is due.
	Step Step
	// Index is the input's index in the run's list, which is in the order of acceptance.
	Index int32
}

// Compare orders keys by step, then index.
func (key InputKey) Compare(other InputKey) int {
	return cmp.Or(cmp.Compare(key.Step, other.Step), cmp.Compare(key.Index, other.Index))
}

// ExternalInput is an entry of a run's list of inputs. journal/inputs.md has the design.
type ExternalInput struct {
	InputKey
	// Agent is the recipient's id, or "" for every agent that exists one step earlier.
	Agent string
	Body  []byte // compact JSON; nil stands for null
}

// InputCursor separates an agent's delivered inputs from the others. The zero value precedes all inputs.
type InputCursor struct {
	// InputKey is the lowest key that is undelivered.
	InputKey
	// BirthStep is the step of a child's first record if that is at least Step, and otherwise 0.
	BirthStep Step
}

// IsUndelivered requires an input to the cursor's agent or to all agents.
func (cursor InputCursor) IsUndelivered(input *ExternalInput) bool {
	return input.Compare(cursor.InputKey) >= 0 && (input.Agent != "" || input.Step > cursor.BirthStep)
}

// InputReceipt is what a record says about the inputs of its call. It is part of the on-disk format.
type InputReceipt struct {
	// RequiredCount exceeds the index of each input that the call has received, and that of Backlog.
	RequiredCount int32
	// Digest is ComputeDigest of the part of the request that has the inputs. Unlike an index, it is equal in a fork.
	Digest uint64
	// Backlog is at the first due input that did not fit in the request. Its Step is 0 if there is none.
	Backlog InputCursor
}

// SplitDueInputs returns the part of an agent's due inputs, which are in key order, that its call receives.
func SplitDueInputs(due []ExternalInput, birthStep Step) (received []ExternalInput, receipt InputReceipt) {
	for index := range min(len(due), MaxDueInputCount+1) {
		receipt.RequiredCount = max(receipt.RequiredCount, due[index].Index+1)
	}
	received = due[:min(len(due), MaxDueInputCount)]
	if len(due) > 0 {
		receipt.Digest = ComputeDigest(appendInputs(nil, received))
	}
	if len(due) == len(received) {
		return received, receipt
	}
	if receipt.Backlog.InputKey = due[MaxDueInputCount].InputKey; receipt.Backlog.Step <= birthStep {
		receipt.Backlog.BirthStep = birthStep
	}
	return received, receipt
}

// ExtendDigest adds the receipt to what a recheck compares, since a record has it although its request does not.
func (receipt InputReceipt) ExtendDigest(recheckDigest uint64) uint64 {
	if receipt.RequiredCount == 0 {
		return recheckDigest
	}
	return ComputeDigest(fmt.Append(nil, recheckDigest, receipt))
}

// GetInputCursor returns the agent's cursor once the record is saved, in a run that begins at firstStep.
// A span must have the receipt of its source, as the first step of a scan does.
func (record *Record) GetInputCursor(firstStep Step) InputCursor {
	switch {
	case record.Inputs.Backlog.Step > 0:
		return record.Inputs.Backlog
	case record.IsBirth():
		return InputCursor{BirthStep: record.Step}
	}
	return ComputeInputCursor(record.Idle.FindDeliveryStep(record.GetLastStep()), firstStep)
}

// ComputeInputCursor is Record.GetInputCursor for a record that is no birth and has no backlog.
func ComputeInputCursor(deliveryStep, firstStep Step) (cursor InputCursor) {
	if deliveryStep > firstStep {
		cursor.Step = deliveryStep + 1
	}
	return cursor
}

func appendInputs(buffer []byte, inputs []ExternalInput) []byte {
	if len(inputs) == 0 {
		return buffer
	}
	buffer = append(buffer, `,"inputs":[`...)
	for index := range inputs {
		buffer = strconv.AppendInt(append(appendSeparator(buffer), `{"step":`...), int64(inputs[index].Step), 10)
		buffer = append(appendValue(append(buffer, `,"body":`...), inputs[index].Body), '}')
	}
	return append(buffer, ']')
}

// AppendJSON appends the input as a line of a run's list has it, without the newline. It omits a negative step.
func (input *ExternalInput) AppendJSON(buffer []byte) []byte {
	if buffer = append(buffer, `{"agent":`...); input.Agent == "" {
		buffer = append(buffer, "null"...)
	} else {
		buffer = appendString(buffer, input.Agent)
	}
	if input.Step >= 0 {
		buffer = strconv.AppendInt(append(buffer, `,"step":`...), int64(input.Step), 10)
	}
	return append(appendValue(append(buffer, `,"body":`...), input.Body), '}')
}

// HasInputReceipt reads only the header of an encoded record.
func HasInputReceipt(encoded []byte) bool {
	header, _ := binary.Uvarint(encoded)
	return header&sectionInputs != 0
}

func (decoder *recordDecoder) readInputsSection(record *Record) {
	receipt := &record.Inputs
	receipt.Digest = decoder.readFixed64()
	receipt.RequiredCount = int32(decoder.readNumber(MaxInputCount))
	receipt.Backlog.Step = Step(decoder.readNumber(uint64(record.Step)))
	receipt.Backlog.Index = int32(decoder.readNumber(MaxInputCount))
	receipt.Backlog.BirthStep = Step(decoder.readNumber(uint64(record.Step)))
	if receipt.Backlog.Index >= receipt.RequiredCount {
		*decoder = recordDecoder{failed: true}
	}
}
