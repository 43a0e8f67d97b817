// Package admission_test measures admission control on random backends. It drives the real dispatcher in virtual
// time, and compares its goodput with that of the best fixed limit for each phase of the backend's timeline.
//
// The generator and the scoring predate the controller. Change them only to fix a bug, and record that in
// journal/admission-control.md.
package admission_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"outstep/internal/analysis/backend"
	"outstep/internal/schedule/numeric"
)

// backendKind names what limits an endpoint under normal conditions.
type backendKind string

const (
	kindUnlimited        backendKind = "unlimited"
	kindQueue            backendKind = "queue"
	kindShare            backendKind = "share"
	kindBatch            backendKind = "batch"
	kindCache            backendKind = "cache"
	kindGPU              backendKind = "gpu"
	kindCallLimit        backendKind = "call_limit"
	kindTokenLimit       backendKind = "token_limit"
	kindConcurrencyLimit backendKind = "concurrency_limit"
	// kindQuota accepts a number of calls in each fixed interval.
	kindQuota backendKind = "quota"
	// kindShedding is a queue that fails a call with a probability from 0 at its capacity to 1 at twice that.
	kindShedding backendKind = "shedding"
)

var backendKinds = []backendKind{
	kindUnlimited, kindQueue, kindShare, kindBatch, kindCache, kindGPU,
	kindCallLimit, kindTokenLimit, kindConcurrencyLimit, kindQuota, kindShedding,
}

// failureMode is the way in which a call fails.
type failureMode string

const (
	failureRefused  failureMode = "refused"
	failureRejected failureMode = "rejected"
	failureError    failureMode = "error"
	failureHang     failureMode = "hang"
)

// A distribution has a mean of 1 and a maximum of maxLatencyRatio.
type distribution string

const (
	distributionHeavyTail   distribution = "heavy_tail"
	distributionExponential distribution = "exponential"
	distributionNarrow      distribution = "narrow"
	maxLatencyRatio                      = 8
)

func (name distribution) drawValue(random *rand.Rand) float64 {
	switch name {
	case distributionHeavyTail:
		return min(maxLatencyRatio, 0.3+0.39*math.Exp(1.1*random.NormFloat64()))
	case distributionExponential:
		return min(maxLatencyRatio, random.ExpFloat64())
	default:
		return 0.9 + 0.2*random.Float64()
	}
}

// A real run lasts for hours and makes millions of calls, and its backend changes when replicas
// start or other tenants arrive, which takes minutes. So a phase lasts for 300 latencies, which is 5 minutes
// at 1 s, and for at least a minute and 10,000 calls. The last bound keeps the sampling error near 1%.
const (
	phaseLatencyCount = 300
	minPhaseSeconds   = 60
	minPhaseCallCount = 10_000
	// maxPhaseCallCount bounds the CPU time, by limiting the total capacity.
	maxPhaseCallCount = 80_000
)

// condition is the state of a backend during one phase. The zero value is the normal one.
type condition struct {
	// EndpointNumber counts from 1. At 0 the condition applies to all endpoints.
	EndpointNumber int
	// These two are as in backend.Change.
	CapacityFactor, Slowdown float64
	// FailureShare of the calls fail in the way of Failure, regardless of load. A share of 1 is an outage.
	Failure      failureMode
	FailureShare float64
	// CallsPerSecond, unless 0, is an additional limit of each endpoint.
	CallsPerSecond float64
	// RetryAfter accompanies the rejections that this condition causes.
	RetryAfter time.Duration
}

func (state condition) selectFor(endpointIndex int) condition {
	if state.EndpointNumber != 0 && state.EndpointNumber != endpointIndex+1 {
		return condition{}
	}
	return state
}

type phase struct {
	condition
	duration time.Duration
}

