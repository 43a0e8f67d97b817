package order

import (
	"math"

	"outstep/internal/world"
)

const (
	// A small gain gets shallow blocks: the one miss that each block leaves then costs about 1.5% of the time.
	depthPerGain = 128
	// A block may always take minRemainingShare of the remaining steps.
	minRemainingShare = 0.25
	// idleShare is the share of slot time that is lost while the last agents of a run finish their block.
	idleShare = 0.1
	// A block may take shallowDepth steps more than half of the skew.
	shallowDepth = 8
)

// depthConditions holds what the depth of a block depends on.
type depthConditions struct {
	// Gain is the result of gainEstimator.GetGain.
	Gain    float64
	MaxSkew world.Step
	// RemainingStepCount is the number of steps from the start of the block until the run ends or pauses.
	RemainingStepCount              world.Step
	AgentCount, ConcurrentCallCount int
}

// chooseDepth returns the number of steps in the next block.
func chooseDepth(conditions depthConditions) world.Step {
	// Both are in mean latencies. One step of all agents takes stepTime at full concurrency. One step of
	// a group takes chainTime even with free slots, because each agent waits for its slowest neighbor.
	stepTime := float64(conditions.AgentCount) / float64(max(1, conditions.ConcurrentCallCount))
	chainTime := 1 + math.Log(float64(conditions.AgentCount))/2

	// If this is the last block, slots idle while its last agents finish. A further block costs each agent a miss.
	// A hit takes 1 - Gain and a miss 1 + Gain.
	limit := float64(conditions.RemainingStepCount)
	if idleShare*limit*chainTime*(1-conditions.Gain) > 2*conditions.Gain*stepTime {
		// The steps after the block must keep the slots busy for as long as its last agents need to end the run.
		limit *= max(1-chainTime/stepTime, minRemainingShare)
	}
	// The rest of the skew lets a crowd finish one block while the town runs the next. In a shallow block,
	// that is worth less than the misses that it costs.
	maxDepth := min(conditions.MaxSkew, conditions.MaxSkew/2+shallowDepth)
	return max(1, min(world.Step(limit), 1+world.Step(depthPerGain*conditions.Gain), maxDepth))
}
