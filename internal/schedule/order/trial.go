package order

import "time"

const (
	// A round has at least minTrialRoundSize calls, and lasts for at least trialRoundLatencies mean latencies.
	minTrialRoundSize, trialRoundLatencies = 192, 2
	// A trial fails after maxTrialRoundCount rounds, in which the admission window has had time to shrink.
	maxTrialRoundCount = 6
	// minTrialSpeedup is 3.3 standard errors for calls whose deviation equals their mean.
	minTrialSpeedup = 1.4
	// A result holds for maxTrialInterval calls of each agent, and
	// a failure for at most trialIntervalFactor times the calls so far.
	trialIntervalFactor, maxTrialInterval = 16, 512
	// trialGain suffices for the deepest block.
	trialGain = 0.5
)

type trialPhase uint8

const (
	// trialWaiting lasts for at least one round, whose calls are the short ones or started under another order.
	trialWaiting trialPhase = iota
	// trialReference measures one round without the trial's gain.
	trialReference
	trialRunning
	trialAccepted
)

// blockTrial finds a cache that pairs of calls cannot show. On a server that batches, a miss delays all running calls
// alike, and behind a long queue every call misses. So a trial simply assumes a cache, which starts a block and
// shrinks the admission window, and keeps that assumption if throughput rises. A successful
// trial never interrupts its block. The zero value begins a trial after two rounds.
type blockTrial struct {
	phase trialPhase
	// The current round began at startTime with startRunningCount running calls, and has roundSize calls.
	startTime                    time.Duration
	startRunningCount, roundSize int
	// referenceRate is in calls per second. roundCount rounds have followed its round.
	referenceRate float64
	roundCount    int
	// A result expires when callCount reaches expiryCallCount.
	callCount, expiryCallCount int64
}

func (trial *blockTrial) getGain() float64 {
	if trial.phase == trialRunning || trial.phase == trialAccepted {
		return trialGain
	}
	return 0
}

// addCall reports whether the call completes a round, which the caller must then finish.
func (trial *blockTrial) addCall(runningCount int) bool {
	trial.callCount++
	trial.roundSize++
	return trial.roundSize >= max(minTrialRoundSize, trialRoundLatencies*runningCount)
}

// finishRound advances the phase. A trial starts only if mayStart is set. hasPairGain says that pairs show a cache.
func (trial *blockTrial) finishRound(now time.Duration, mayStart, hasPairGain bool, runningCount, agentCount int) {
	rate := float64(trial.roundSize) / (now - trial.startTime + 1).Seconds()
	// A window that is still growing would raise the throughput without a cache.
	isStationary := float64(runningCount) < minTrialSpeedup*float64(trial.startRunningCount+1)
	trial.startTime, trial.roundSize, trial.startRunningCount = now, 0, runningCount
	trial.roundCount++
	maxInterval := maxTrialInterval * int64(agentCount)
	switch {
	case trial.phase == trialAccepted && trial.callCount < trial.expiryCallCount:
	// Pairs show the cache of a server that batches only now and then, so their result must outlast them.
	case mayStart && hasPairGain, trial.phase == trialRunning && rate > minTrialSpeedup*trial.referenceRate:
		trial.phase, trial.expiryCallCount = trialAccepted, trial.callCount+maxInterval
	case trial.phase == trialAccepted:
		trial.phase = trialWaiting
	case trial.phase == trialWaiting && trial.callCount >= trial.expiryCallCount:
		trial.phase = trialReference
	case trial.phase == trialReference && mayStart && isStationary:
		trial.phase, trial.referenceRate, trial.roundCount = trialRunning, rate, 0
	case trial.phase == trialRunning && trial.roundCount == maxTrialRoundCount:
		trial.phase = trialWaiting
		trial.expiryCallCount = trial.callCount + min(trialIntervalFactor*trial.callCount, maxInterval)
	}
}