// scenario is a backend, its timeline, and the runs that call it.
type scenario struct {
	seed     uint64
	kind     backendKind
	settings backend.Settings
	// capacity is the number of concurrent calls that saturate one endpoint, and latency their mean in seconds.
	capacity           int
	latency, timeScale float64
	distribution       distribution
	// failureDelay is the time until a rejection or an error is reported.
	failureDelay, timeout, quotaInterval time.Duration
	sheddingFailure                      failureMode
	phases                               []phase

	// agentCount applies to each run.
	slotCount, workerCount, runCount, agentCount int
	// isConnected makes each agent depend on two others.
	isConnected bool
	// The service answers the first instantStepCount steps, and instantShare of the others, without the model.
	instantStepCount int
	instantShare     float64
	// brokenRun, unless empty, adds a run with a URL of its own, whose calls all fail in this way.
	brokenRun failureMode
}

func (test *scenario) String() string {
	text := fmt.Sprintf("%s %dx%d, %s %.3g s, %d slots", test.kind, test.settings.CountEndpoints(), test.capacity,
		test.distribution, test.latency, test.slotCount)
	for _, phase := range test.phases {
		if phase.condition != (condition{}) {
			text += fmt.Sprintf(", {endpoint %d: capacity %.2g, slowdown %.2g, %s %.2g, %.3g calls/s, %v}",
				phase.EndpointNumber, phase.CapacityFactor, phase.Slowdown, phase.Failure, phase.FailureShare,
				phase.CallsPerSecond, phase.RetryAfter)
		}
	}
	return text
}

// getRate returns the normal calls per second of one endpoint.
func (test *scenario) getRate() float64 { return float64(test.capacity) / test.latency }

func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func drawItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

func generateScenario(seed uint64) *scenario {
	random := rand.New(rand.NewPCG(seed, 0x5eed))
	test := &scenario{
		seed: seed, kind: backendKinds[seed%uint64(len(backendKinds))], latency: drawLogUniform(random, 0.005, 180),
		distribution: drawItem(random,
			distributionHeavyTail, distributionHeavyTail, distributionExponential, distributionNarrow),
		runCount: drawItem(random, 1, 1, 2, 3), isConnected: random.IntN(4) == 0,
		instantStepCount: drawItem(random, 0, 0, 0, 0, 0, 0, 1, 5),
		instantShare:     drawItem(random, 0, 0, 0, 0, 0, 0, 0, 0.6),
	}
	test.drawBackend(random)
	totalCapacity := float64(test.capacity * test.settings.EndpointCount)
	test.slotCount = min(4000, int(math.Ceil(totalCapacity*drawLogUniform(random, 0.8, 100))))
	if test.kind == kindUnlimited {
		test.slotCount = int(totalCapacity)
	}
	test.workerCount = min(test.slotCount, drawItem(random, 1, 4, 20))
	test.agentCount = max(test.agentCount, 1000, 2*test.slotCount) / test.runCount
	test.failureDelay = numeric.ConvertSeconds(min(test.latency/10, drawLogUniform(random, 0.001, 0.1)))
	// A user raises the default timeout until the longest calls fit with a margin.
	test.timeout = max(time.Minute, numeric.ConvertSeconds(maxLatencyRatio*test.latency*drawLogUniform(random, 3, 8)))
	test.drawTimeline(random)
	if random.IntN(8) == 0 {
		test.brokenRun = drawItem(random, failureRefused, failureRejected, failureError, failureHang)
	}
	return test
}

