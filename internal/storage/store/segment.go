package store

import (
	"errors"

	"outstep/internal/world"
)

// maxSegmentBytes bounds a segment of more than one ordinal.
const maxSegmentBytes = world.MaxBatchBytes

// A resumed stream reads whole records to send their summaries. One in readAmplification of those bytes counts toward
// a segment's size, so that the stream is never silent for long.
const readAmplification = 32

var errSegmentTooLarge = errors.New("segment exceeds maxSegmentBytes")

// segment holds the records of a scan with ordinals in [start, end).
type segment struct {
	*scan
	start, end int64
	chunk      []byte
	// stepCount is the number of steps that the records cover.
	stepCount int64
	// readBytes is the size of the stored records. Only a resumed stream counts it.
	readBytes int
	// err ends the segment, but does not imply a disk failure.
	err error
}

// readSegment requires that the ordinals are published, or excluded by scan.clocks.
func (scan *scan) readSegment(start, end int64, expectedBytes int) *segment {
	segment := &segment{scan: scan, start: start, end: end, chunk: make([]byte, 0, expectedBytes*9/8)}
	segment.err = scan.store.useReader(scan.run, scan.getKey(end), scan.canUseSummaries(), segment.fillChunk)
	if segment.err != nil {
		segment.chunk = nil
	}
	return segment
}

func (segment *segment) fillChunk(reader *recordReader) error {
	resolution := newResolution(segment)
	defer resolution.releaseBuffers()
	// A selected agent's keys are far apart, so it pays not to seek those that a span is known to cover.
	var coveredSteps []world.Step
	if segment.agents != nil && segment.end-segment.start > segment.agentCount {
		coveredSteps = make([]world.Step, segment.agentCount)
	}
	for ordinal := segment.start; ordinal < segment.end; ordinal++ {
		key := segment.getKey(ordinal)
		first, last := segment.getStepRange(key.Agent)
		// At such a step the scan has only the records that are stored under it, and no part of an earlier span.
		isSparse := segment.AsStored && key.Step > max(first, segment.FirstStep+1)
		if key.Step < first || key.Step > last || !segment.hasAgentAt(key) ||
			isSparse && coveredSteps != nil && key.Step <= coveredSteps[ordinal%segment.agentCount] {
			continue
		}
		encoded, err := reader.findEncoded(key)
		switch {
		case err != nil:
			return err
		case encoded != nil:
			if len(segment.knownClocks) > 0 {
				segment.readBytes += len(encoded)
			}
			length := reader.records.getSpanLength(key)
			if coveredSteps != nil {
				coveredSteps[ordinal%segment.agentCount] = key.Step + length - 1
			}
			if isSparse && length > 0 && key.Step+length-1 <= last { // Most spans need not even be decoded.
				segment.chunk, segment.stepCount = append(segment.chunk, encoded...), segment.stepCount+int64(length)
				err = segment.checkSize(len(segment.chunk))
			} else {
				err = segment.addRecord(reader, encoded, resolution)
			}
			if err != nil {
				return err
			}
		case !isSparse:
			resolution.addIdleStep(key)
		case len(segment.knownClocks) > 0: // A jump to the next key could pass the first step of another agent.
		case segment.agents != nil: // Counting all keys of the step would cost more than finding the span.
			lookups := []lookup{newLookup(0, key)}
			err := reader.visitRecords(lookups, func(_ int, span *world.Record) (world.Step, error) {
				if coveredSteps != nil {
					coveredSteps[ordinal%segment.agentCount] = span.GetLastStep()
				}
				return noStep, nil
			})
			if err != nil {
				return err
			}
		case reader.records.iterator.Valid():
			ordinal = segment.getOrdinal(reader.records.current) - 1
		default:
			ordinal = segment.end
		}
	}
	return resolution.completeChunk(reader)
}

