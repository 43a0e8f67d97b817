package store

import (
	"cmp"
	"errors"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// readAheadSegments is the number of segments that one scan reads in parallel.
	readAheadSegments = 6
	// readAheadBudgetBytes bounds the segments that the scans of one server hold beyond one each.
	readAheadBudgetBytes  = 64 << 20
	initialSegmentRecords = 4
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
// Each batch carries the generation of the last rewind, which identifies the history.
func (store *Store) ScanRecords(uid world.RunUID, first, last world.Step, send func(*pb.RecordBatch) error) error {
	return store.useRun(uid, func(run *run) error {
		err := store.callLocked(func() error {
			return cmp.Or(run.validateSteps(first, last), run.checkSaved(world.AgentStep{Agent: AllAgents, Step: last}))
		})
		if err != nil {
			return err
		}
		scan := &scan{store: store, run: run, firstStep: first, lastResolvedStep: last, lastStep: last}
		return scan.sendBatches(send)
	})
}

// ScanStoredRecords is ScanRecords without resolution, and omits the steps that are not saved when it begins.
// Its first batch is empty, so that a scan without records also identifies its history.
func (store *Store) ScanStoredRecords(
	uid world.RunUID, first, last world.Step, send func(*pb.RecordBatch) error,
) error {
	return store.useRunWithClocks(uid, func(run *run) error {
		if err := run.validateSteps(first, last); err != nil {
			return err
		}
		scan := &scan{store: store, run: run, firstStep: first, lastResolvedStep: -1, lastStep: last}
		store.mutex.Lock()
		scan.excludeUnsavedSteps()
		store.mutex.Unlock()
		if err := send(run.buildBatch(nil)); err != nil {
			return err
		}
		return scan.sendBatches(send)
	})
}

func (layout layout) validateSteps(first, last world.Step) error {
	if first < layout.firstStep || first > last || last > layout.lastStep {
		return newArgumentError("steps %d to %d are not a range within %d to %d",
			first, last, layout.firstStep, layout.lastStep)
	}
	return nil
}

// excludeUnsavedSteps requires Store.mutex, and clocks that are loaded or all equal.
func (scan *scan) excludeUnsavedSteps() {
	published := &scan.run.published
	scan.clocks = slices.Clone(published.clocks)
	scan.lastStep = min(scan.lastStep, world.Step(published.progress.GetMaxStep()))
}

func (scan *scan) sendBatches(send func(*pb.RecordBatch) error) error {
	return scan.sendChunks(func(chunk []byte) error { return send(scan.run.buildBatch(chunk)) })
}

func (run *run) buildBatch(records []byte) *pb.RecordBatch {
	return &pb.RecordBatch{RunUid: uint64(run.uid), Records: records, Generation: run.rewindGeneration}
}

// pendingSegment is being read, or waits to be sent.
type pendingSegment struct {
	result chan *segment
	// reservedBytes is its share of Resources.readAhead.
	reservedBytes int64
}

// sendChunks sizes each segment from the last one read, to yield about chunkBytes. It never waits for
// the read-ahead budget, so stalled consumers cost the others only their parallelism.
func (scan *scan) sendChunks(send func([]byte) error) error {
	var pending []pendingSegment
	budget := scan.store.config.Resources.readAhead
	takeSegment := func() *segment {
		first := pending[0]
		pending = pending[1:]
		defer budget.Release(first.reservedBytes)
		return <-first.result
	}
	defer func() {
		for len(pending) > 0 { // The run must stay pinned while it is read.
			takeSegment()
		}
	}()
	agentCount := int64(scan.run.getLocalAgentCount())
	next, end := int64(scan.firstStep)*agentCount, int64(scan.lastStep+1)*agentCount
	for recordCount := int64(initialSegmentRecords); next < end || len(pending) > 0; {
		for ; next < end && len(pending) < readAheadSegments; next += recordCount {
			added := pendingSegment{result: make(chan *segment, 1)}
			if len(pending) > 0 {
				if added.reservedBytes = getMaxSegmentBytes(recordCount); !budget.TryAcquire(added.reservedBytes) {
					break
				}
			}
			pending = append(pending, added)
			start, limit := next, min(next+recordCount, end)
			go func() { added.result <- scan.readSegment(start, limit) }()
		}
		segment := takeSegment()
		size, err := scan.sendSegment(segment, send)
		if err != nil {
			return err
		}
		recordCount = min(1+(segment.end-segment.start)*chunkBytes/int64(size+1), maxSegmentRecords)
	}
	return nil
}

func getMaxSegmentBytes(recordCount int64) int64 {
	if recordCount == 1 {
		return world.MaxRecordValueBytes
	}
	return maxSegmentBytes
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
