package admission

import (
	"cmp"
	"math"
)

// round measures an endpoint over an interval. Durations are in seconds.
type round struct {
	// The responses are divided into idle steps, which took idleTime in all, and model calls.
	modelCallCount, idleStepCount, idleTime float64
	// activeTime is the time with a call in flight, and slotTime the integral of the calls in flight.
	activeTime, slotTime float64
	// endedSlotTime is the total slot time of the calls that ended, including their time before the round.
	endedSlotTime float64
	// minLatency and maxLatency leave out idle steps.
	minLatency, maxLatency float64
	// wasFull is set if the calls in flight reached the window.
	wasFull bool
}

func (round *round) addTime(elapsed float64, callCount int, limit float64) {
	round.activeTime += elapsed
	round.slotTime += elapsed * float64(callCount)
	round.wasFull = round.wasFull || float64(callCount) >= limit
}

func (round *round) addModelCall(latency float64) {
	round.modelCallCount++
	round.minLatency, round.maxLatency = min(cmp.Or(round.minLatency, latency), latency), max(round.maxLatency, latency)
}

// countResponses leaves out idle steps unless they are much of the load. They arrive in clusters, which add only noise.
func (round *round) countResponses() float64 {
	if round.idleTime > round.slotTime/4 {
		return round.modelCallCount + round.idleStepCount
	}
	return round.modelCallCount
}

// addCounts makes a round that measured the same goodput part of this one's estimate.
func (round *round) addCounts(other *round) {
	factor := 1 + other.activeTime/round.activeTime
	round.modelCallCount, round.idleStepCount = round.countResponses()+other.countResponses(), 0
	round.activeTime, round.slotTime = factor*round.activeTime, factor*round.slotTime
}

// hasTypicalMinimum is false if the fastest call was of another kind than most, or mere noise.
func (round *round) hasTypicalMinimum() bool { return round.minLatency > round.getLatency()/8 }

func (round *round) getGoodput() float64 { return round.countResponses() / max(round.activeTime, 1e-9) }

func (round *round) getConcurrency() float64 { return round.slotTime / max(round.activeTime, 1e-9) }

// getLatency applies Little's law. Unlike a mean over responses, it includes the calls that have not ended.
func (round *round) getLatency() float64 { return round.slotTime / round.countResponses() }

// getEndedLatency covers only the calls that ended, so it lags behind a change of concurrency.
func (round *round) getEndedLatency() float64 { return round.endedSlotTime / round.countResponses() }

// isStationary is false while the calls that end are much faster than those that accumulate,
// as when idle steps pass through a window that is filling with model calls.
func (round *round) isStationary() bool { return round.endedSlotTime >= 0.75*round.slotTime }

// compareGoodput returns the number of standard errors by which the goodput exceeds
// ratio times that of reference. It takes responses to be a Poisson process.
func (round *round) compareGoodput(reference *round, ratio float64) float64 {
	standardError := math.Sqrt(1/round.countResponses() + 1/reference.countResponses())
	return math.Log(round.getGoodput()/reference.getGoodput()/ratio) / standardError
}
