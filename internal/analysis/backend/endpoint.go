package backend

import (
	"cmp"
	"container/heap"
	"math"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Counters holds an endpoint's totals.
type Counters struct {
	RejectionCount int64 `json:"rejected_calls"`
	// A call counts as a hit or a miss when it starts to run on an endpoint that has a cache.
	// A prefix that is partly cached is a miss.
	HitCount  int64 `json:"cache_hits"`
	MissCount int64 `json:"cache_misses"`
	// PromptTokenCount includes CachedTokenCount. Both are 0 without Settings.GPU.
	PromptTokenCount int64 `json:"prompt_tokens,omitzero"`
	CachedTokenCount int64 `json:"cached_tokens,omitzero"`
}

// Add adds other to counters.
func (counters *Counters) Add(other Counters) {
	counters.RejectionCount += other.RejectionCount
	counters.HitCount += other.HitCount
	counters.MissCount += other.MissCount
	counters.PromptTokenCount += other.PromptTokenCount
	counters.CachedTokenCount += other.CachedTokenCount
}

func (counters *Counters) countStartedCall(call *Call) {
	if call.isHit {
		counters.HitCount++
	} else {
		counters.MissCount++
	}
	counters.PromptTokenCount += int64(call.promptTokenCount)
	counters.CachedTokenCount += int64(call.cachedTokenCount)
}

// GetCachedShare returns the share of prompt tokens that were cached, or 0 without Settings.GPU.
func (counters *Counters) GetCachedShare() float64 {
	return float64(counters.CachedTokenCount) / float64(max(1, counters.PromptTokenCount))
}

// GetHitShare returns 0 without a cache.
func (counters *Counters) GetHitShare() float64 {
	return float64(counters.HitCount) / float64(max(1, counters.HitCount+counters.MissCount))
}

// Endpoint is one server. It is not safe for concurrent use.
//
// All running calls advance at the same speed, which changes only at an event. So one integral of the speed,
// progress, serves all of them: a call ends when progress has grown by its latency, and an event costs O(log n).
// With Settings.GPU, progress measures the duration of iterations instead.
type Endpoint struct {
	Counters
	settings     Settings
	timeScale    float64
	reportsUsage bool
	// condition has its defaults filled in, as have pendingChanges.
	condition      Change
	pendingChanges []Change

	// progress and the buckets are exact at updateTime, and updateTime <= now <= deadline.
	updateTime, now, deadline time.Duration
	progress, speed           float64 // progress is in ns of Call.Latency, and grows by speed in each ns
	// usedCalls and usedTokens are each token bucket's size minus its level.
	usedCalls, usedTokens float64

	queue   callQueue
	running callHeap
	cache   *simplelru.LRU[uint64, struct{}] // nil without Settings.Cache
	// gpu replaces running and cache. It is nil without Settings.GPU.
	gpu *gpuEngine
}

func newEndpoint(settings Settings, timeScale float64, index int) *Endpoint {
	endpoint := &Endpoint{
		settings: settings, timeScale: timeScale, reportsUsage: !settings.IsZero() && !settings.OmitUsage,
		condition: Change{CapacityFactor: 1, Slowdown: 1},
	}
	for _, change := range settings.Changes {
		if change.EndpointNumber == 0 || change.EndpointNumber == index+1 {
			change.CapacityFactor, change.Slowdown = cmp.Or(change.CapacityFactor, 1), cmp.Or(change.Slowdown, 1)
			endpoint.pendingChanges = append(endpoint.pendingChanges, change)
		}
	}
	if settings.Cache.AgentCount > 0 {
		endpoint.cache, _ = simplelru.NewLRU[uint64, struct{}](settings.Cache.AgentCount, nil) // the size is valid
	}
	if settings.HasGPU() {
		endpoint.gpu = newGPUEngine(settings.GPU, timeScale)
	}
	endpoint.AdvanceTime(0, nil)
	return endpoint
}

// GetDeadline returns the time of the next event, or Never. No response precedes it.
func (endpoint *Endpoint) GetDeadline() time.Duration { return endpoint.deadline }

// AdvanceTime sets the time of later operations to now, which never decreases and is below Never. It passes each
// call that is answered by then to respond, which must not use any endpoint's AdvanceTime, SubmitCall or AbandonCall.
func (endpoint *Endpoint) AdvanceTime(now time.Duration, respond func(*Call)) {
	for endpoint.deadline <= now {
		endpoint.now = endpoint.deadline
		endpoint.integrateRates()
		if endpoint.getChangeTime() == endpoint.now {
			endpoint.condition, endpoint.pendingChanges = endpoint.pendingChanges[0], endpoint.pendingChanges[1:]
		} else if endpoint.gpu != nil {
			endpoint.gpu.finishSpan(respond)
		} else if len(endpoint.running) > 0 {
			call := heap.Pop(&endpoint.running).(*Call)
			call.state = callEnded
			if endpoint.cache != nil {
				// A prefix is in use until its call ends.
				endpoint.cache.Get(call.PrefixKey)
			}
			if !call.isAbandoned {
				respond(call)
			}
		}
		endpoint.scheduleCalls()
	}
	endpoint.now = now
}

// SubmitCall returns false if a limit rejects the call.
func (endpoint *Endpoint) SubmitCall(call *Call) (isAccepted bool) {
	endpoint.integrateRates()
	if endpoint.isAtLimit() {
		endpoint.RejectionCount++
		return false
	}
	endpoint.usedCalls++
	if endpoint.gpu != nil {
		endpoint.gpu.initializeCall(call)
		endpoint.usedTokens += float64(call.promptTokenCount + call.OutputTokenCount)
	} else {
		endpoint.usedTokens += countTokens(call.Latency)
	}
	endpoint.queue.addCall(call)
	endpoint.scheduleCalls()
	return true
}

// AbandonCall records that the client has disconnected. It ignores a call that has ended or was not accepted.
func (endpoint *Endpoint) AbandonCall(call *Call) {
	wasAbandoned := call.isAbandoned
	call.isAbandoned = true
	if wasAbandoned || call.state == callEnded || endpoint.settings.FinishAbandoned {
		return
	}
	endpoint.integrateRates()
	switch {
	case call.state == callQueued:
		endpoint.queue.waitingCount--
	case endpoint.gpu != nil:
		endpoint.gpu.aborted = append(endpoint.gpu.aborted, call)
	default:
		heap.Remove(&endpoint.running, call.heapIndex)
	}
	call.state = callEnded
	endpoint.scheduleCalls()
}

// HasGPUPrefix reports whether the pool has a block of the prefix. It requires Settings.GPU.
func (endpoint *Endpoint) HasGPUPrefix(prefixKey uint64) bool {
	prefix := endpoint.gpu.pool.prefixes[prefixKey]
	return prefix != nil && prefix.computedBlockCount > 0
}

// GetUsage returns what the response to call reports, or nil.
func (endpoint *Endpoint) GetUsage(call *Call) map[string]float64 {
	if !endpoint.reportsUsage {
		return nil
	}
	if endpoint.gpu != nil {
		return map[string]float64{
			"prompt_tokens": float64(call.promptTokenCount), "completion_tokens": float64(call.OutputTokenCount),
			"total_tokens":  float64(call.promptTokenCount + call.OutputTokenCount),
			"cached_tokens": float64(call.cachedTokenCount),
		}
	}
	tokenCount := math.Round(countTokens(call.Latency))
	usage := map[string]float64{
		"prompt_tokens": promptTokenCount, "completion_tokens": tokenCount - promptTokenCount,
		"total_tokens": tokenCount, "cached_tokens": 0,
	}
	if call.isHit {
		usage["cached_tokens"] = prefixTokenCount
	}
	return usage
}

// isAtLimit assumes a call of mean size, since a server cannot know the length of a response in advance.
// A larger call can make the level of the token bucket negative.
func (endpoint *Endpoint) isAtLimit() bool {
	limits := endpoint.settings.Limits
	isExhausted := func(usedCalls, callsPerSecond float64) bool {
		return callsPerSecond > 0 && usedCalls+1 > endpoint.getBurst(callsPerSecond*endpoint.condition.CapacityFactor)
	}
	tokenCount := endpoint.getMeanTokenCount(time.Second)
	return isExhausted(endpoint.usedCalls, limits.CallsPerSecond) ||
		isExhausted(endpoint.usedTokens/tokenCount, limits.TokensPerSecond/tokenCount) ||
		float64(endpoint.countOpenCalls()) >= endpoint.scaleCount(limits.ConcurrentCallCount)
}

func (endpoint *Endpoint) countOpenCalls() int {
	if endpoint.gpu != nil {
		return endpoint.queue.waitingCount + endpoint.gpu.countSequences()
	}
	return endpoint.queue.waitingCount + len(endpoint.running)
}

// getMeanTokenCount returns the mean size of calls whose mean Call.Latency is meanLatency.
func (endpoint *Endpoint) getMeanTokenCount(meanLatency time.Duration) float64 {
	if endpoint.gpu != nil {
		return meanGPUTokenCount
	}
	return countTokens(meanLatency)
}

// getBurst returns the size of a token bucket that refills at callsPerSecond.
func (endpoint *Endpoint) getBurst(callsPerSecond float64) float64 {
	return cmp.Or(endpoint.settings.Limits.Burst, max(1, callsPerSecond))
}

// scaleCount applies the capacity factor to a count for which 0 is unlimited.
func (endpoint *Endpoint) scaleCount(count int) float64 {
	if count == 0 {
		return math.Inf(1)
	}
	return max(1, math.Round(float64(count)*endpoint.condition.CapacityFactor))
}

// integrateRates must precede every change to the running calls or the condition.
func (endpoint *Endpoint) integrateRates() {
	elapsed, limits := endpoint.now-endpoint.updateTime, &endpoint.settings.Limits
	endpoint.updateTime = endpoint.now
	endpoint.progress += float64(elapsed) * endpoint.speed
	refillSeconds := elapsed.Seconds() * endpoint.condition.CapacityFactor
	endpoint.usedCalls = max(0, endpoint.usedCalls-refillSeconds*limits.CallsPerSecond)
	endpoint.usedTokens = max(0, endpoint.usedTokens-refillSeconds*limits.TokensPerSecond)
}

// scheduleCalls must follow every change to the calls or the condition.
func (endpoint *Endpoint) scheduleCalls() {
	var finalProgress float64
	if endpoint.gpu != nil {
		endpoint.speed, finalProgress = endpoint.scheduleIterations()
	} else {
		endpoint.speed, finalProgress = endpoint.startQueuedCalls()
	}
	endpoint.deadline = endpoint.getChangeTime()
	if endpoint.speed > 0 {
		delay := math.Ceil(max(0, finalProgress-endpoint.progress) / endpoint.speed)
		endpoint.deadline = min(endpoint.deadline, endpoint.now+time.Duration(min(delay, float64(Never))))
	}
}

// scheduleIterations returns the speed, and the progress at which the GPU's span ends.
func (endpoint *Endpoint) scheduleIterations() (speed, finalProgress float64) {
	gpu := endpoint.gpu
	if gpu.spanLength > 0 {
		gpu.truncateSpan(endpoint.progress)
	} else {
		gpu.startSpan(endpoint.progress, &endpoint.queue, &endpoint.Counters)
	}
	// A GPU runs one iteration at a time.
	return endpoint.getSpeed(min(1, gpu.spanLength)), gpu.getProgressAfter(gpu.spanLength)
}

// startQueuedCalls returns the speed, and the progress at which the next call ends.
func (endpoint *Endpoint) startQueuedCalls() (speed, finalProgress float64) {
	maxRunningCount := math.Inf(1)
	if endpoint.settings.Overload != OverloadShare {
		maxRunningCount = endpoint.scaleCount(endpoint.settings.Concurrency)
	}
	for endpoint.queue.getFirst() != nil && float64(len(endpoint.running)) < maxRunningCount {
		endpoint.startCall(endpoint.queue.getFirst())
	}
	if len(endpoint.running) == 0 {
		return 0, 0
	}
	return endpoint.getSpeed(len(endpoint.running)), endpoint.running[0].finalProgress
}

func (endpoint *Endpoint) startCall(call *Call) {
	latency := float64(call.Latency) * endpoint.timeScale
	if endpoint.cache != nil {
		call.isHit = endpoint.cache.Contains(call.PrefixKey)
		endpoint.cache.Add(call.PrefixKey, struct{}{})
		endpoint.countStartedCall(call)
		if call.isHit {
			latency *= endpoint.settings.Cache.HitLatencyRatio
		}
	}
	endpoint.queue.startCall(call)
	call.finalProgress = endpoint.progress + math.Floor(latency)
	heap.Push(&endpoint.running, call)
}

// getSpeed returns the speed of each of runningCount calls, where a single call on a normal endpoint has speed 1.
func (endpoint *Endpoint) getSpeed(runningCount int) float64 {
	if runningCount == 0 || endpoint.condition.Hang {
		return 0
	}
	concurrency := endpoint.scaleCount(endpoint.settings.Concurrency)
	batchSize := min(float64(runningCount), concurrency)
	// A slowdown above the concurrency, which a change can lower, would make throughput fall as the batch grows.
	maxSlowdown := min(max(1, endpoint.settings.BatchSlowdown), concurrency)
	batchSlowdown := 1 + (maxSlowdown-1)*(batchSize-1)/max(1, concurrency-1)
	return batchSize / float64(runningCount) / batchSlowdown / endpoint.condition.Slowdown
}

func (endpoint *Endpoint) getChangeTime() time.Duration {
	if len(endpoint.pendingChanges) == 0 {
		return Never
	}
	return time.Duration(endpoint.pendingChanges[0].AtSeconds * float64(time.Second))
}
