package admission

import (
	"math"
	"time"
)

// sample describes a call that has succeeded or timed out. Its concurrency is in the unit of the window.
type sample struct {
	startTime                              time.Duration
	seconds, startConcurrency, concurrency float64
	outputTokenCount, evictedShare         float64
	hasTimedOut, isFull, isThrottled       bool
}

// round totals the calls that ended under one window.
type round struct {
	startTime, endTime                                 time.Duration
	callCount, successCount, fullCount, throttledCount float64
	totalSeconds, minSeconds, maxSeconds               float64
	totalStartConcurrency, totalConcurrency            float64
	// startCount counts the calls that started meanwhile.
	startCount float64
	// These are the moments of log(concurrency / latency), over the calls that also started under that window.
	newCount, totalLogRate, totalSquare float64
	// These are the moments of the output tokens, and the total of their products with the latency.
	totalTokens, totalTokenSquare, totalTokenSeconds float64
}

func (round *round) addSample(now time.Duration, call *sample, isNew bool) {
	if round.callCount == 0 || call.seconds < round.minSeconds {
		round.minSeconds = call.seconds
	}
	round.endTime, round.maxSeconds = now, max(round.maxSeconds, call.seconds)
	round.callCount++
	round.totalSeconds += call.seconds
	round.totalTokens += call.outputTokenCount
	round.totalTokenSquare += call.outputTokenCount * call.outputTokenCount
	round.totalTokenSeconds += call.outputTokenCount * call.seconds
	round.totalStartConcurrency += call.startConcurrency
	round.totalConcurrency += call.concurrency
	if !call.hasTimedOut {
		round.successCount++
	}
	if call.isFull {
		round.fullCount++
	}
	if call.isThrottled {
		round.throttledCount++
	}
	if isNew {
		logRate := math.Log(call.startConcurrency / (call.seconds + 1e-9))
		round.newCount++
		round.totalLogRate += logRate
		round.totalSquare += logRate * logRate
	}
}

func (round *round) getSeconds() float64     { return (round.endTime - round.startTime + 1).Seconds() }
func (round *round) getLatency() float64     { return round.totalSeconds / round.callCount }
func (round *round) getConcurrency() float64 { return round.totalConcurrency / round.callCount }
func (round *round) getLogRate() float64     { return round.totalLogRate / round.newCount }
func (round *round) wasFull() bool           { return 2*round.fullCount > round.callCount }
func (round *round) wasThrottled() bool      { return 2*round.throttledCount > round.callCount }

// isStationary is false while concurrency grows or falls, which biases latency and goodput.
func (round *round) isStationary() bool {
	return isWithinFactor(round.totalStartConcurrency, round.totalConcurrency, fineStep)
}

// hasTypicalMinimum is false if the fastest call is an outlier, whose latency says little about the others.
func (round *round) hasTypicalMinimum() bool { return 8*round.minSeconds > round.getLatency() }

// isShared reports whether load multiplies the latencies, as in a batch, instead of adding to them, as in a queue.
// Then a regression on the output tokens explains most of the mean latency, and short calls remain very fast.
func (round *round) isShared() bool {
	const minExplainedShare = 0.7
	meanTokens := round.totalTokens / round.callCount
	variation := round.totalTokenSquare - meanTokens*round.totalTokens
	if variation < round.callCount {
		return !round.hasTypicalMinimum()
	}
	secondsPerToken := (round.totalTokenSeconds - meanTokens*round.totalSeconds) / variation
	return secondsPerToken*meanTokens > minExplainedShare*round.getLatency()
}

// hasPreciseMinimum is true if latencies are so similar that a few calls measure their minimum.
func (round *round) hasPreciseMinimum() bool { return 3*round.minSeconds > round.getLatency() }

// getLogGoodput is exact only up to a constant. It averages two estimates, the successes per second and Little's
// law. After a decrease, the long calls that remain bias them in opposite directions.
func (round *round) getLogGoodput() float64 {
	return math.Log(round.successCount+0.5) + (round.getLogRate()-math.Log(round.callCount*round.getSeconds()))/2
}

func (round *round) getVariance() float64 {
	mean := round.getLogRate()
	return round.totalSquare/round.newCount - mean*mean
}

func isWithinFactor(first, second, factor float64) bool {
	return first <= factor*second && second <= factor*first
}
