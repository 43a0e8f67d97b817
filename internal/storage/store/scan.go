package store

import (
	"errors"
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// readAheadSegments is the number of segments that one scan reads in parallel.
	readAheadSegments     = 6
	initialSegmentRecords = 64
	maxSegmentRecords     = 8192
)

// scan reads the records of one run. Every agent has a record at every step up to its
// clock, so a record's ordinal, its rank by step and then agent, is known without reading.
// That lets a scan be split into independent segments, and exposes a missing record.
type scan struct {
	store *Store
	run   *run
	// Steps firstStep to lastStep are read, and those up to lastResolvedStep are resolved.
	firstStep, lastResolvedStep, lastStep world.Step
	// isSummary selects summaries instead of whole records.
	isSummary bool
	// clocks, if not nil, excludes each agent's later steps.
	clocks []world.Step
}

// ScanRecords passes the resolved records of steps first to last, inclusive, to
// send, ordered by step, then agent. Every clock must be at least last.
func (store *Store) ScanRecords(uid world.RunUID, first, last world.Step, send func(*pb.RecordBatch) error) error {
	run, err := store.inspectRun(uid, func(run *run) error {
		if first < run.firstStep || first > last {
			return fmt.Errorf("%w: first_step %d is outside %d to %d", ErrInvalidArgument, first, run.firstStep, last)
		}
		return run.checkSaved(world.AgentStep{Agent: AllAgents, Step: last})
	})
	if err != nil {
		return err
	}
	scan := &scan{store: store, run: run, firstStep: first, lastResolvedStep: last, lastStep: last}
	return scan.sendChunks(func(chunk []byte) error { return send(&pb.RecordBatch{RunUid: uint64(uid), Records: chunk}) })
}

// sendChunks sizes each segment from the last one read, to yield about chunkBytes.
func (scan *scan) sendChunks(send func([]byte) error) error {
	agentCount := int64(scan.run.getLocalAgentCount())
	next, end := int64(scan.firstStep)*agentCount, int64(scan.lastStep+1)*agentCount
	recordCount := int64(initialSegmentRecords)
	for pending := []chan *segment(nil); next < end || len(pending) > 0; pending = pending[1:] {
		for ; next < end && len(pending) < readAheadSegments; next += recordCount {
			result := make(chan *segment, 1)
			pending = append(pending, result)
			go func(start, end int64) { result <- scan.readSegment(start, end) }(next, min(next+recordCount, end))
		}
		segment := <-pending[0]
		size, err := scan.sendSegment(segment, send)
		if err != nil {
			return err
		}
		recordCount = min(1+(segment.end-segment.start)*chunkBytes/int64(size+1), maxSegmentRecords)
	}
	return nil
}

// sendSegment returns the number of bytes sent. It bisects a segment that was too large.
func (scan *scan) sendSegment(segment *segment, send func([]byte) error) (int, error) {
	if errors.Is(segment.err, errSegmentTooLarge) {
		middle := (segment.start + segment.end) / 2
		firstSize, err := scan.sendSegment(scan.readSegment(segment.start, middle), send)
		if err != nil {
			return 0, err
		}
		secondSize, err := scan.sendSegment(scan.readSegment(middle, segment.end), send)
		return firstSize + secondSize, err
	}
	if segment.err != nil || len(segment.chunk) == 0 {
		return 0, segment.err
	}
	return len(segment.chunk), send(segment.chunk)
}
