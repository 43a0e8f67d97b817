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

func TestAnOutageAfterBriefRejectionsOfOneStepCausesNoPause(t *testing.T) {
	service := newServiceWithoutRuns(t, 1, 4)
	service.addRun(40, 0, buildModelAt("a"))
	outageTime := service.now + 15*time.Second
	service.injectFault(func(Start) (time.Duration, *pb.CallReport) { return rejectCall(0) }, func(start Start) bool {
		return start.Agent == 0 || service.now >= outageTime
	})
	service.serveCalls(12 * time.Minute)
	require.Empty(t, service.Pauses)
}
