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
	HitCount  int64 `json:"cache_hits"`
	MissCount int64 `json:"cache_misses"`
}

// Add adds other to counters.
func (counters *Counters) Add(other Counters) {
	counters.RejectionCount += other.RejectionCount
	counters.HitCount += other.HitCount
	counters.MissCount += other.MissCount
}

// GetHitShare returns 0 without a cache.
func (counters *Counters) GetHitShare() float64 {
	return float64(counters.HitCount) / float64(max(1, counters.HitCount+counters.MissCount))
}

// Endpoint is one server. It is not safe for concurrent use.
//
// All running calls advance at the same speed, which changes only at an event. So one integral of the speed,
// progress, serves all of them: a call ends when progress has grown by its latency, and an event costs O(log n).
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
	progress, speed           float64 // in nanoseconds of latency, and those per nanosecond
	// usedCalls and usedTokens are what the token buckets lack to be full.
	usedCalls, usedTokens float64

	running callHeap
	// queue also holds ended calls, which queuedCount excludes.
	queue       []*Call
	queuedCount int
	cache       *simplelru.LRU[uint64, struct{}] // nil without Settings.Cache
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
	endpoint.AdvanceTime(0, nil)
	return endpoint
}

// GetDeadline returns the time of the next response or change, or Never.
func (endpoint *Endpoint) GetDeadline() time.Duration { return endpoint.deadline }

// AdvanceTime sets the time of later operations to now, which never decreases and is below Never. It passes each
// call that is answered by then to respond, which must not use any endpoint's AdvanceTime, SubmitCall or AbandonCall.
func (endpoint *Endpoint) AdvanceTime(now time.Duration, respond func(*Call)) {
	for endpoint.deadline <= now {
		endpoint.now = endpoint.deadline
		endpoint.integrateRates()
		if endpoint.getChangeTime() == endpoint.now {
			endpoint.condition, endpoint.pendingChanges = endpoint.pendingChanges[0], endpoint.pendingChanges[1:]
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
	endpoint.usedTokens += countTokens(call.Latency)
	call.state, endpoint.queue = callQueued, append(endpoint.queue, call)
	endpoint.queuedCount++
	endpoint.scheduleCalls()
	return true
}

// AbandonCall records that the client has disconnected. It ignores a call that has ended or was not accepted.
func (endpoint *Endpoint) AbandonCall(call *Call) {
	call.isAbandoned = true
	if call.state == callEnded || endpoint.settings.FinishAbandoned {
		return
	}
	endpoint.integrateRates()
	if call.state == callRunning {
		heap.Remove(&endpoint.running, call.heapIndex)
	} else {
		endpoint.queuedCount--
	}
	call.state = callEnded
	endpoint.scheduleCalls()
}

// GetUsage returns what the response to call reports, or nil.
func (endpoint *Endpoint) GetUsage(call *Call) map[string]float64 {
	if !endpoint.reportsUsage {
		return nil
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

// isAtLimit requires room for a call of mean size, since a server cannot know the length of a response in advance.
// A larger call overdraws the bucket.
func (endpoint *Endpoint) isAtLimit() bool {
	limits := endpoint.settings.Limits
	isExhausted := func(usedCalls, callsPerSecond float64) bool {
		return callsPerSecond > 0 && usedCalls+1 > endpoint.getBurst(callsPerSecond*endpoint.condition.CapacityFactor)
	}
	return isExhausted(endpoint.usedCalls, limits.CallsPerSecond) ||
		isExhausted(endpoint.usedTokens/meanTokenCount, limits.TokensPerSecond/meanTokenCount) ||
		float64(len(endpoint.running)+endpoint.queuedCount) >= endpoint.scaleCount(limits.ConcurrentCallCount)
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
	maxRunningCount := math.Inf(1)
	if endpoint.settings.Overload != OverloadShare {
		maxRunningCount = endpoint.scaleCount(endpoint.settings.Concurrency)
	}
	for ; len(endpoint.queue) > 0; endpoint.queue = endpoint.queue[1:] {
		if call := endpoint.queue[0]; call.state == callQueued {
			if float64(len(endpoint.running)) >= maxRunningCount {
				break
			}
			endpoint.startCall(call)
		}
	}
	endpoint.speed, endpoint.deadline = endpoint.getSpeed(len(endpoint.running)), endpoint.getChangeTime()
	if endpoint.speed > 0 {
		delay := math.Ceil(max(0, endpoint.running[0].finalProgress-endpoint.progress) / endpoint.speed)
		endpoint.deadline = min(endpoint.deadline, endpoint.now+time.Duration(min(delay, float64(Never))))
	}
}

func (endpoint *Endpoint) startCall(call *Call) {
	latency := float64(call.Latency) * endpoint.timeScale
	if endpoint.cache != nil {
		if _, call.isHit = endpoint.cache.Get(call.PrefixKey); call.isHit {
			endpoint.HitCount++
			latency *= endpoint.settings.Cache.HitLatencyRatio
		} else {
			endpoint.MissCount++
			endpoint.cache.Add(call.PrefixKey, struct{}{})
		}
	}
	endpoint.queuedCount--
	call.state, call.finalProgress = callRunning, endpoint.progress+math.Floor(latency)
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
