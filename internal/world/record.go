package world

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"
)

// Record is the immutable result of one call, or a span: consecutive idle steps of one agent. A worker or
// the coordinator encodes it once, and the same bytes are replicated and stored.
type Record struct {
	AgentStep
	Position Position
	// Public.Bytes is present in every stored record but a span, whose value is in the record at Idle.SourceStep.
	Public Value
	// Where Private.Step == Step, either Private.Bytes or PrivateDelta is stored; elsewhere neither is, nor
	// Private.Digest. A record that has Private.Bytes, and so no PrivateDelta, is called resolved.
	Private      Value
	PrivateDelta Delta
	// Output is compact JSON; nil stands for null.
	Output []byte
	// InputDigest is ComputeDigest of the request body that the worker sent; 0 in an initial record or a span.
	InputDigest uint64
	// Latency is the duration of the model call, in whole microseconds.
	Latency time.Duration
	Usage   []Usage
	// IdleStepCount is positive in a span, whose Step and Position are those of its first step.
	IdleStepCount Step
	// Idle is the period that the record declares, or that the span belongs to. The Path of a stored span
	// ends with the span.
	Idle IdlePeriod
	// ReusedFrom, unless nil, is the name of another run, which made the call. InputDigest covers that name.
	ReusedFrom []byte
	// Attributes is stored like Public.Bytes: in every record but a span.
	Attributes Attributes
	// Send is empty in an initial record or a span.
	Send SentMessages
	// InboxBacklog is the first due message that did not fit in the call's inbox. Its Step is 0 if there is none.
	// With births, its Agent is the message's ordinal among those of its step, and its SendIndex is 0.
	InboxBacklog MessageKey
	// Inputs is the zero value unless the call has received an input.
	Inputs InputReceipt
	// ZeroCounters has the counters that the response set to 0. Attributes omits them, but the response is invalid in
	// a fork without their names.
	ZeroCounters CounterSet
	// Error, unless nil, is why the step was skipped: it is saved as if its response were {}, and took no call.
	Error []byte
	// ID is the agent's id in every record of a run with births, and nil in other runs (births.go).
	ID []byte
	// Parent, unless nil, is the id of the agent whose response for Step spawned this one.
	Parent []byte
	// IsRemoved is set if Step is the agent's last.
	IsRemoved bool
	// Compressed is set only by a worker and by DecodeStoredRecord.
	Compressed CompressedValues
}

// MaxErrorBytes is the limit on Record.Error.
const MaxErrorBytes = 1 << 10

// IsSkipped reports whether the record has an error in place of a response.
func (record *Record) IsSkipped() bool { return record.Error != nil }

// MaxDeltaDepth is the limit on Delta.Depth.
const MaxDeltaDepth = 1024

// Delta is a value of more than MaxInlineBytes, stored as its difference from the agent's previous value. The deltas
// since the latest full value form a chain.
type Delta struct {
	// Bytes is in the format of package delta, or nil if the record has no delta.
	Bytes []byte
	// BaseStep is the previous value's Value.Step.
	BaseStep Step
	// Depth counts the deltas of the chain up to this one, inclusive; one with very many instructions counts
	// as several.
	Depth int32
	// ChainBytes is the size of those deltas plus that of the full value.
	ChainBytes int32
}

// HasDelta reports whether PrivateDelta replaces Private.Bytes.
func (record *Record) HasDelta() bool {
	return (record.PrivateDelta.Bytes != nil || record.Compressed.DeltaBytes > 0) && !record.hasWholePrivate()
}

func (record *Record) hasWholePrivate() bool {
	return record.Private.Bytes != nil || record.Compressed.PrivateBytes > 0
}

// IsSpan reports whether the record consists of idle steps.
func (record *Record) IsSpan() bool { return record.IdleStepCount > 0 }

// GetLastStep returns the agent's clock once the record is saved.
func (record *Record) GetLastStep() Step { return record.Step + max(record.IdleStepCount-1, 0) }

// Clone returns a copy that shares no memory with the record.
func (record *Record) Clone() Record {
	cloned := *record
	for _, field := range [...]*[]byte{
		&cloned.Public.Bytes, &cloned.Private.Bytes, &cloned.PrivateDelta.Bytes, &cloned.Output, &cloned.ReusedFrom,
		(*[]byte)(&cloned.Idle.Path), (*[]byte)(&cloned.Attributes), (*[]byte)(&cloned.Send),
		&cloned.Error, &cloned.ID, &cloned.Parent, &cloned.Compressed.Frame,
	} {
		*field = slices.Clone(*field)
	}
	cloned.Usage = slices.Clone(record.Usage)
	return cloned
}

