package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// resolution completes the records of a segment that depend on other keys.
type resolution struct {
	*segment
	// records is in the order of the scan.
	records []partialRecord
	// lookups is filled for one pass at a time. Its indexes refer to records.
	lookups []lookup
	// heldBytes is the size of the values in records.
	heldBytes int
}

// partialRecord owns its bytes, and belongs at segment.chunk[offset].
type partialRecord struct {
	world.Record
	offset int
	// deltas, newest first, must be applied to Private.Bytes.
	deltas [][]byte
	// isPrivateTooLarge says that a summary would drop the private value, if Private.Bytes is still nil.
	isPrivateTooLarge bool
}

var resolutionPool = sync.Pool{New: func() any { return new(resolution) }}

func newResolution(segment *segment) *resolution {
	resolution := resolutionPool.Get().(*resolution)
	resolution.segment = segment
	return resolution
}

func (resolution *resolution) releaseBuffers() {
	clear(resolution.records)
	resolution.records, resolution.lookups = resolution.records[:0], resolution.lookups[:0]
	resolution.segment, resolution.heldBytes = nil, 0
	resolutionPool.Put(resolution)
}

func (resolution *resolution) copyBytes(value []byte) []byte {
	resolution.heldBytes += len(value)
	return bytes.Clone(value)
}

// checkHeldBytes allows for the chains of deltas, which may be a few times as large as their values.
func (resolution *resolution) checkHeldBytes() error {
	return resolution.checkSize(len(resolution.chunk) + resolution.heldBytes/3)
}

// addIdleStep adds a step that a span with an earlier key covers.
func (resolution *resolution) addIdleStep(key world.AgentStep) {
	lookup := newLookup(len(resolution.records), key)
	lookup.key.Step = max(key.Step-1, key.Step.GetBlockStart())
	resolution.lookups = append(resolution.lookups, lookup)
	added := partialRecord{Record: world.Record{AgentStep: key}, offset: len(resolution.chunk)}
	resolution.records = append(resolution.records, added)
}

// addRecord adds a record whose Private.Bytes is nil or immutable.
func (resolution *resolution) addRecord(record *world.Record) error {
	resolution.records = append(resolution.records, partialRecord{Record: *record, offset: len(resolution.chunk)})
	added := &resolution.records[len(resolution.records)-1]
	added.Public.Bytes, added.Output = resolution.copyBytes(record.Public.Bytes), resolution.copyBytes(record.Output)
	added.Idle.Path, added.Usage = resolution.copyBytes(record.Idle.Path), slices.Clone(record.Usage)
	added.Attributes, added.Send = resolution.copyBytes(record.Attributes), resolution.copyBytes(record.Send)
	added.ID, added.Parent = resolution.copyBytes(record.ID), resolution.copyBytes(record.Parent)
	added.ReusedFrom, added.PrivateDelta = resolution.copyBytes(record.ReusedFrom), world.Delta{}
	added.Error = resolution.copyBytes(record.Error)
	return resolution.checkHeldBytes()
}

func (resolution *resolution) completeChunk(reader *recordReader) error {
	if len(resolution.records) == 0 {
		return nil
	}
	for _, read := range [...]func(*recordReader) error{
		resolution.readSpans, resolution.readSources, resolution.readPrivateChains,
	} {
		if err := read(reader); err != nil {
			return err
		}
		resolution.lookups = resolution.lookups[:0]
	}
	return resolution.mergeRecords()
}

func (resolution *resolution) addLookup(index int, step world.Step) {
	key := world.AgentStep{Agent: resolution.records[index].Agent, Step: step}
	resolution.lookups = append(resolution.lookups, newLookup(index, key))
}

func (resolution *resolution) readSpans(reader *recordReader) error {
	return reader.visitRecords(resolution.lookups, func(index int, span *world.Record) (world.Step, error) {
		record := &resolution.records[index].Record
		resolution.shapeRecord(span, record.Step)
		*record = *span
		record.Idle.Path, record.ID, record.Usage = resolution.copyBytes(span.Idle.Path), resolution.copyBytes(span.ID),
			nil
		return noStep, nil
	})
}

