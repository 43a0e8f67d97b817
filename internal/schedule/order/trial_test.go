package order

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrial_AttributesALowerThroughputOnlyToTheEndpoint(t *testing.T) {
	const agentCount = 1000
	for name, test := range map[string]struct {
		laterCall trialCall
		hasGain   bool
	}{
		"slower calls":            {trialCall{callTime: 2000, modelLatency: 2 * time.Second}, true},
		"lower endpoint limit":    {trialCall{callTime: 2000, modelLatency: time.Second, isLimited: true}, true},
		"fewer slots for the run": {trialCall{callTime: 2000, modelLatency: time.Second}, false},
		"and faster calls":        {trialCall{callTime: 2000, modelLatency: 850 * time.Millisecond}, false},
		"and slightly slower":     {trialCall{callTime: 2000, modelLatency: 1150 * time.Millisecond}, false},
	} {
		trial := blockTrial{lastStep: 8, depth: 8}
		for range agentCount {
			trial.addCall(8, trialCall{callTime: 1000, modelLatency: time.Second}, agentCount)
			trial.addCall(9, test.laterCall, agentCount)
		}
		require.Zero(t, trial.lastStep, name)
		require.Equal(t, test.hasGain, trial.gain > 0, name)
	}
}

func TestTrial_IgnoresTheLimitOfAnEndpointThatOtherRunsFill(t *testing.T) {
	queue, _ := buildQueue(10, []string{"http://model"})
	route := queue.config.Routes.List()[0]
	route.RunningCount = int(route.GetLimits().MaxRunningCount)
	queue.SetRunningCount(route.RunningCount / 3)
	require.True(t, queue.fillsEndpoint())
	queue.SetRunningCount(1)
	require.False(t, queue.fillsEndpoint())
}
