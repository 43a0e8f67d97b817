package rerun

import (
	"math/rand/v2"

	"outstep/internal/world"
)

// DrawSample selects exactly sampleSize of the totalCount agent steps from firstStep on, each equally likely.
// It uses Floyd's algorithm, whose time and memory do not depend on totalCount.
func DrawSample(sampleSize, totalCount int64, firstStep world.Step, agentCount int) func(world.AgentStep) bool {
	isSelected := map[int64]bool{}
	for last := totalCount - sampleSize; last < totalCount; last++ {
		if ordinal := rand.Int64N(last + 1); isSelected[ordinal] {
			isSelected[last] = true
		} else {
			isSelected[ordinal] = true
		}
	}
	return func(step world.AgentStep) bool {
		return isSelected[int64(step.Step-firstStep)*int64(agentCount)+int64(step.Agent)]
	}
}