// readSources reads the public value, the attributes, both backlogs and the remaining path of each idle step.
func (resolution *resolution) readSources(reader *recordReader) error {
	for index := range resolution.records {
		if record := &resolution.records[index].Record; resolution.needsSource(record) {
			resolution.addLookup(index, record.Idle.SourceStep)
		}
	}
	return reader.visitSources(resolution.lookups, func(index int, source *world.Record) error {
		record := &resolution.records[index].Record
		record.Attributes, record.InboxBacklog = resolution.copyBytes(source.Attributes), source.InboxBacklog
		record.Inputs = source.Inputs
		if !resolution.OmitPublic {
			record.Public.Bytes = resolution.copyBytes(source.Public.Bytes)
		}
		if resolution.AsStored {
			_, path := source.Idle.Path.Follow(source.Position, record.Step-source.Step)
			if !path.IsValid(record.Position) {
				return newUnresolvableError(record, "the position is not on the path of its idle period")
			}
			record.Idle.Path = resolution.copyBytes(path)
		}
		if resolution.needsPrivate(record) && record.Private.Step == source.Step { // This saves a second lookup.
			record.Private.Bytes = resolution.copyBytes(source.Private.Bytes)
			resolution.records[index].isPrivateTooLarge = resolution.isSummary && source.Private.Step == source.Step
		}
		return resolution.checkHeldBytes()
	})
}

func (resolution *resolution) readPrivateChains(reader *recordReader) error {
	cache, history := &resolution.store.config.Resources.privateValues, resolution.getHistoryID()
	for index := range resolution.records {
		if record := &resolution.records[index]; resolution.needsPrivate(&record.Record) && !record.isPrivateTooLarge {
			record.Private.Bytes = cache.getValue(history, record.getPrivateKey())
			if record.Private.Bytes == nil {
				resolution.addLookup(index, record.Private.Step)
			}
		}
	}
	stopPrefetch := func() {}
	defer func() { stopPrefetch() }()
	return reader.visitPrivateChains(resolution.lookups, func(index int, source *world.Record) (bool, error) {
		record := &resolution.records[index]
		switch {
		case !source.HasDelta():
			record.Private.Bytes = resolution.copyBytes(source.Private.Bytes)
			if record.deltas == nil {
				// After a rewind the value may be of the next history, but every read of this one then fails.
				cache.putValue(history, record.getPrivateKey(), record.Private.Bytes)
			}
		case resolution.isSummary:
			return false, nil
		default:
			if resolution.isPointRead && record.deltas == nil && source.PrivateDelta.Depth >= minPrefetchDepth {
				stopPrefetch = resolution.store.startPrefetch(resolution.run, source.AgentStep)
			}
			record.deltas = append(record.deltas, resolution.copyBytes(source.PrivateDelta.Bytes))
		}
		return true, resolution.checkHeldBytes()
	})
}

func (record *partialRecord) getPrivateKey() world.AgentStep {
	return world.AgentStep{Agent: record.Agent, Step: record.Private.Step}
}

// mergeRecords inserts the completed records into the chunk.
func (resolution *resolution) mergeRecords() (err error) {
	const recordOverheadBytes = 64
	chunk, offset := resolution.chunk, 0
	merged := make([]byte, 0, len(chunk)+resolution.heldBytes+recordOverheadBytes*len(resolution.records))
	var value []byte
	for index := range resolution.records {
		record := &resolution.records[index]
		if record.deltas != nil {
			slices.Reverse(record.deltas)
			value, err = delta.Apply(value[:0], record.Private.Bytes, record.deltas...)
			if err != nil {
				return newUnresolvableError(&record.Record, err)
			}
			record.Private.Bytes = value
		}
		merged = resolution.appendRecord(append(merged, chunk[offset:record.offset]...), &record.Record)
		offset = record.offset
		if err := resolution.checkSize(len(merged) + len(chunk) - offset); err != nil {
			return err
		}
	}
	resolution.chunk = append(merged, chunk[offset:]...)
	return nil
}

func newUnresolvableError(record *world.Record, cause any) error {
	return fmt.Errorf("%w: step %d of agent %d: %v", ErrUnresolvable, record.Step, record.Agent, cause)
}
