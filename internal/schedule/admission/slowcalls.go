package admission

import (
	"math"
	"slices"
)

const (
	// A period lasts at least model.timeout and minPeriodCallCount calls. The latest maxPeriodCount are compared.
	minPeriodCallCount, maxPeriodCount = 16, 8
	// With more timeouts than this share, the timeout hides most of a change in latency.
	maxPeriodTimeoutShare = 0.3
	// A difference counts from this many standard errors.
	periodScore = 2.5
	// Periods of more similar concurrency than this ratio are not compared.
	minConcurrencyRatio = 1.75
	// After each period without load, the window grows by these factors: before any overload, after one, and near it.
	initialGrowth, unloadedGrowth, cautiousGrowth = 2, 1.5, 1.1
)

// slowCallMonitor recognizes calls that take much of model.timeout even on an endpoint with spare capacity.
//
// Some of them time out at any concurrency, and a window that shrank at each timeout would collapse. By Little's law,
// the latency of a saturated endpoint is proportional to its concurrency. So two periods of different concurrency
// and equal latency show that neither is saturated, and that latency is the endpoint's unloaded one.
type slowCallMonitor struct {
	current period
	// periods are the recent ones, oldest first.
	periods []period
	// unloaded has the unloaded latency, or is zero.
	unloaded period
	// isUnloaded says that the latest period had that latency.
	isUnloaded bool
	// loadedConcurrency is the one at which isUnloaded last ended, or 0.
	loadedConcurrency float64
}

// period measures the calls that succeeded or timed out in an interval. It leaves out idle steps.
type period struct {
	round
	timeoutCount, latencySquareSum float64
}

// getSquaredError returns the square of the relative standard error of getEndedLatency, with 2% for its bias.
func (period *period) getSquaredError() float64 {
	return period.latencySquareSum/(period.endedSlotTime*period.endedSlotTime) - 1/period.modelCallCount + 0.02*0.02
}

// compareLatency returns the logarithm of the ratio to other's latency, and the part of it that noise can explain.
func (period *period) compareLatency(other *period) (logRatio, noise float64) {
	return math.Log(period.getEndedLatency() / other.getEndedLatency()),
		periodScore * math.Sqrt(period.getSquaredError()+other.getSquaredError())
}

// areUnsaturated reports whether latency differs far less than concurrency.
func areUnsaturated(first, second *period) bool {
	if first.getConcurrency() < second.getConcurrency() {
		first, second = second, first
	}
	// Abandoned calls can keep an overloaded endpoint slow for a period, but its fastest call shows the relief.
	if first.hasTypicalMinimum() && first.minLatency > baseLatencyTolerance*second.minLatency {
		return false
	}
	logRatio, noise := first.compareLatency(second)
	saturatedLogRatio := math.Log(first.getConcurrency() / second.getConcurrency())
	// The calls that end lag behind a change of concurrency, so goodput must have followed it too.
	goodputLogRatio := math.Log(first.getGoodput() / second.getGoodput())
	return math.Abs(logRatio) < min(saturatedLogRatio/3, noise) &&
		goodputLogRatio > max(0.6*saturatedLogRatio, noise) && saturatedLogRatio > math.Log(minConcurrencyRatio)
}

// addCall returns the window that the endpoint can take, if the call ends a period that was full but unloaded, or 0.
func (monitor *slowCallMonitor) addCall(latency, timeout float64, hasTimedOut bool) (limit float64) {
	current := &monitor.current
	current.addModelCall(latency)
	current.endedSlotTime += latency
	current.latencySquareSum += latency * latency
	if hasTimedOut {
		current.timeoutCount++
	}
	if current.activeTime < timeout || current.modelCallCount < minPeriodCallCount {
		return 0
	}
	ended, wasUnloaded := *current, monitor.isUnloaded
	*current = period{}
	monitor.isUnloaded = monitor.addPeriod(ended, timeout)
	concurrency := ended.getConcurrency()
	if wasUnloaded && !monitor.isUnloaded && monitor.unloaded.modelCallCount > 0 {
		monitor.loadedConcurrency = concurrency
	}
	if !monitor.isUnloaded || !ended.wasFull {
		return 0
	}
	usefulConcurrency := concurrency * min(1, monitor.getUnloadedLatency()/ended.getEndedLatency())
	switch {
	case monitor.loadedConcurrency == 0:
		return initialGrowth * usefulConcurrency
	case concurrency < monitor.loadedConcurrency && 2*concurrency > monitor.loadedConcurrency:
		return cautiousGrowth * usefulConcurrency
	default:
		return unloadedGrowth * usefulConcurrency
	}
}

// getUnloadedLatency returns 0 if it is unknown.
func (monitor *slowCallMonitor) getUnloadedLatency() float64 {
	if monitor.unloaded.modelCallCount == 0 {
		return 0
	}
	return monitor.unloaded.getEndedLatency()
}

// addPeriod reports whether the period had slow calls and the unloaded latency.
func (monitor *slowCallMonitor) addPeriod(ended period, timeout float64) (isUnloaded bool) {
	if ended.getEndedLatency() < targetLatencyShare*timeout {
		*monitor = slowCallMonitor{}
		return false
	}
	if ended.timeoutCount > maxPeriodTimeoutShare*ended.modelCallCount {
		return false
	}
	// Both are measured again and again, so a period that was faster at lower concurrency overrules a chance match.
	hasMatch, hasFasterPeriod := false, false
	for _, other := range monitor.periods {
		logRatio, noise := ended.compareLatency(&other)
		hasMatch = hasMatch || areUnsaturated(&ended, &other)
		hasFasterPeriod = hasFasterPeriod || logRatio > noise && other.getConcurrency() < ended.getConcurrency()
	}
	monitor.periods = append(monitor.periods, ended)
	monitor.periods = slices.Delete(monitor.periods, 0, max(0, len(monitor.periods)-maxPeriodCount))
	if monitor.unloaded.modelCallCount > 0 {
		logRatio, noise := ended.compareLatency(&monitor.unloaded)
		isUnloaded = logRatio <= noise
		if isUnloaded && ended.endedSlotTime < 0.95*ended.slotTime {
			return true // While concurrency grows, the calls that end are the faster ones.
		}
		if logRatio < -noise {
			monitor.unloaded, isUnloaded = period{}, false
		}
	}
	isMorePrecise := isUnloaded && ended.getSquaredError() < monitor.unloaded.getSquaredError()/2
	if hasMatch && !hasFasterPeriod && (!isUnloaded || isMorePrecise) {
		monitor.unloaded, isUnloaded = ended, true
	}
	return isUnloaded
}
