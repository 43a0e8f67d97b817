package order

import (
	"math"
	"time"

	"outstep/internal/schedule/numeric"
	"outstep/internal/world"
)

const (
	// With a cache, a trial costs each agent one miss. So the interval until the next is trialIntervalFactor times
	// the number of calls so far, and at most maxTrialInterval calls for each agent.
	trialIntervalFactor, maxTrialInterval = 16, 512
	minCallsBeforeTrial                   = 1024
	// No language model answers within minTrialLatency under load, and a block costs a fast run CPU time.
	minTrialLatency = 100 * time.Millisecond
	// For calls whose deviation equals their mean, the gain's standard error is trialError / sqrt(agentCount).
	trialError = 0.6
	// These bound the steps of the block.
	minTrialDepth, maxTrialDepth = 2, 8
)

// blockTrial measures a cache that pairs of calls cannot show. On a saturated server that batches, a miss delays all
// running calls alike, so a warm call is hardly faster than a cold one. A trial instead compares the throughput of a
// block with that of one step without blocks. The block is first, so neither the growth of an
// admission window nor steps that get faster with time look like a cache.
type blockTrial struct {
	// These describe the calls of the block and those after it. Both are empty between trials.
	block, later trialPhase
	// The next trial may begin when callCount reaches dueCallCount.
	callCount, dueCallCount int64
	// lastStep is the last step of the block, or 0 between trials.
	lastStep, depth world.Step
	// gain is the result of the latest trial, or 0 unless that was large and significant.
	gain float64
}

type trialCall struct {
	// callTime is the time in the slot, divided by the number of running calls.
	// By Little's law, the mean of those is the inverse of the throughput.
	callTime     float64
	modelLatency time.Duration
	// isLimited is the result of Queue.fillsEndpoint.
	isLimited bool
}

type trialPhase struct {
	callTime, modelLatency numeric.RunningMean
	limitedCount           float64
}

func (phase *trialPhase) addCall(call trialCall) {
	phase.callTime.AddSample(call.callTime, math.Inf(1))
	phase.modelLatency.AddSample(float64(call.modelLatency), math.Inf(1))
	if call.isLimited {
		phase.limitedCount++
	}
}

func computeGain(block, later numeric.RunningMean) float64 {
	return (later.Value - block.Value) / max(1, later.Value+block.Value)
}

// measureGain credits a cache with a lower throughput only if the endpoint has caused it, by its limit or by slower
// calls. Otherwise it stems from other runs, lost workers or overloaded servers (journal/overload.md).
func (trial *blockTrial) measureGain() float64 {
	block, later := &trial.block, &trial.later
	gain := computeGain(block.callTime, later.callTime)
	if later.modelLatency.Value > 0 && 2*later.limitedCount < later.callTime.SampleCount {
		gain = min(gain, computeGain(block.modelLatency, later.modelLatency))
	}
	return gain
}

// isDue first leaves time for pairs to show a cache at no cost.
func (trial *blockTrial) isDue(agentCount int) bool {
	return trial.callCount >= max(trial.dueCallCount, int64(agentCount/2), minCallsBeforeTrial)
}

func (trial *blockTrial) addCall(step world.Step, call trialCall, agentCount int) {
	trial.callCount++
	if trial.lastStep == 0 {
		return
	}
	if step <= trial.lastStep {
		trial.block.addCall(call)
	} else {
		trial.later.addCall(call)
	}
	if trial.later.callTime.SampleCount < float64(agentCount) {
		return
	}
	gain := trial.measureGain()
	if trial.block.callTime.Value == 0 ||
		gain < max(minCacheGain, startScore*trialError/math.Sqrt(float64(agentCount))) {
		gain = 0
	}
	gain = min(1, gain*float64(trial.depth)/float64(trial.depth-1)) // a block's first step misses
	interval := min(trialIntervalFactor*trial.callCount, maxTrialInterval*int64(agentCount))
	*trial = blockTrial{callCount: trial.callCount, dueCallCount: trial.callCount + interval, gain: gain}
}
