package dispatch

import "time"

// Trace holds the costs of an order, for the comparison in journal/temporal-blocking.md.
var Trace struct {
	StartCount, SameWorkerCount, LagSum, MaxLag, Gain float64
	MaxStall, lastAdvance                             time.Duration
	lowestClock                                       float64
}

func (run *Run) traceStart(now time.Duration, isSameWorker bool) {
	lowestClock := float64(run.board.GetLowestClock())
	lag := float64(run.savedStepCount)/float64(len(run.agents)) - lowestClock
	if Trace.StartCount++; isSameWorker {
		Trace.SameWorkerCount++
	}
	Trace.LagSum, Trace.MaxLag, Trace.Gain = Trace.LagSum+lag, max(Trace.MaxLag, lag), Trace.Gain+run.cacheProbe.estimator.GetGain()
	if Trace.MaxStall = max(Trace.MaxStall, now-Trace.lastAdvance); lowestClock != Trace.lowestClock {
		Trace.lowestClock, Trace.lastAdvance = lowestClock, now
	}
}
