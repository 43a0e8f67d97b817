package admission

import (
	"cmp"
	"math"
	"time"

	"outstep/internal/schedule/numeric"
)

const (
	// Calls may be minSlowdown times as slow as in a probe from highEvictedShare on. With less,
	// a GPU would mostly read its weights. Above maxSlowdown its throughput hardly grows.
	minSlowdown, maxSlowdown, highEvictedShare = 2, 8, 0.0365
	// assumedEvictedShare applies where evictions are unknown. It gives a slowdown of 2.6.
	assumedEvictedShare = 0.013
	// A round has batchRoundSize calls, but lasts for 1 to batchMemory latencies. The means cover batchMemory rounds.
	batchRoundSize, batchMemory = 32, 8
	// A probe has probeLoad of the knee's calls, and costs about two of maxProbeInterval rounds.
	probeLoad, maxProbeInterval = 0.6, 512
	// A reported number of output tokens above maxOutputTokenCount is wrong, and would dominate the means.
	maxOutputTokenCount = 1 << 20
)

// batchLimit sizes the window of the endpoints of a run whose server has a prefix cache. More calls fill the server's
// batches, but evict the prefixes of agents that wait for their neighbors. Trials of goodput cannot find the best
// number, because after a decrease no new agent enters the cache for dozens of latencies, which looks like a gain.
//
// By Little's law, knee = goodput * unloaded latency is the number of calls that would give this goodput if none
// delayed another. With s times as many, calls are s times as slow, and a server that batches loses about 1/s of its
// throughput. So the window is s * knee, where the slowdown s falls as evictions rise. A rare probe with few calls
// measures the unloaded latency. A server whose latency does not depend on its load is not limited, because
// its knee equals its concurrency. The constants are tuned; see journal/gpu-order.md.
type batchLimit struct {
	endpointCount float64
	// uncachedCount counts the successes since the latest one with evidence of a cache.
	uncachedCount float64
	// evidenceCount is a cumulative sum of the successes with such evidence, beyond one in batchMemory.
	evidenceCount float64
	// window is 0 without a cache. probedKnee is the knee at the latest probe, or half of a higher one since.
	window, probedKnee float64
	isProbing          bool
	// Calls that started before changeTime are ignored.
	changeTime                 time.Duration
	roundCount, nextProbeRound float64
	// round covers the calls of the current round, and recent the rounds other than probes.
	round, recent batchMeans
	// logBaseTime is the unloaded logTime.
	logBaseTime float64
	// shortShare is the share of calls that take less than half of meanSeconds.
	meanSeconds, shortShare numeric.RunningMean
}

// batchMeans describes calls. A time is a latency for each output token, and a rate is the concurrency divided by that.
type batchMeans struct{ logTime, logRate, evictedShare numeric.RunningMean }

func (means *batchMeans) addSample(logTime, logRate, evictedShare, memory float64) {
	means.logTime.AddSample(logTime, memory)
	means.logRate.AddSample(logRate, memory)
	means.evictedShare.AddSample(evictedShare, memory)
}

func (means *batchMeans) getConcurrency() float64 {
	return math.Exp(means.logTime.Value + means.logRate.Value)
}

func newBatchLimit() *batchLimit { return &batchLimit{} }

// getWindow returns the calls for each endpoint, or +Inf.
func (limit *batchLimit) getWindow() float64 { return cmp.Or(limit.window, math.Inf(1)) }

func (limit *batchLimit) observeSuccess(now time.Duration, end *End, seconds float64, hasQueue bool) {
	limit.observeCache(end, hasQueue)
	if limit.window == 0 || end.StartTime < limit.changeTime {
		return
	}
	// A geometric mean needs a stricter test for instant responses than isInstant.
	seconds = cmp.Or(convertToSeconds(end.ModelLatency), seconds, 1e-9)
	if seconds < min(0.005, limit.meanSeconds.Value/4) {
		return
	}
	limit.meanSeconds.AddSample(seconds, batchMemory*batchRoundSize)
	shortCount := 0.0
	if 2*seconds < limit.meanSeconds.Value {
		shortCount = 1
	}
	limit.shortShare.AddSample(shortCount, batchMemory*batchRoundSize)
	// Short calls stay short in a batch, but not behind a queue, where more calls gain nothing even without evictions.
	evictedShare := assumedEvictedShare
	if end.WasEvicted {
		evictedShare = 1
	} else if end.HasCachedTokens && limit.shortShare.Value*batchRoundSize > 1 {
		evictedShare = 0
	}
	tokenCount := max(1, end.OutputTokenCount)
	if tokenCount > maxOutputTokenCount {
		tokenCount = 1
	}
	logTime := math.Log(seconds / tokenCount)
	concurrency := float64(end.RunningCount+int(end.Snapshot.concurrency)) / 2
	limit.round.addSample(logTime, math.Log(concurrency)-logTime, evictedShare, math.Inf(1))
	totalConcurrency := limit.round.getConcurrency() * limit.endpointCount
	roundSize := min(max(batchRoundSize, totalConcurrency), batchMemory*totalConcurrency)
	if limit.roundCount == 0 {
		roundSize = batchMemory // Until the first probe, the window may exceed the cache.
	}
	if limit.round.logTime.SampleCount >= roundSize {
		limit.finishRound(now)
	}
}

