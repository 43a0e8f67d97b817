package admission

import (
	"math"
	"time"
)

// rateMeter measures the rate that an endpoint accepts. At each failure its bucket of tokens or its quota was
// used up, so the calls between the ends of two series of failures, divided by the time between them, are its rate.
type rateMeter struct {
	// A measurement runs from anchor to latest, which is the latest failure. cut is the latest one not tolerated.
	anchor, cut, latest mark
	// rate is the result. It includes priorCount calls at priorRate.
	rate, priorRate, priorCount float64
	// idleTime, in which a call was allowed but none started, says nothing about the limit.
	idleTime time.Duration
}

// mark is a point in the sequence of starts. Its time leaves out rateMeter.idleTime.
type mark struct {
	time          time.Duration
	acceptedCount float64
}

func (from mark) measureUntil(to mark) (acceptedCount, seconds float64) {
	return max(0, to.acceptedCount-from.acceptedCount), convertToSeconds(max(1, to.time-from.time))
}

func (meter *rateMeter) restartAt(now time.Duration, acceptedCount, rate float64) {
	start := mark{now, acceptedCount}
	*meter = rateMeter{anchor: start, cut: start, latest: start, rate: rate, priorCount: 1 / rateStep}
}

// addFailure returns the calls accepted since the previous failure. A late report makes that negative.
func (meter *rateMeter) addFailure(startTime time.Duration, acceptedCount float64) (gap float64) {
	gap = acceptedCount - meter.latest.acceptedCount
	meter.latest = mark{max(meter.latest.time, startTime-meter.idleTime), acceptedCount}
	return gap
}

// beginMeasurement takes the first failure of a series, and the rate at which calls were starting.
func (meter *rateMeter) beginMeasurement(startRate float64, wasPacing, wasSearching bool) {
	count, _ := meter.anchor.measureUntil(meter.cut)
	if count >= fewCallCount || !wasPacing || minGain*meter.rate < meter.priorRate {
		meter.anchor = meter.cut
	}
	meter.priorRate, meter.priorCount = startRate, min(1/rateStep, meter.priorCount+count)
	if !wasPacing || wasSearching || minGain*meter.rate < startRate {
		meter.priorCount = 2
	}
	if wasPacing && wasSearching {
		meter.priorRate = min(startRate, meter.rate)
	}
	meter.rate = math.Inf(1)
	if wasPacing {
		meter.rate = startRate * (1 - rateStep)
	}
	meter.extendMeasurement()
}

// extendMeasurement lowers the rate to that up to the latest failure. The prior
// has its full weight only if chance can explain the difference.
func (meter *rateMeter) extendMeasurement() {
	count, seconds := meter.anchor.measureUntil(meter.latest)
	priorCount := meter.priorCount
	if math.Abs(meter.priorRate*seconds-count) > fewCallCount+math.Sqrt(count) {
		priorCount = 1
	}
	meter.rate = min(meter.rate, (count+priorCount)/(seconds+priorCount/meter.priorRate))
}
