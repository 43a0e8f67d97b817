package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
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
	service := newServiceWithRejectedLaggard(t)
	service.respond = buildRejection(0)
	run := service.failOver()
	run.SetLastStep(3)
	service.addWorker(1, 8)
	service.serveCalls(time.Minute)
	failure, _ := run.FindCurrentFailure()
	require.Equal(t, world.AgentStep{Step: 2}, failure.AgentStep)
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

func TestARejectedStepPausesTheRunOnceReplaysHaveSucceeded(t *testing.T) {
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
	require.GreaterOrEqual(t, len(replays), minOwnFailureCount)
	require.LessOrEqual(t, len(replays), 18, "12 own failures, and a few replays that the 8 steps do not share")
	require.True(t, replays[0].Predicted, "its worker must not save it")
	require.NotEqual(t, replays[0].KeyVariant, replays[1].KeyVariant)
	require.Equal(t, run.savedStepCount+int64(len(replays)), run.ledger.CountCalls())
}

func TestAStepThatOthersOvertakePausesTheRunAfterOneReplay(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 8)
	run := service.addColdRun(20, 1000, buildModelAt("a"))
	service.injectFault(buildRejection(0), func(start Start) bool { return start.Agent == 7 })
	successCount := service.serveCalls(15 * time.Minute)
	require.Len(t, service.Pauses, 1)
	require.EqualValues(t, run.savedStepCount+1, successCount)
}

func TestARejectedStepOfACrowdPausesTheRunAlsoAfterAFailover(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		for _, agent := range []world.AgentIndex{0, 7, 19} {
			service := newServiceWithoutRuns(t, 4, 8)
			service.addColdRun(20, 1, buildModelAt("a"))
			rejected := world.AgentStep{Agent: agent, Step: 5}
			service.injectFault(buildRejection(0), func(start Start) bool { return start.AgentStep == rejected })
			service.serveCalls(20 * time.Second)
			if hasFailover {
				service.failOver().SetLastStep(rejected.Step)
				service.addWorker(1, 8)
			}
			service.serveCalls(11 * time.Minute)
			require.Len(t, service.Pauses, 1, "agent %d, hasFailover %t", agent, hasFailover)
			require.Equal(t, rejected, *service.Pauses[0].Step)
		}
	}
}

func TestReplaysChangeTheirSeedOnlyAfterOneThatMayBeCached(t *testing.T) {
	for latency, expected := range map[time.Duration]bool{time.Second: false, 20 * time.Millisecond: true} {
		service := newServiceWithRejectedLaggard(t)
		var seedChanges []bool
		service.addFault(buildResponder(latency, pb.Outcome_OUTCOME_SUCCEEDED), func(start Start) bool {
			if start.IsReplay {
				seedChanges = append(seedChanges, start.ChangesSeed)
			}
			return start.IsReplay
		})
		service.serveCalls(12 * time.Minute)
		require.False(t, seedChanges[0], "replay latency %v", latency)
		require.NotEmpty(t, seedChanges[1:])
		require.NotContains(t, seedChanges[1:], !expected, "replay latency %v", latency)
	}
}

func (service *service) answerReplaysFromCache() {
	respond := service.respond
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.IsReplay {
			return 20 * time.Millisecond, &pb.CallReport{}
		}
		return respond(start)
	}
}

func TestAnOutageBehindACachingGatewayCausesNoPause(t *testing.T) {
	service := newServiceWithRejectedLaggard(t)
	service.respond = buildRejection(0)
	service.answerReplaysFromCache()
	service.requireRecovery(service.runs[0])
}

func TestAnOutageOfErrorsBehindACachingGatewaySkipsNoStep(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		service := newServiceWithoutRuns(t, 1, 8)
		run := service.addColdRun(1, 1, buildSkippingModel(100, "a"))
		service.respond = respondInASecond
		service.serveCalls(5 * time.Second)
		service.respond = outagesByName["502"]
		service.answerReplaysFromCache()
		if hasFailover {
			run = service.failOver()
			service.addWorker(1, 8)
		}
		service.serveCalls(2 * time.Hour)
		service.requireRecovery(run)
		require.Empty(t, service.skipped)
	}
}

