package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func TestRecoveryTimeoutGrowsOnlyWithTheSavedCalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const (
		maxTimePerCall = recoveryTimeout / stepCount
		timeoutMessage = "no progress: a run is not complete, 2m0s after the last fault"
	)
	simulateRun := func(runStepCount int32, latency time.Duration, idleRate float64) (ended *Simulation, err error) {
		_, err = runScript(firstIdleSeed+*firstSeed, getLog(), func(s *Simulation) {
			ended, s.operators[0].stepCount = s, runStepCount
			// There is a worker for each agent, and no call fails or is cached, so latency sets the rate of calls.
			s.agentCount, s.failureRate, s.cachedAgents = 2, 0, nil
			s.minLatency, s.maxLatency, s.maxConnectDelay = latency, latency, time.Millisecond
			s.idleRate, s.neverWakeRate, s.longestPeriodRate = idleRate, 1, 0
		})
		return ended, err
	}

	t.Run("long run above the required rate", func(t *testing.T) {
		s, err := simulateRun(2*stepCount, maxTimePerCall*9/10, 0)
		require.NoError(t, err)
		require.Greater(t, s.now, recoveryTimeout*3/2)
	})
	t.Run("long run below the required rate", func(t *testing.T) {
		_, err := simulateRun(2*stepCount, maxTimePerCall*11/10, 0)
		require.ErrorContains(t, err, timeoutMessage)
	})
	t.Run("only idle steps exceed the required rate", func(t *testing.T) {
		s, err := simulateRun(100*stepCount, maxTimePerCall*11/10, 1)
		require.ErrorContains(t, err, timeoutMessage)
		var savedStepCount int64
		for _, shard := range s.history {
			for _, run := range shard.runs {
				savedStepCount += run.countSavedSteps()
			}
		}
		require.Greater(t, savedStepCount, int64(stepCount*s.agentCount))
	})
}
