package locality

import (
	"math"

	"outstep/internal/world"
)

// depthPerGain makes the misses that remain, one in each block, cost 3% to 6% of the time at any gain up to 0.5.
const depthPerGain = 72

// Conditions holds what the depth of a block depends on.
type Conditions struct {
	// Gain is the result of GainEstimator.GetGain.
	Gain    float64
	MaxSkew world.Step
	// RemainingStepCount is the number of steps from the start of the block to the end of the run.
	RemainingStepCount              world.Step
	AgentCount, ConcurrentCallCount int
}

// ChooseDepth returns the number of steps in the next block. At 1, blocking is pointless.
func ChooseDepth(conditions Conditions) world.Step {
	// The other half of the skew lets a crowd finish one block while the rest of the town runs the next.
	depth := min(depthPerGain*conditions.Gain, float64(conditions.MaxSkew)/2, 16)
	if variantDepth > 0 {
		depth = variantDepth
	}
	// The agents that enter the block last have all remaining steps before them, each as long as the slowest call
	// among their neighbors. That chain must not outlast the work after the block, so blocks shrink toward the end.
	chainLatencies := 1 + math.Log(float64(conditions.AgentCount))/2*Variant("chain", 1)
	stepLatencies := float64(conditions.AgentCount) / float64(max(1, conditions.ConcurrentCallCount))
	share := max(1-chainLatencies/stepLatencies, Variant("share", 0.25))
	finalDepth := Variant("final", 1) * stepLatencies / chainLatencies * 2 * conditions.Gain / (1 - conditions.Gain)
	if float64(conditions.RemainingStepCount) <= finalDepth {
		share = 1
	}
	return max(1, world.Step(min(depth, share*float64(conditions.RemainingStepCount))))
}
