package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireRecovery lets an outage last for several retry timeouts, and ends it.
func (service *service) requireRecovery(run *Run) {
	service.t.Helper()
	service.serveCalls(35 * time.Minute)
	require.Empty(service.t, service.Pauses)
	savedCount := run.savedStepCount
	service.respond = respondInASecond
	service.serveCalls(20 * time.Second)
	require.Greater(service.t, run.savedStepCount, savedCount+1)
}

func TestAnOutageThatBeginsWithinTheStepOfACrowdCausesNoPause(t *testing.T) {
	for _, acceptedCount := range []int{110, 119} {
		service, callCount := newServiceWithoutRuns(t, 4, 8), 0
		run := service.addColdRun(20, 1, buildModelAt("a"))
		service.injectFault(buildRejection(0), func(Start) bool {
			callCount++
			return callCount > acceptedCount
		})
		service.requireRecovery(run)
	}
}

func TestAnOutageCausesNoPauseAfterAFailover(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 8)
	service.addColdRun(20, 1000, buildModelAt("a"))
	service.injectFault(buildRejection(0), func(start Start) bool { return start.Agent == 7 })
	service.serveCalls(5 * time.Minute)
	service.respond = buildRejection(0)
	run := service.failOver()
	service.addWorker(1, 8)
	service.serveCalls(time.Minute)
	failure, _ := run.FindCurrentFailure()
	require.EqualValues(t, 7, failure.Agent)
	service.requireRecovery(run)
}

func TestTheSuccessesOfAnotherRunDoNotPauseARejectedOne(t *testing.T) {
	service, model := newServiceWithoutRuns(t, 4, 8), buildModelAt("a")
	model.MaxCallsPerSecond = 1
	service.addColdRun(10, 1000, model)
	run := service.addColdRun(2, 1000, buildModelAt("a"))
	service.serveCalls(5 * time.Second)
	service.injectFault(buildRejection(0), func(start Start) bool { return start.Run == run.uid })
	service.requireRecovery(run)
}

func TestARejectedStepPausesTheRunOnceTwoReplaysHaveSucceeded(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 8)
	run := service.addColdRun(20, 1, buildModelAt("a"))
	var replays []Start
	service.injectFault(buildRejection(0), func(start Start) bool {
		if start.IsReplay {
			replays = append(replays, start)
		}
		return start.Agent < 8 && start.Step == 5
	})
	service.serveCalls(11 * time.Minute)
	require.Len(t, service.Pauses, 1)
	require.Len(t, replays, 2)
	require.True(t, replays[0].Predicted, "its worker must not save it")
	require.NotEqual(t, replays[0].KeyVariant, replays[1].KeyVariant)
	require.Equal(t, run.savedStepCount+2, run.ledger.CountCalls())
}