func TestAStepIsSkippedAtANewURLThatHasNoOtherStepToServe(t *testing.T) {
	service := newServiceWithoutRuns(t, 1, 8)
	run := service.addColdRun(20, 1, buildSkippingModel(0, "a"))
	service.injectFault(outagesByName["not JSON"], isFaultyStep)
	service.serveCalls(5 * time.Minute)
	require.Len(t, service.Pauses, 1)
	run.SetModel(buildSkippingModel(1, "b"))
	run.Resume()
	service.serveCalls(5 * time.Minute)
	require.Len(t, service.Pauses, 1)
	require.Equal(t, []world.AgentStep{faultyStep}, service.skipped)
}

func TestAnOvertakenStepPausesTheRunAlthoughItsAgentsReplayFails(t *testing.T) {
	for agent := range world.AgentIndex(10) {
		service := newServiceWithoutRuns(t, 2, 16)
		service.addColdRun(10, 1000, buildModelAt("a"))
		service.respond = buildResponder(300*time.Millisecond, pb.Outcome_OUTCOME_SUCCEEDED)
		service.serveCalls(5 * time.Second)
		service.injectFault(buildRejection(0), func(start Start) bool { return start.Agent == agent })
		service.serveCalls(25 * time.Minute)
		assert.Len(t, service.Pauses, 1, "agent=%d", agent)
	}
}

func TestAStepOfAStalledCrowdTakesAnExactNumberOfAttemptsAndReplays(t *testing.T) {
	service, attemptCount, replayCount := newServiceWithoutRuns(t, 1, 8), 0, 0
	service.addColdRun(2, 1, buildModelAt("a"))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.IsReplay {
			replayCount++
		} else if start.AgentStep == (world.AgentStep{Agent: 1, Step: 5}) {
			attemptCount++
			return refusalsByName["not JSON"](start)
		}
		return time.Millisecond, &pb.CallReport{}
	}
	service.serveCalls(time.Minute)
	require.Len(t, service.Pauses, 1)
	const burstCount = 1
	assert.Equal(t, 2*minOwnFailureCount+burstCount, attemptCount, "5 without a witness, 5 own ones and a burst")
	assert.Equal(t, minOwnFailureCount, replayCount, "one witness for each own failure")
}

func TestAReplayMayFailAfterAnUnloadHasRemovedTheFailingAgent(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 16)
	run := service.addColdRun(20, 1, buildModelAt("a"))
	service.injectFault(outagesByName["502"], func(start Start) bool {
		return start.IsReplay || start.AgentStep == world.AgentStep{Agent: 19, Step: 3}
	})
	for run.replay.call == nil {
		service.serveCalls(time.Millisecond)
	}
	run.hasBirths = true
	run.Unload(&pb.RunSpec{AgentCount: 1})
	service.serveCalls(time.Minute)
	require.Less(t, len(run.agents), 20)
	require.Positive(t, run.replay.failureDelay)
}

func TestAStepIsSkippedAlthoughOnlyTheFirstCallsWereSlow(t *testing.T) {
	service, failing := newServiceWithoutRuns(t, 1, 32), world.AgentStep{Step: 6}
	service.addColdRun(20, 1, buildSkippingModel(1, "a")).SetLastStep(8)
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.AgentStep == failing {
			return outagesByName["502"](start)
		} else if start.Step == 1 && !start.IsReplay {
			return 3 * time.Second, &pb.CallReport{}
		}
		return time.Millisecond, &pb.CallReport{}
	}
	service.serveCalls(5 * time.Minute)
	require.Equal(t, []world.AgentStep{failing}, service.skipped)
}