// The bits above the agent index version the encoding: each adds a section, and a decoder refuses unknown ones.
// A record without any is encoded as in record store 1.
const (
	sectionIdle = 1 << (agentIndexBits + iota)
	sectionDigest
	sectionDelta
	sectionReuse
	sectionAttributes
	sectionSend
	sectionBacklog
	sectionZeroCounters
	sectionParent
	sectionRemoved
	sectionLimit

	sectionError  = 1 << 34
	sectionInputs = 1 << 36
	sectionID     = 1 << 38
	knownSections = sectionLimit - 1 | sectionError | sectionInputs | sectionID

	// sectionCompressed is not in knownSections, so code that cannot decompress never takes a value for absent.
	sectionCompressed = 1 << 37

	agentIndexBits = 24
	wakeBits       = 2
)

// OverwriteBytes returns a copy of value, which is nil if that is empty. It reuses buffer unless that wastes memory.
func OverwriteBytes(buffer, value []byte) []byte {
	const allowedWasteBytes = 256
	if len(value) == 0 || cap(buffer) < len(value) || cap(buffer) > len(value)*5/4+allowedWasteBytes {
		buffer = nil
	}
	return append(buffer[:0], value...)
}

// Usage is one named number that the model reported for a call.
type Usage struct {
	Name   string
	Amount float64
}

// ErrMalformedRecord reports bytes that AppendRecord did not produce.
var ErrMalformedRecord = errors.New("malformed record encoding")

// AppendRecord appends the encoding of record, which is part of the on-disk
// format. It is self-delimiting, so a batch of records is their concatenation.
//
//	uvarint   agent | sections, step, x, y, step - public step, step - private step, latency in µs
//	8 bytes   input digest, little endian
//	field     public, private, output (uvarint length, then bytes; length 0 is absent)
//	uvarint   usage count, then for each entry a name field and a little-endian float64
//
// With sectionIdle:
//
//	uvarint   idle step count, step - source step, last step - step, elapsed step count << 2 | wake
//	field     path
//
// With sectionDigest:
//
//	8 bytes   digest of the private value, little endian
//
// With sectionDelta, where the private field is absent:
//
//	uvarint   step - base step, depth, chain bytes
//	field     delta
//
// With sectionReuse:
//
//	field     name of the run that made the call
//
// With sectionAttributes, and then with sectionSend:
//
//	field     Attributes, or SentMessages
//
// With sectionBacklog:
//
//	uvarint   step, sender, index in the sender's messages
//
// With sectionZeroCounters:
//
//	uvarint   CounterSet
//
// sectionRemoved has no content. With sectionParent, then with sectionError, and then with sectionID:
//
//	field     the parent's id, the error, or the agent's id
//
// With sectionInputs:
//
//	8 bytes   digest of the inputs, little endian
//	uvarint   required count, and the backlog's step, index and birth step
//
// With sectionCompressed, where the fields of the values in the frame are absent:
//
//	uvarint   size of the private value, of the delta and of the output in the frame
//	field     frame
func AppendRecord(buffer []byte, record *Record) []byte {
	header := int64(record.Agent)
	if record.Idle.IsDeclared() {
		header |= sectionIdle
	}
	if record.Private.Digest != 0 && record.Private.Step == record.Step {
		header |= sectionDigest
	}
	if record.HasDelta() {
		header |= sectionDelta
	}
	if record.ReusedFrom != nil {
		header |= sectionReuse
	}
	if len(record.Attributes) > 0 {
		header |= sectionAttributes
	}
	if len(record.Send) > 0 {
		header |= sectionSend
	}
	if record.InboxBacklog.Step > 0 {
		header |= sectionBacklog
	}
	if record.ZeroCounters != 0 {
		header |= sectionZeroCounters
	}
	if record.Inputs.RequiredCount > 0 {
		header |= sectionInputs
	}
	if record.IsSkipped() {
		header |= sectionError
	}
	if record.ID != nil {
		header |= sectionID
	}
	if record.IsBirth() {
		header |= sectionParent
	}
	if record.IsRemoved {
		header |= sectionRemoved
	}
	if record.Compressed.Frame != nil {
		header |= sectionCompressed
	}
	buffer = appendNumbers(buffer, header, int64(record.Step), int64(record.Position.X), int64(record.Position.Y),
		int64(record.Step-record.Public.Step), int64(record.Step-record.Private.Step), record.Latency.Microseconds())
	buffer = binary.LittleEndian.AppendUint64(buffer, record.InputDigest)
	buffer = appendField(buffer, record.Public.Bytes)
	buffer = appendField(buffer, record.Private.Bytes)
	buffer = appendField(buffer, record.Output)
	buffer = binary.AppendUvarint(buffer, uint64(len(record.Usage)))
	for _, usage := range record.Usage {
		buffer = appendField(buffer, usage.Name)
		buffer = binary.LittleEndian.AppendUint64(buffer, math.Float64bits(usage.Amount))
	}
	if idle := &record.Idle; idle.IsDeclared() {
		buffer = appendNumbers(buffer, int64(record.IdleStepCount), int64(record.Step-idle.SourceStep),
			int64(idle.LastStep-record.Step), int64(idle.ElapsedStepCount)<<wakeBits|int64(idle.Wake))
		buffer = appendField(buffer, idle.Path)
	}
	if header&sectionDigest != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, record.Private.Digest)
	}
	if delta := &record.PrivateDelta; header&sectionDelta != 0 {
		buffer = appendNumbers(buffer, int64(record.Step-delta.BaseStep), int64(delta.Depth), int64(delta.ChainBytes))
		buffer = appendField(buffer, delta.Bytes)
	}
	if header&sectionReuse != 0 {
		buffer = appendField(buffer, record.ReusedFrom)
	}
	if header&sectionAttributes != 0 {
		buffer = appendField(buffer, record.Attributes)
	}
	if header&sectionSend != 0 {
		buffer = appendField(buffer, record.Send)
	}
	if key := record.InboxBacklog; header&sectionBacklog != 0 {
		buffer = appendNumbers(buffer, int64(key.Step), int64(key.Agent), int64(key.SendIndex))
	}
	if header&sectionZeroCounters != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(record.ZeroCounters))
	}
	if header&sectionParent != 0 {
		buffer = appendField(buffer, record.Parent)
	}
	if header&sectionError != 0 {
		buffer = appendField(buffer, record.Error)
	}
	if header&sectionID != 0 {
		buffer = appendField(buffer, record.ID)
	}
	if backlog := &record.Inputs.Backlog; header&sectionInputs != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, record.Inputs.Digest)
		buffer = appendNumbers(buffer, int64(record.Inputs.RequiredCount), int64(backlog.Step), int64(backlog.Index),
			int64(backlog.BirthStep))
	}
	if values := &record.Compressed; header&sectionCompressed != 0 {
		buffer = appendNumbers(buffer, int64(values.PrivateBytes), int64(values.DeltaBytes), int64(values.OutputBytes))
		buffer = appendField(buffer, values.Frame)
	}
	return buffer
}

