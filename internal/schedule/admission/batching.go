package admission

import (
	"math"
	"time"

	"outstep/internal/schedule/numeric"
)

const (
	// A batch may be typicalSlowdown times as slow as a small one if typicalEvictedShare of the calls are evicted.
	typicalSlowdown, typicalEvictedShare = 3.0, 0.02
	// assumedEvictedShare applies to a cache that the server does not report.
	assumedEvictedShare = 0.013
	// Below minSlowdown the server would mostly read its weights. Above maxSlowdown its throughput hardly grows.
	minSlowdown, maxSlowdown = 2.5, 10.0
	// The means of goodput and evictions cover batchingMemory rounds, each of which lasts at least a latency.
	batchingMemory = 4
	// Probes are at most maxProbeInterval rounds apart. One costs the goodput of about two rounds.
	maxProbeInterval = 512
	// Fewer concurrent calls cannot show whether a server batches.
	minBatchSize = 16
)

// batching replaces the trials of the search for a server with continuous batching and a prefix cache. Trials fail
// there: goodput varies by 20% with the share of misses, whereas the windows near the best one differ by 2%.
//
// On such a server, latency is linear in the concurrency. So at a slowdown s relative to a small batch, the server
// loses about 1/s of its throughput. More calls lower that loss, but evict the prefixes of agents that wait
// for their neighbors. The best slowdown therefore falls as evictions rise. By Little's law, it results from
//
//	window = slowdown * goodput * latency of a small batch,
//
// where a rare probe with few calls measures the last factor. A server whose latency does not depend
// on its load is not limited, because that window then exceeds its concurrency. See journal/gpu-order.md.
type batching struct {
	// nextEntryCount is the search.successCount from which batching may begin.
	nextEntryCount float64
	// entryWindow is the window that the search had accepted.
	entryWindow                float64
	roundCount, nextProbeRound float64
	isProbing                  bool
	// These cover the current round. A token time is a latency divided by the call's output tokens.
	logTokenTime, roundEvictedShare numeric.RunningMean
	// probedTokenTimes holds the geometric means of the last two probes.
	probedTokenTimes [2]float64
	// queuedShare is the share of rounds in which calls waited in a queue.
	tokenRate, evictedShare, queuedShare numeric.RunningMean
}

func newBatching(nextEntryCount float64) batching { return batching{nextEntryCount: nextEntryCount} }

// isBatching reports whether the current round belongs to batching.
func (search *search) isBatching() bool {
	batching, current := &search.batching, &search.current
	// A batch slows even the fastest calls.
	isUnloaded := current.hasTypicalMinimum() && current.minSeconds < fineStep*search.baseSeconds
	return batching.roundCount > 0 ||
		search.hasCache && search.successCount >= batching.nextEntryCount && !isUnloaded &&
			current.callCount >= fullRoundSize/2 && current.getConcurrency() >= minBatchSize && current.isShared()
}

// observeBatchedCall takes a call of a round that has lasted for length latencies.
func (search *search) observeBatchedCall(now time.Duration, call *sample, length float64) {
	batching := &search.batching
	if batching.isProbing && call.startTime < search.changeTime {
		return
	}
	batching.logTokenTime.AddSample(math.Log(call.seconds/max(1, call.outputTokenCount)+1e-9), math.Inf(1))
	batching.roundEvictedShare.AddSample(call.evictedShare, math.Inf(1))
	minLength, minCallCount := 1.0, fullRoundSize/2.0
	if batching.isProbing && call.outputTokenCount > 0 {
		minCallCount = 4 * minRoundSize // Token times vary little.
	} else if batching.isProbing {
		minLength = fullRoundLength // The first responses are the short ones.
	}
	if length < minLength || batching.logTokenTime.SampleCount < minCallCount {
		return
	}
	if batching.roundCount == 0 {
		batching.entryWindow = min(search.acceptedWindow, coarseStep*search.current.getConcurrency())
	}
	callCount := search.current.callCount
	search.acceptedWindow = batching.finishRound(&search.current)
	search.current, search.hasQueue, search.needsDecrease = round{startTime: now}, false, false
	search.setWindow(now, search.acceptedWindow, 0, 0)
	if !search.hasCache || batching.queuedShare.SampleCount >= batchingMemory && batching.queuedShare.Value > 0.5 {
		search.acceptedWindow = batching.entryWindow
		search.window = search.acceptedWindow
		search.batching = newBatching(search.successCount + min(search.successCount/2, maxProbeInterval*callCount))
	} else if batching.isProbing {
		window := max(1, search.acceptedWindow/batching.getSlowdown()/3)
		search.setWindow(now, window, 0, window)
	}
}

// finishRound returns the window.
func (batching *batching) finishRound(round *round) float64 {
	tokenTime, times := math.Exp(batching.logTokenTime.Value), &batching.probedTokenTimes
	if batching.roundCount == 0 {
		*times = [2]float64{tokenTime, tokenTime / typicalSlowdown}
	}
	batching.roundCount++
	if batching.isProbing {
		*times = [2]float64{tokenTime, times[0]}
		batching.nextProbeRound = batching.roundCount + min(4*batching.roundCount, maxProbeInterval)
	} else {
		batching.tokenRate.AddSample(round.getConcurrency()/tokenTime, batchingMemory)
		batching.evictedShare.AddSample(batching.roundEvictedShare.Value, batchingMemory)
		batching.queuedShare.AddSample(convertToShare(!round.isShared()), minRoundSize)
	}
	batching.isProbing = batching.roundCount >= batching.nextProbeRound
	batching.logTokenTime, batching.roundEvictedShare = numeric.RunningMean{}, numeric.RunningMean{}
	return max(2, batching.getSlowdown()*batching.tokenRate.Value*min(times[0], times[1]))
}

func (batching *batching) getSlowdown() float64 {
	slowdown := typicalSlowdown * math.Pow(typicalEvictedShare/batching.evictedShare.Value, 0.4)
	return min(max(minSlowdown, slowdown), maxSlowdown)
}

func (end *End) estimateEvictedShare() float64 {
	if end.HasPrefixCache && !end.HasCachedTokens && !end.WasEvicted {
		return assumedEvictedShare
	}
	return convertToShare(end.WasEvicted)
}

func convertToShare(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}
