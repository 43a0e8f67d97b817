package replica

import (
	"cmp"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A server cannot know what its disk and link have to spare, but it sees what a copy costs the runs. So it raises the
// rate of checkpoints for as long as its log writes and commits stay about as fast as they were before the copy.

const (
	// transferBytesPerSecond is the lowest limit. It is half of a 1 Gbit/s link, or of a basic cloud disk.
	transferBytesPerSecond = 64 << 20
	// transferBurstBytes exceeds a chunk, and is small enough for an fsync of the log to wait behind.
	transferBurstBytes = 2 << 20

	rateAdjustmentInterval     = 100 * time.Millisecond
	rateIncrease, rateDecrease = 1.25, 0.7
	// A mean latency may exceed its baseline by allowedAddedLatency, or by a quarter.
	allowedAddedLatency = 2 * time.Millisecond
	// Copies have ended once there has been no chunk for transferIdleTimeout.
	transferIdleTimeout = time.Second
	// baselineSampleCount is the memory of a baseline.
	baselineSampleCount = 256
)

type latencyKind int

const (
	logWriteLatency latencyKind = iota
	// commitLatency includes the links to the followers, and their disks.
	commitLatency
	latencyKindCount
)

type latencyTracker struct {
	// baseline is a moving average of baselineCount samples without a copy.
	baseline      time.Duration
	baselineCount int
	// These cover the current interval of a copy.
	total time.Duration
	count int
}

// transferLimiter bounds the rates at which one server sends and receives checkpoints, over all shards.
type transferLimiter struct {
	outgoing, incoming *rate.Limiter
	isFixed            bool

	// mutex guards the fields below.
	mutex                        sync.Mutex
	latencies                    [latencyKindCount]latencyTracker
	lastChunkTime, intervalStart time.Time
	intervalBytes                int
}

// newTransferLimiter returns an adaptive limiter if bytesPerSecond is 0.
func newTransferLimiter(bytesPerSecond float64) *transferLimiter {
	limit := rate.Limit(cmp.Or(bytesPerSecond, transferBytesPerSecond))
	return &transferLimiter{
		outgoing: rate.NewLimiter(limit, transferBurstBytes),
		incoming: rate.NewLimiter(limit, transferBurstBytes),
		isFixed:  bytesPerSecond > 0,
	}
}

func (l *transferLimiter) recordLatency(kind latencyKind, startTime time.Time) {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tracker, latency := &l.latencies[kind], now.Sub(startTime)
	if now.Sub(l.lastChunkTime) < transferIdleTimeout {
		tracker.total, tracker.count = tracker.total+latency, tracker.count+1
		return
	}
	tracker.baselineCount = min(tracker.baselineCount+1, baselineSampleCount)
	tracker.baseline += (latency - tracker.baseline) / time.Duration(tracker.baselineCount)
}

// recordChunk takes each chunk that is sent or received.
func (l *transferLimiter) recordChunk(size int) {
	if l.isFixed {
		return
	}
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastChunkTime, l.intervalBytes = now, l.intervalBytes+size
	elapsed := now.Sub(l.intervalStart)
	if elapsed < rateAdjustmentInterval {
		return
	}
	// A limit far above the achieved rate would take long to become effective again.
	limit := min(l.outgoing.Limit()*rateIncrease, rate.Limit(2*float64(l.intervalBytes)/elapsed.Seconds()))
	for kind := range l.latencies {
		tracker := &l.latencies[kind]
		allowed := tracker.baseline + max(allowedAddedLatency, tracker.baseline/4)
		if tracker.total > allowed*time.Duration(tracker.count) {
			limit = min(limit, l.outgoing.Limit()*rateDecrease)
		}
		tracker.total, tracker.count = 0, 0
	}
	l.outgoing.SetLimit(max(limit, transferBytesPerSecond))
	l.incoming.SetLimit(l.outgoing.Limit())
	l.intervalStart, l.intervalBytes = now, 0
}