// observeCache starts the limit at the first evidence of a cache, and ends it once no run has had any for long.
// A queue can evict every prefix and so hide a cache. It counts as evidence until the run has ruled one out.
func (limit *batchLimit) observeCache(end *End, hasQueue bool) {
	isSlowed := hasQueue || limit.isProbing ||
		limit.window > 0 && limit.recent.logTime.Value > limit.logBaseTime-math.Log(probeLoad)
	hasCache := end.HasPrefixCache || end.HasCachedTokens || end.MayHavePrefixCache && isSlowed
	if limit.evidenceCount = max(0, limit.evidenceCount-1.0/batchMemory); hasCache {
		limit.evidenceCount = min(limit.evidenceCount+1, float64(end.RunningCount))
	}
	// Among hundreds of runs, a few find a cache by chance. They neither start the limit nor keep it.
	hasCache = hasCache && limit.evidenceCount*batchMemory*batchRoundSize >= float64(end.RunningCount)
	switch {
	case limit.window == 0 && !hasCache:
	case limit.window == 0 && end.ExcludesEviction && end.RunningCount < InitialWindow:
		// Probes would gain nothing, and would cost a small town a large part of its run.
	case limit.window == 0:
		limit.window = max(InitialWindow, float64(end.RunningCount))
		limit.recent.evictedShare = numeric.RunningMean{Value: highEvictedShare, SampleCount: batchMemory}
	case hasCache:
		limit.uncachedCount = 0
	case limit.uncachedCount > batchMemory*batchRoundSize:
		*limit = batchLimit{endpointCount: limit.endpointCount}
	default:
		limit.uncachedCount++
	}
}

func (limit *batchLimit) finishRound(now time.Duration) {
	round, recent, wasProbing := limit.round, &limit.recent, limit.isProbing
	limit.round = batchMeans{}
	// A barrier or a throttle that leaves the window half empty says nothing about the endpoint's goodput.
	if limit.roundCount > 0 && !wasProbing && 2*round.getConcurrency() < limit.window &&
		round.logRate.Value < recent.logRate.Value {
		return
	}
	limit.roundCount++
	// A probe that has lost no goodput was itself overloaded. With few calls, that is more often noise.
	minProbeWindow := InitialWindow / 4.0
	if limit.roundCount <= batchMemory {
		minProbeWindow = 1
	}
	needsFewerCalls := limit.roundCount == 1 ||
		wasProbing && round.logRate.Value > recent.logRate.Value+math.Log(probeLoad)/2 && limit.window > minProbeWindow
	if wasProbing {
		limit.logBaseTime, recent.logTime = round.logTime.Value, numeric.RunningMean{}
		limit.nextProbeRound = limit.roundCount + min(batchMemory*limit.roundCount, maxProbeInterval)
		recent.logRate.Value = max(recent.logRate.Value, round.logRate.Value)
	} else {
		recent.addSample(round.logTime.Value, round.logRate.Value, round.evictedShare.Value, batchMemory)
		if limit.roundCount == 1 || recent.logTime.Value < limit.logBaseTime {
			limit.logBaseTime = recent.logTime.Value
		}
	}
	// If the knee falls, either the probe was itself overloaded, or the server has become slower.
	knee := math.Exp(recent.logRate.Value + limit.logBaseTime)
	limit.probedKnee = max(limit.probedKnee, knee/2) // A probe under a throttle has measured too few calls.
	limit.isProbing = needsFewerCalls || limit.roundCount >= limit.nextProbeRound ||
		max(knee, InitialWindow/8) < probeLoad*limit.probedKnee
	if limit.isProbing || wasProbing {
		limit.changeTime = now
	}
	if needsFewerCalls {
		knee /= computeSlowdown(assumedEvictedShare)
	}
	limit.window = math.Ceil(knee * computeSlowdown(recent.evictedShare.Value))
	if limit.isProbing {
		limit.window, limit.probedKnee = math.Ceil(probeLoad*knee), knee
	}
}

func computeSlowdown(evictedShare float64) float64 {
	return min(minSlowdown*math.Pow(max(1, highEvictedShare/evictedShare), 0.25), maxSlowdown)
}
