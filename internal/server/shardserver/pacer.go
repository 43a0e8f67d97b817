package shardserver

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"outstep/internal/pb"
)

// A log is applied in order, so a run that saves more than its shard can store delays every other run by its whole
// backlog. While a run with a much lower rate is active, the leader therefore paces it: workers send its records in a
// stream of their own, and the leader grants only a window of them at a time. The backlog then waits in the workers,
// where the other runs pass it. Runs with similar rates are not paced, and take turns in each worker.

const (
	// A run is paced for one ratePeriod if in the previous one it has saved at least minPacedBytes, and
	// pacedRateRatio times as much as another run.
	ratePeriod     = time.Second
	minPacedBytes  = 1 << 20
	pacedRateRatio = 4

	// The window grows by windowStepBytes in each round trip, until entries take longer than the lowest latency of
	// the last one or two latencyPeriods by both allowedQueueDelay and half of that latency.
	minWindowBytes, maxWindowBytes = 512 << 10, proposalBudgetBytes
	windowStepBytes                = 64 << 10
	allowedQueueDelay              = 8 * time.Millisecond
	latencyPeriod                  = 30 * time.Second
)

// pacer selects the paced runs of one shard, and sizes their window. It is safe for concurrent use.
type pacer struct {
	mutex sync.Mutex
	// savedBytes has each run's bytes since periodStart.
	savedBytes  map[uint64]int
	periodStart time.Time
	// pacedRunUIDs is ascending, and is replaced rather than modified.
	pacedRunUIDs []uint64

	windowBytes  float64
	decreaseTime time.Time
	// minLatencies has the lowest latency since latencyPeriodStart, and that of the period before.
	minLatencies       [2]time.Duration
	latencyPeriodStart time.Time
}

func newPacer() *pacer {
	return &pacer{
		savedBytes: map[uint64]int{}, windowBytes: minWindowBytes, minLatencies: [2]time.Duration{math.MaxInt64},
	}
}

func (pacer *pacer) recordRequest(now time.Time, batches []*pb.RecordBatch) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	if now.Sub(pacer.periodStart) >= ratePeriod {
		pacer.pacedRunUIDs, pacer.periodStart = selectPacedRuns(pacer.savedBytes), now
		clear(pacer.savedBytes)
		if pacer.pacedRunUIDs == nil {
			pacer.windowBytes = minWindowBytes // The queue then drains once, which shows the lowest latency.
		}
	}
	for _, batch := range batches {
		pacer.savedBytes[batch.GetRunUid()] += len(batch.GetRecords())
	}
}

func selectPacedRuns(savedBytes map[uint64]int) (uids []uint64) {
	if len(savedBytes) < 2 {
		return nil
	}
	threshold := max(minPacedBytes, pacedRateRatio*slices.Min(slices.Collect(maps.Values(savedBytes))))
	for uid, size := range savedBytes {
		if size >= threshold {
			uids = append(uids, uid)
		}
	}
	slices.Sort(uids)
	return uids
}

func (pacer *pacer) getPacedRunUIDs() []uint64 {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return pacer.pacedRunUIDs
}

// recordLatency takes the time from the proposal of any entry until it was applied.
func (pacer *pacer) recordLatency(now time.Time, latency time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	if now.Sub(pacer.latencyPeriodStart) >= latencyPeriod {
		pacer.minLatencies, pacer.latencyPeriodStart = [...]time.Duration{latency, pacer.minLatencies[0]}, now
	}
	pacer.minLatencies[0] = min(pacer.minLatencies[0], latency)
	lowest := slices.Min(pacer.minLatencies[:])
	// An entry that was proposed before the last decrease says nothing about the present window.
	if latency-lowest > max(allowedQueueDelay, lowest/2) && now.Add(-latency).After(pacer.decreaseTime) {
		pacer.windowBytes, pacer.decreaseTime = max(pacer.windowBytes*3/4, minWindowBytes), now
	}
}

// recordWait takes the size of a request that has had to wait for the window.
func (pacer *pacer) recordWait(size int64) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.windowBytes = min(pacer.windowBytes+windowStepBytes*min(float64(size)/pacer.windowBytes, 1), maxWindowBytes)
}

// computeWeight returns the share of the window that size bytes take, out of maxWindowBytes.
func (pacer *pacer) computeWeight(size int64) int64 {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return int64(min(float64(size)/pacer.windowBytes, 1) * maxWindowBytes)
}
