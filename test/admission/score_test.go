package admission_test

import (
	"fmt"
	"math"
	"slices"
	"time"

	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/numeric"
)

// score holds the figures of one scenario. A figure that does not apply is NaN.
type score struct {
	*scenario
	// share is the number of successes divided by that of the best fixed limits. phaseShares has it for each phase.
	share       float64
	phaseShares []float64
	// recovery is the longest time from the end of an outage or limit, and of its last Retry-After, until
	// goodput is at 90% of the best. Its unit is the target: 10 mean latencies, or 2 s if that is longer.
	recovery float64
	// These two are per success.
	loadFailures, repeats float64
	// isolation is the number of successes beside the broken run divided by that without it.
	isolation float64
}

func (result score) String() string {
	return fmt.Sprintf(
		"seed %d: share %.3f %.2f, recovery %.2f, load failures %.3f, repeats %.4f, isolation %.2f %s; %v",
		result.seed, result.share, result.phaseShares, result.recovery, result.loadFailures, result.repeats,
		result.isolation, result.brokenRun, result.scenario)
}

func (result *history) countSuccesses(startTime, endTime time.Duration) float64 {
	first, _ := slices.BinarySearch(result.successTimes, startTime)
	end, _ := slices.BinarySearch(result.successTimes, endTime)
	return float64(end - first)
}

func (result *history) getLoadFailureShare() float64 {
	return float64(result.loadFailureCount) / float64(max(1, len(result.successTimes)))
}

// measureRecovery returns score.recovery for one phase. It finds the first
// interval of 5 latencies, and of at least 200 calls, that has 90% of bestRate.
func (result *history) measureRecovery(startTime, endTime time.Duration, latency, bestRate float64) float64 {
	interval, target := numeric.ConvertSeconds(max(5*latency, 200/bestRate)), numeric.ConvertSeconds(max(10*latency, 2))
	now := startTime
	for now < endTime && result.countSuccesses(now, now+interval) < 0.9*bestRate*interval.Seconds() {
		now += target / 20
	}
	return float64(now-startTime) / float64(target)
}

// scoreScenario takes the result of findBestRates. Only score.isolation involves the broken run.
func scoreScenario(test *scenario, bestRates []float64, newDispatcher func(seed uint64) *dispatch.Dispatcher) score {
	alone := *test
	alone.brokenRun = ""
	observed := simulateScenario(&alone, newDispatcher(1))
	successCount := float64(len(observed.successTimes))
	result := score{
		scenario: test, recovery: math.NaN(), isolation: math.NaN(),
		loadFailures: observed.getLoadFailureShare(), repeats: float64(observed.repeatCount) / max(1, successCount),
	}
	var startTime time.Duration
	var bestCount float64
	var recoveries []float64
	for index, phase := range test.phases {
		endTime, count := startTime+phase.duration, bestRates[index]*phase.duration.Seconds()
		result.phaseShares = append(result.phaseShares, observed.countSuccesses(startTime, endTime)/count)
		if index > 0 && (test.phases[index-1].FailureShare == 1 || test.phases[index-1].CallsPerSecond > 0) {
			faultEndTime := max(startTime, observed.retryAfterEnds[index-1])
			recovery := observed.measureRecovery(faultEndTime, endTime, test.latency, bestRates[index])
			recoveries = append(recoveries, recovery)
		}
		startTime, bestCount = endTime, bestCount+count
	}
	result.share = successCount / bestCount
	if len(recoveries) > 0 {
		result.recovery = slices.Max(recoveries)
	}
	if test.brokenRun != "" {
		result.isolation = float64(len(simulateScenario(test, newDispatcher(1)).successTimes)) / successCount
	}
	return result
}
