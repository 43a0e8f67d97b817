package store

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

const (
	// readAheadSegments is the number of segments that one scan reads in parallel.
	readAheadSegments = 6
	// readAheadBudgetBytes bounds the segments that the scans of one server hold beyond one each.
	readAheadBudgetBytes = 64 << 20
	// The length of a segment is its number of ordinals.
	initialSegmentLength = 4
	maxSegmentLength     = 8192
	// maxSeekingSegmentLength keeps a scan of few agents parallel: each of its ordinals may load a block.
	maxSeekingSegmentLength = 128
)

// pendingSegment is being read, or waits to be sent.
type pendingSegment struct {
	result chan *segment
	// reservedBytes is its share of Resources.readAhead.
	reservedBytes int64
}

// chunkSender reads the segments of a scan in parallel, and sends them in order.
type chunkSender struct {
	*scan
	send          func([]byte) error
	sentStepCount int64
	// uncountedStep is the lowest step that verifyCounts has not checked.
	uncountedStep world.Step
}

func (scan *scan) sendChunks(send func([]byte) error) error {
	sender := &chunkSender{scan: scan, send: send}
	first, end := int64(scan.FirstStep)*scan.agentCount, int64(scan.LastStep+1)*scan.agentCount
	start, maxLength := max(first, scan.getOrdinal(scan.ResumeAt)), int64(maxSegmentLength)
	if scan.agents != nil {
		maxLength = min(maxLength, maxSeekingSegmentLength*scan.agentCount)
	}
	if err := sender.sendRange(start, end, maxLength); err != nil || !scan.AsStored || start > first {
		return err
	}
	// A segment cannot tell a missing key from a step that an earlier segment's span covers.
	return scan.store.readRun(scan.run, noSteps, func(*pebble.DB) error {
		if count := scan.countSteps() - sender.sentStepCount; count != 0 {
			keys := makeStepRange(prefixRecord, scan.run.uid, scan.FirstStep.GetBlockStart(), scan.LastStep)
			return cmp.Or(scan.store.verifyKeyCounts(keys), newContentError(keys.Start,
				"%d of steps %d to %d in run %s are missing", count, scan.FirstStep, scan.LastStep, scan.run.uid))
		}
		return nil
	})
}

// sendRange sizes each segment from the last one read, to yield about chunkBytes. It never waits for
// the read-ahead budget, so stalled consumers cost the others only their parallelism.
func (sender *chunkSender) sendRange(next, end, maxLength int64) error {
	var pending []pendingSegment
	budget := sender.store.config.Resources.readAhead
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
	length, expectedBytes := min(initialSegmentLength, maxLength), 0
	for next < end || len(pending) > 0 {
		for ; next < end && len(pending) < readAheadSegments; next += length {
			added := pendingSegment{result: make(chan *segment, 1)}
			if len(pending) > 0 {
				added.reservedBytes = getMaxSegmentBytes(length)
				if !budget.TryAcquire(added.reservedBytes) {
					break
				}
			}
			pending = append(pending, added)
			start, limit, capacity := next, min(next+length, end), expectedBytes
			go func() { added.result <- sender.readSegment(start, limit, capacity) }()
		}
		segment := takeSegment()
		if err := sender.sendSegment(segment); err != nil {
			return err
		}
		size := int64(max(len(segment.chunk), segment.readBytes/readAmplification))
		sentLength := segment.end - segment.start
		if segment.err != nil {
			size = 2 * maxSegmentBytes
		}
		length = min(1+sentLength*chunkBytes/(size+1), maxLength)
		expectedBytes = int(min(size*length/sentLength, chunkBytes))
	}
	return nil
}

func getMaxSegmentBytes(length int64) int64 {
	if length == 1 {
		return world.MaxRecordValueBytes + world.MaxPathBytes
	}
	return maxSegmentBytes
}

// sendSegment reads a segment that was too large again, in shorter ones.
func (sender *chunkSender) sendSegment(segment *segment) error {
	if errors.Is(segment.err, errSegmentTooLarge) {
		return sender.sendRange(segment.start, segment.end, (segment.end-segment.start)/2)
	}
	if err := cmp.Or(segment.err, sender.verifyCounts(segment)); err != nil || len(segment.chunk) == 0 {
		return err
	}
	sender.sentStepCount += segment.stepCount
	return sender.send(segment.chunk)
}

// verifyCounts checks that no key of a segment is missing, if the scan skips the steps that it finds no key for. The
// consumer would otherwise resume on another replica after the gap. A consumer of summaries resumes from its clocks.
func (sender *chunkSender) verifyCounts(segment *segment) error {
	first := max(sender.uncountedStep, sender.getKey(segment.start).Step)
	last := sender.getKey(segment.end - 1).Step
	if !sender.AsStored || sender.isSummary || sender.agents != nil || first > last {
		return nil
	}
	sender.uncountedStep = last + 1
	return sender.store.readRun(sender.run, noSteps, func(*pebble.DB) error {
		return sender.store.verifyKeyCounts(makeStepRange(prefixRecord, sender.run.uid, first, last))
	})
}
