package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// maxSegmentBytes bounds a segment of more than one record, to within one record.
const maxSegmentBytes = world.MaxBatchBytes

var errSegmentTooLarge = errors.New("segment exceeds maxSegmentBytes")

// segment holds the records of a scan with ordinals in [start, end).
type segment struct {
	*scan
	start, end int64
	chunk      []byte
	// unresolved lists the records in chunk that still lack their private value, in order.
	unresolved []*privateReference
	// err ends the segment, but does not imply a disk failure.
	err error
}

// privateReference says that the record in chunk[start:end] takes its private value from source.
type privateReference struct {
	start, end int
	source     world.AgentStep
	value      []byte
}

// readSegment is the only function that reads records. The ordinals must be published.
func (scan *scan) readSegment(start, end int64) *segment {
	segment := &segment{scan: scan, start: start, end: end}
	uid, limit := scan.run.uid, scan.run.getAgentStep(end)
	err := scan.store.readRun(scan.run, func(database *pebble.DB) error {
		return useCursor(database, prefixRecord, uid, limit, func(records *cursor) error {
			if !scan.isSummary {
				return segment.fillChunk(records)
			}
			return useCursor(database, prefixSummary, uid, limit, func(summaries *cursor) error {
				return segment.fillChunk(summaries, records)
			})
		})
	})
	if segment.err = cmp.Or(err, segment.err); segment.err != nil {
		segment.chunk, segment.unresolved = nil, nil
	}
	return segment
}

func (segment *segment) fillChunk(cursors ...*cursor) error {
	if err := segment.readRecords(cursors); err != nil || segment.err != nil || len(segment.unresolved) == 0 {
		return err
	}
	return segment.resolveRecords(cursors)
}

// decodeStored decodes step from the first cursor that has it. The results are valid until that cursor moves.
func (segment *segment) decodeStored(cursors []*cursor, step world.AgentStep, record *world.Record) ([]byte, error) {
	for _, cursor := range cursors {
		if cursor.findStep(step) {
			encoded, err := cursor.iterator.ValueAndErr()
			if err == nil {
				_, err = world.DecodeRecord(encoded, record)
			}
			return encoded, err
		}
	}
	return nil, fmt.Errorf("step %d of agent %d in run %s is missing or unreadable",
		step.Step, step.Agent, segment.run.uid)
}

// decodeSource decodes the record that holds the private value as of step. That is
// the record at step, unless its writer referred to a step that changed nothing.
func (segment *segment) decodeSource(cursors []*cursor, step world.AgentStep, record *world.Record) error {
	for ; ; step.Step = record.Private.Step {
		if _, err := segment.decodeStored(cursors, step, record); err != nil || record.Private.Step >= step.Step {
			return err
		}
	}
}

func (scan *scan) getHistoryID() historyID {
	return historyID{storeID: scan.store.id, uid: scan.run.uid, rewindGeneration: scan.run.rewindGeneration}
}

func (segment *segment) appendRecord(buffer []byte, record *world.Record) []byte {
	if segment.isSummary {
		return appendSummary(buffer, record, segment.firstStep)
	}
	return world.AppendRecord(buffer, record)
}

func (segment *segment) checkSize(size int) {
	if size > maxSegmentBytes && segment.end-segment.start > 1 {
		segment.err = errSegmentTooLarge
	}
}

func (segment *segment) readRecords(cursors []*cursor) error {
	run, privateValues := segment.run, &segment.store.config.Resources.privateValues
	if segment.end-segment.start > 1 {
		segment.chunk = make([]byte, 0, chunkBytes*9/8)
	}
	var record world.Record
	for ordinal := segment.start; ordinal < segment.end && segment.err == nil; ordinal++ {
		step := run.getAgentStep(ordinal)
		if segment.clocks != nil && step.Step > segment.clocks[run.getLocalIndex(step.Agent)] {
			continue
		}
		encoded, err := segment.decodeStored(cursors, step, &record)
		if err != nil {
			return err
		}
		source := world.AgentStep{Agent: step.Agent, Step: record.Private.Step}
		needsPrivate := source != step && step.Step <= segment.lastResolvedStep
		if needsPrivate {
			record.Private.Bytes = privateValues.getValue(segment.getHistoryID(), source)
		}
		start := len(segment.chunk)
		if needsPrivate || segment.isSummary {
			segment.chunk = segment.appendRecord(segment.chunk, &record)
		} else {
			segment.chunk = append(segment.chunk, encoded...)
		}
		if needsPrivate && record.Private.Bytes == nil {
			reference := &privateReference{start: start, end: len(segment.chunk), source: source}
			segment.unresolved = append(segment.unresolved, reference)
		}
		segment.checkSize(len(segment.chunk))
	}
	return nil
}

// resolveRecords reads the sources in key order, so that each block is loaded once.
func (segment *segment) resolveRecords(cursors []*cursor) error {
	var record world.Record
	size := len(segment.chunk)
	for _, reference := range slices.SortedFunc(slices.Values(segment.unresolved), func(a, b *privateReference) int {
		return a.source.Compare(b.source)
	}) {
		if err := segment.decodeSource(cursors, reference.source, &record); err != nil {
			return err
		}
		reference.value = bytes.Clone(record.Private.Bytes)
		size += len(reference.value) + 2 // The length prefix grows too.
		if segment.checkSize(size); segment.err != nil {
			return nil
		}
		// After a rewind the value may be of the next history, but every read of this one then fails.
		segment.store.config.Resources.privateValues.putValue(segment.getHistoryID(), reference.source, reference.value)
	}

	resolved, offset := make([]byte, 0, size), 0
	for _, reference := range segment.unresolved {
		if _, err := world.DecodeRecord(segment.chunk[reference.start:], &record); err != nil {
			return err
		}
		record.Private.Bytes = reference.value
		resolved = segment.appendRecord(append(resolved, segment.chunk[offset:reference.start]...), &record)
		offset = reference.end
	}
	segment.chunk, segment.unresolved = append(resolved, segment.chunk[offset:]...), nil
	return nil
}