func appendNumbers(buffer []byte, numbers ...int64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, uint64(number))
	}
	return buffer
}

func appendField[Bytes string | ~[]byte](buffer []byte, field Bytes) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// DecodeRecord overwrites record with the first record of batch and returns the
// remaining bytes. The record's byte slices alias batch, and the backing array
// of record.Usage is reused.
func DecodeRecord(batch []byte, record *Record) (remaining []byte, err error) {
	return decodeRecord(batch, record, knownSections)
}

// DecodeStoredRecord is DecodeRecord for a record that may have CompressedValues. It does not decompress them.
func DecodeStoredRecord(batch []byte, record *Record) (remaining []byte, err error) {
	return decodeRecord(batch, record, knownSections|sectionCompressed)
}

func decodeRecord(batch []byte, record *Record, allowedSections uint64) (remaining []byte, err error) {
	decoder := recordDecoder{remaining: batch}
	header := decoder.readNumber(allowedSections)
	record.Agent = AgentIndex(header % (1 << agentIndexBits))
	record.Step = Step(decoder.readNumber(MaxStep))
	record.Position.X = int32(decoder.readNumber(MaxCoordinate - 1))
	record.Position.Y = int32(decoder.readNumber(MaxCoordinate - 1))
	record.Public.Step = record.Step - Step(decoder.readNumber(uint64(record.Step)))
	record.Private.Step = record.Step - Step(decoder.readNumber(uint64(record.Step)))
	record.Latency = time.Duration(decoder.readNumber(math.MaxInt64/1000)) * time.Microsecond
	record.InputDigest = decoder.readFixed64()
	record.Public.Bytes = decoder.readField()
	record.Private.Bytes = decoder.readField()
	record.Output = decoder.readField()
	record.Usage = record.Usage[:0]
	for range decoder.readNumber(uint64(len(decoder.remaining) / 8)) {
		name := string(decoder.readField())
		record.Usage = append(record.Usage, Usage{name, math.Float64frombits(decoder.readFixed64())})
	}
	record.IdleStepCount, record.Idle = 0, IdlePeriod{}
	if header&sectionIdle != 0 {
		decoder.readIdleSection(record)
	}
	record.Public.Digest, record.Private.Digest, record.PrivateDelta = 0, 0, Delta{}
	if header&sectionDigest != 0 {
		record.Private.Digest = decoder.readFixed64()
	}
	if header&sectionDelta != 0 {
		decoder.readDeltaSection(record)
	}
	record.ReusedFrom = nil
	if header&sectionReuse != 0 {
		record.ReusedFrom = decoder.readField()
	}
	record.Attributes, record.Send, record.InboxBacklog, record.ZeroCounters = nil, nil, MessageKey{}, 0
	if header&sectionAttributes != 0 {
		record.Attributes = decoder.readField()
	}
	if header&sectionSend != 0 {
		record.Send = decoder.readField()
	}
	if key := &record.InboxBacklog; header&sectionBacklog != 0 {
		key.Step = Step(decoder.readNumber(uint64(record.Step)))
		key.Agent = AgentIndex(decoder.readNumber(math.MaxInt32))
		key.SendIndex = int32(decoder.readNumber(math.MaxInt32))
	}
	if header&sectionZeroCounters != 0 {
		record.ZeroCounters = CounterSet(decoder.readNumber(math.MaxUint64))
	}
	record.Parent, record.IsRemoved, record.Error, record.ID = nil, header&sectionRemoved != 0, nil, nil
	if header&sectionParent != 0 {
		record.Parent = decoder.readField()
	}
	if header&sectionError != 0 {
		record.Error = decoder.readField()
	}
	if header&sectionID != 0 {
		record.ID = decoder.readField()
	}
	if record.Inputs = (InputReceipt{}); header&sectionInputs != 0 {
		decoder.readInputsSection(record)
	}
	record.Compressed = CompressedValues{}
	if header&sectionCompressed != 0 {
		decoder.readCompressedSection(record)
	}
	if decoder.failed || header&^allowedSections != 0 || record.Agent >= MaxAgentCount ||
		record.HasDelta() != (header&sectionDelta != 0) || record.Compressed.DeltaBytes > 0 && !record.HasDelta() {
		return nil, ErrMalformedRecord
	}
	return decoder.remaining, nil
}

