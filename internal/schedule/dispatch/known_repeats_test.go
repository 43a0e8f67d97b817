package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/knownbug"
)

func TestCallsOfAModelThatSlowsDownAreNotCanceledForAnotherRun(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 20)
	service.addColdRun(100, 1000, buildModelAt("a"))
	service.serveCalls(time.Minute)
	service.injectFault(buildResponder(20*time.Second, pb.Outcome_OUTCOME_SUCCEEDED),
		func(start Start) bool { return start.Run == 1 })
	service.serveCalls(2 * time.Second)
	service.addColdRun(100, 1000, buildModelAt("b"))
	service.serveCalls(time.Minute)
	require.Zero(knownbug.ExpectFailure(t), service.counts[pb.Outcome_OUTCOME_CANCELED], "canceled healthy calls")
}

func TestSlowStepsThatShareAnEndpointAreNotRepeated(t *testing.T) {
	service, isSlow := newServiceWithoutRuns(t, 4, 8), map[world.AgentStep]bool{}
	service.addRun(32, 1, buildModelAt("a", "b", "c", "d"))
	service.injectFault(buildResponder(18*time.Second, pb.Outcome_OUTCOME_SUCCEEDED), func(start Start) bool {
		isSlow[start.AgentStep] = isSlow[start.AgentStep] || start.URLIndex == 0 && start.Step == 5
		return isSlow[start.AgentStep]
	})
	service.serveCalls(time.Minute)
	require.Zero(knownbug.ExpectFailure(t), service.counts[pb.Outcome_OUTCOME_CANCELED], "canceled healthy calls")
}