func (test *scenario) drawBackend(random *rand.Rand) {
	settings := &test.settings
	maxCapacity := maxPhaseCallCount / max(phaseLatencyCount, minPhaseSeconds/test.latency)
	settings.EndpointCount = drawItem(random, 1, int(drawLogUniform(random, 2, min(65, maxCapacity/2))))
	test.capacity = int(drawLogUniform(random, 2, maxCapacity/float64(settings.EndpointCount)))
	test.timeScale = test.latency
	settings.FinishAbandoned, settings.OmitUsage = random.IntN(2) == 0, random.IntN(2) == 0
	settings.Limits.RetryAfterSeconds = drawItem(random, 0, 0, 1, 2, 10)
	burst := max(3, test.getRate()*drawLogUniform(random, 0.03, 10))
	switch test.kind {
	case kindQueue, kindShare:
		settings.Concurrency, settings.Overload = test.capacity, string(test.kind)
	case kindBatch:
		settings.Concurrency = test.capacity
		settings.Overload = drawItem(random, backend.OverloadQueue, backend.OverloadShare)
		settings.BatchSlowdown = min(float64(test.capacity), drawLogUniform(random, 1.5, 6))
		test.timeScale /= settings.BatchSlowdown
	case kindCache:
		settings.Concurrency = test.capacity
		settings.Cache = backend.Cache{
			AgentCount:      int(float64(test.capacity) * drawLogUniform(random, 4, 32)),
			HitLatencyRatio: drawLogUniform(random, 0.2, 0.6),
		}
		test.timeScale /= (1 + 3*settings.Cache.HitLatencyRatio) / 4 // at 75% hits
		test.isConnected, test.agentCount = true, 4*settings.Cache.AgentCount*settings.EndpointCount
	case kindGPU:
		// A quarter of the pool holds the running calls, which then take about 0.6 s.
		const promptTokenCount = 2500
		test.timeScale = drawLogUniform(random, 0.5, 10)
		test.capacity, test.latency = int(drawLogUniform(random, 12, 90)), 0.6*test.timeScale
		settings.EndpointCount = int(drawLogUniform(random, 1, 256/float64(test.capacity)))
		settings.GPU.PoolTokenCount = 4 * test.capacity * promptTokenCount
		test.isConnected, test.agentCount = true, 16*test.capacity*settings.EndpointCount
	case kindCallLimit:
		settings.Limits.CallsPerSecond, settings.Limits.Burst = test.getRate(), burst
	case kindTokenLimit:
		settings.Limits.TokensPerSecond, settings.Limits.Burst = 1000*test.getRate(), burst
	case kindConcurrencyLimit:
		settings.Limits.ConcurrentCallCount = test.capacity
	case kindQuota:
		seconds := min(drawItem(random, 1.0, 10, 60), test.getPhaseSeconds()/20)
		test.quotaInterval = numeric.ConvertSeconds(max(20, math.Round(seconds*test.getRate())) / test.getRate())
	case kindShedding:
		settings.Concurrency, test.sheddingFailure = test.capacity, drawItem(random, failureRejected, failureError)
	}
}

func (test *scenario) getPhaseSeconds() float64 {
	totalRate := test.getRate() * float64(test.settings.CountEndpoints())
	return max(phaseLatencyCount*test.latency, minPhaseSeconds, minPhaseCallCount/totalRate)
}

// drawTimeline begins with a normal phase, and adds up to two events. A normal phase follows each fault.
func (test *scenario) drawTimeline(random *rand.Rand) {
	normal := phase{duration: numeric.ConvertSeconds(test.getPhaseSeconds())}
	test.phases = []phase{normal}
	for range drawItem(random, 0, 1, 1, 1, 2, 2) {
		event := normal
		if test.settings.EndpointCount > 1 && random.IntN(2) == 0 {
			event.EndpointNumber = 1 + random.IntN(test.settings.EndpointCount)
		}
		shortDuration := numeric.ConvertSeconds(max(1, test.latency) * drawLogUniform(random, 10, 120))
		switch eventIndex := random.IntN(5); {
		case eventIndex == 0 && test.kind != kindUnlimited && test.kind != kindGPU:
			event.CapacityFactor = drawLogUniform(random, 0.25, 3)
		case eventIndex <= 1:
			event.Slowdown = drawLogUniform(random, 1.3, 3)
		case eventIndex == 2:
			event.Failure = drawItem(random, failureRejected, failureRejected, failureError)
			event.FailureShare = drawLogUniform(random, 0.001, 0.7)
			event.RetryAfter = drawItem(random, 0, 0, time.Second, 5*time.Second)
		case eventIndex == 3:
			event.Failure = drawItem(random, failureRefused, failureRejected, failureError, failureHang)
			event.FailureShare, event.duration = 1, shortDuration
			event.RetryAfter = drawItem(random, 0, 0, time.Second, 10*time.Second)
		default:
			event.CallsPerSecond, event.duration = test.getRate()*drawLogUniform(random, 0.04, 0.6), shortDuration
			event.RetryAfter = drawItem(random, 0, time.Second, 10*time.Second, time.Minute)
		}
		test.phases = append(test.phases, event)
		if event.Failure != "" || event.CallsPerSecond > 0 {
			test.phases = append(test.phases, normal)
		}
	}
}
