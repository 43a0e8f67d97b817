package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/knownbug"
)

func TestSlowStepsThatShareAWorkerAreNotRepeated(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 8)
	service.addRun(32, 1, buildModelAt("a"))
	isSlow := map[world.AgentStep]bool{}
	service.injectFault(buildResponder(18*time.Second, pb.Outcome_OUTCOME_SUCCEEDED), func(start Start) bool {
		isSlow[start.AgentStep] = isSlow[start.AgentStep] || start.Worker == 1 && start.Step == 5
		return isSlow[start.AgentStep]
	})
	service.serveCalls(time.Minute)
	require.Zero(knownbug.ExpectFailure(t), service.counts[pb.Outcome_OUTCOME_CANCELED], "canceled healthy calls")
}