// recordDecoder returns zero values after its first failure.
type recordDecoder struct {
	remaining []byte
	failed    bool
}

func (decoder *recordDecoder) readIdleSection(record *Record) {
	idle := &record.Idle
	record.IdleStepCount = Step(decoder.readNumber(uint64(record.Step.GetBlockStart() + SpanBlockSteps - record.Step)))
	idle.SourceStep = record.Step - Step(decoder.readNumber(uint64(min(record.Step, MaxIdleSteps))))
	idle.LastStep = record.Step + Step(decoder.readNumber(uint64(idle.SourceStep+MaxIdleSteps-record.Step)))
	packed := decoder.readNumber(MaxIdleSteps << wakeBits)
	idle.ElapsedStepCount, idle.Wake = Step(packed>>wakeBits), Wake(packed%(1<<wakeBits))
	idle.Path = decoder.readField()
	if record.IsSpan() != idle.Covers(record.GetLastStep()) || record.IsSpan() == (idle.SourceStep == record.Step) ||
		idle.LastStep == idle.SourceStep || idle.Wake > WakeOnMessage || !idle.Path.IsValid(record.Position) {
		*decoder = recordDecoder{failed: true}
	}
}

func (decoder *recordDecoder) readDeltaSection(record *Record) {
	delta := &record.PrivateDelta
	delta.BaseStep = record.Step - Step(decoder.readNumber(uint64(record.Step)))
	delta.Depth = int32(decoder.readNumber(MaxDeltaDepth))
	delta.ChainBytes = int32(decoder.readNumber(math.MaxInt32))
	delta.Bytes = decoder.readField()
	if record.Private.Step != record.Step || delta.BaseStep == record.Step || delta.Depth == 0 {
		*decoder = recordDecoder{failed: true}
	}
}

func (decoder *recordDecoder) readNumber(limit uint64) uint64 {
	if remaining := decoder.remaining; len(remaining) > 1 && uint64(remaining[0]) <= min(limit, 0x7f) {
		decoder.remaining = remaining[1:]
		return uint64(remaining[0]) // Most numbers have one byte.
	}
	number, size := binary.Uvarint(decoder.remaining)
	if size <= 0 || number > limit {
		*decoder = recordDecoder{failed: true}
		return 0
	}
	decoder.remaining = decoder.remaining[size:]
	return number
}

func (decoder *recordDecoder) readBytes(size int) []byte {
	if size > len(decoder.remaining) {
		*decoder = recordDecoder{failed: true}
	}
	if size == 0 || decoder.failed {
		return nil
	}
	field := decoder.remaining[:size:size]
	decoder.remaining = decoder.remaining[size:]
	return field
}

func (decoder *recordDecoder) readField() []byte {
	return decoder.readBytes(int(decoder.readNumber(math.MaxInt32)))
}

func (decoder *recordDecoder) readFixed64() uint64 {
	if field := decoder.readBytes(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}
