package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

func TestAnOutageAfterLongRejectionsOfOneStepCausesNoPause(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 8)
	service.addColdRun(20, 1000, buildModelAt("a"))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.Agent == 7 {
			return rejectCall(0)
		}
		return 2 * time.Second, &pb.CallReport{}
	}
	service.serveCalls(3 * time.Minute) // The others have then reached max_skew.
	service.respond = buildRejection(0)
	service.serveCalls(15 * time.Minute)
	require.Empty(t, service.Pauses)
}

// newServiceWithOutageInCrowd has a crowd of 20 whose model accepted 19 calls of its sixth step.
func newServiceWithOutageInCrowd(t *testing.T) *service {
	service, callCount := newServiceWithoutRuns(t, 4, 8), 0
	service.addColdRun(20, 1, buildModelAt("a"))
	service.injectFault(buildRejection(0), func(Start) bool {
		callCount++
		return callCount > 119
	})
	service.serveCalls(time.Minute)
	return service
}

func TestAnOutageWithinTheStepOfACrowdCausesNoPauseAfterAFailover(t *testing.T) {
	service := newServiceWithOutageInCrowd(t)
	service.failOver().SetLastStep(6)
	service.addWorker(1, 8)
	service.serveCalls(15 * time.Minute)
	require.Empty(t, service.Pauses)
}

func TestAnOutageWithinTheStepOfACrowdCausesNoPauseBehindACachingGateway(t *testing.T) {
	service := newServiceWithOutageInCrowd(t)
	service.answerReplaysFromCache()
	service.serveCalls(15 * time.Minute)
	require.Empty(t, service.Pauses)
}

func TestAnOvertakenStepPausesTheRunBehindAGatewayThatRefusesReplays(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 16)
	service.addColdRun(10, 1000, buildModelAt("a"))
	service.serveCalls(5 * time.Second)
	service.injectFault(buildRejection(0), func(start Start) bool { return start.Agent == 3 })
	service.addFault(buildRefusal(pb.Outcome_OUTCOME_INVALID, 400), func(start Start) bool { return start.IsReplay })
	service.serveCalls(25 * time.Minute)
	require.Len(t, service.Pauses, 1)
}

func TestARejectedLastStepPausesTheRunBehindACachingGateway(t *testing.T) {
	service := newServiceWithRejectedLaggard(t)
	service.addFault(buildResponder(20*time.Millisecond, pb.Outcome_OUTCOME_SUCCEEDED),
		func(start Start) bool { return start.IsReplay && !start.ChangesSeed })
	service.serveCalls(12 * time.Minute)
	require.Len(t, service.Pauses, 1)
}

func TestARejectedStepWithARetryAfterIsSkippedWhileAllAgentsWaitForIt(t *testing.T) {
	for _, retryAfter := range []time.Duration{time.Second, 20 * time.Second} {
		service := newServiceWithoutRuns(t, 4, 8)
		service.addColdRun(20, 1, buildSkippingModel(1, "a"))
		service.injectFault(buildRejection(retryAfter), isFaultyStep)
		service.serveCalls(20 * time.Minute)
		require.Len(t, service.skipped, 1, "Retry-After %v", retryAfter)
	}
}

// No InputRead is answered, as in a run with births.
func TestAStepIsSkippedAlthoughEveryReplayRequestsAnotherModel(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 8)
	service.addColdRun(20, 1, buildSkippingModel(1, "a"))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		latency, report := respondInASecond(start)
		if report.ModelDigest = 1; isFaultyStep(start) {
			latency, report = outagesByName["502"](start)
			report.ModelDigest = 2
		}
		return latency, report
	}
	service.serveCalls(20 * time.Minute)
	require.Len(knownbug.ExpectFailure(t), service.skipped, 1)
}