// addRecord decodes encoded into reader.record, and adds it to the chunk or to resolution.
func (segment *segment) addRecord(reader *recordReader, encoded []byte, resolution *resolution) error {
	record := &reader.record
	if _, err := world.DecodeStoredRecord(encoded, record); err != nil {
		return err
	}
	isCompressed := record.Compressed.Frame != nil
	if isCompressed && segment.KeepsFrames && !segment.isResolved(record.Step) {
		segment.chunk, segment.stepCount = append(segment.chunk, encoded...), segment.stepCount+1
		return segment.checkSize(len(segment.chunk))
	}
	if !segment.needsFrame(&record.Compressed) {
		record.Compressed = world.CompressedValues{}
	} else if err := reader.decompressRecord(); err != nil {
		return err
	}
	isModified := segment.shapeRecord(record, record.Step) || isCompressed
	if !segment.isComplete(record) {
		source := world.AgentStep{Agent: record.Agent, Step: record.Private.Step}
		if !segment.OmitPrivate {
			record.Private.Bytes = segment.store.config.Resources.privateValues.getValue(segment.getHistoryID(), source)
		}
		isModified = true
		if !segment.isComplete(record) {
			return resolution.addRecord(record)
		}
	}
	if isModified {
		segment.chunk = segment.appendRecord(segment.chunk, record)
	} else {
		segment.chunk = append(segment.chunk, encoded...)
	}
	return segment.checkSize(len(segment.chunk))
}

// needsFrame reports whether the scan returns any of values.
func (scan *scan) needsFrame(values *world.CompressedValues) bool {
	return !scan.isSummary && (!scan.OmitPrivate && values.HasPrivate() || !scan.OmitOutput && values.OutputBytes > 0)
}

// shapeRecord reduces record to what the scan returns of it at step, and reports whether that may change it.
func (segment *segment) shapeRecord(record *world.Record, step world.Step) (isModified bool) {
	if record.IsSpan() {
		last := min(record.GetLastStep(), segment.LastStep)
		if segment.isResolved(step) {
			last = step
		}
		isModified = record.IdleStepCount != last-step+1
		if isModified {
			record.ClipSpan(step, last)
		}
		segment.stepCount += int64(record.IdleStepCount)
		return isModified
	}
	segment.stepCount++
	if segment.OmitPublic {
		record.Public.Bytes = nil
	}
	if segment.OmitPrivate {
		record.Private, record.PrivateDelta = world.Value{Step: record.Private.Step}, world.Delta{}
	}
	if segment.OmitOutput {
		record.Output, record.Send = nil, nil
	}
	if segment.OmitCosts {
		record.InputDigest, record.Latency, record.Usage = 0, 0, record.Usage[:0]
	}
	return segment.isSummary || segment.OmitPublic || segment.OmitPrivate || segment.OmitOutput || segment.OmitCosts
}

// isComplete reports whether the scan needs no other record to return this one.
func (segment *segment) isComplete(record *world.Record) bool {
	return !segment.needsSource(record) && !segment.needsPrivate(record)
}

func (segment *segment) needsSource(record *world.Record) bool {
	return segment.isResolved(record.Step) && record.IsSpan()
}

func (segment *segment) needsPrivate(record *world.Record) bool {
	isTooLarge := segment.isSummary && record.Private.Step == record.Step
	return segment.isResolved(record.Step) && record.Private.Bytes == nil && !segment.OmitPrivate && !isTooLarge
}

func (scan *scan) getHistoryID() historyID {
	return historyID{storeID: scan.store.id, uid: scan.run.uid, rewindGeneration: scan.run.rewindGeneration}
}

func (segment *segment) appendRecord(buffer []byte, record *world.Record) []byte {
	if segment.isSummary {
		return appendSummary(buffer, record, segment.FirstStep)
	}
	return world.AppendRecord(buffer, record)
}

func (segment *segment) checkSize(size int) error {
	if max(size, segment.readBytes/readAmplification) > maxSegmentBytes && segment.end-segment.start > 1 {
		return errSegmentTooLarge
	}
	return nil
}
