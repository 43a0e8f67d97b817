package order

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestChooseDepth(t *testing.T) {
	for name, testCase := range map[string]struct {
		modify   func(*depthConditions)
		expected world.Step
	}{
		"large gain":         {func(*depthConditions) {}, 40},
		"small gain":         {func(c *depthConditions) { c.Gain = 0.05 }, 7},
		"no gain":            {func(c *depthConditions) { c.Gain = 0 }, 1},
		"small skew":         {func(c *depthConditions) { c.MaxSkew = 8 }, 8},
		"lockstep":           {func(c *depthConditions) { c.MaxSkew = 1 }, 1},
		"end with few slots": {func(c *depthConditions) { c.RemainingStepCount = 12 }, 12},
		"end with many":      {func(c *depthConditions) { c.RemainingStepCount, c.ConcurrentCallCount = 12, 4000 }, 3},
		"past the budget":    {func(c *depthConditions) { c.RemainingStepCount = -2 }, 1},
	} {
		conditions := depthConditions{
			Gain: 0.4, MaxSkew: 64, RemainingStepCount: 5000, AgentCount: 20_000, ConcurrentCallCount: 1000,
		}
		testCase.modify(&conditions)
		require.Equal(t, testCase.expected, chooseDepth(conditions), name)
	}
}
