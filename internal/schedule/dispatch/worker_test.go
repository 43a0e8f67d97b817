package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestLostWorkerRepeatsOnlyUnsavedSteps(t *testing.T) {
	fixture := newFixture(t, 3)
	run := fixture.addRun(3, 1, nil)
	starts := fixture.takeStarts(0)
	fixture.reportOutcome(starts[1], pb.Outcome_OUTCOME_SUCCEEDED)
	fixture.addWorker(2, 3)
	fixture.RemoveWorker(fixture.now, 1)
	fixture.saveSteps(starts[0])

	repeated := fixture.takeStarts(minReconnectTimeout)
	require.Len(t, repeated, 2)
	require.ElementsMatch(t, []world.AgentStep{starts[1].AgentStep, starts[2].AgentStep},
		[]world.AgentStep{repeated[0].AgentStep, repeated[1].AgentStep})
	require.Equal(t, Statistics{WorkerCount: 1, SlotCount: 3, BusySlotCount: 2, DemandedSlotCount: 2, LostCallCount: 2},
		fixture.GetStatistics())
	require.EqualValues(t, 5, run.ledger.CountCalls())
}

func TestAnnouncedCallsAreNotRepeated(t *testing.T) {
	fixture := newFixture(t, 5)
	run := fixture.addIsolatedAgents(2, nil)
	starts := fixture.takeStarts(0)
	fixture.addWorker(1, 5, starts...)
	require.Empty(t, fixture.takeStarts(time.Minute), "after a reconnection")
	require.EqualValues(t, 2, run.ledger.CountCalls())

	fixture.failOver()
	fixture.addWorker(1, 5, starts...)
	require.Empty(t, fixture.takeStarts(time.Minute), "after a failover")
	fixture.reportOutcome(starts[0], pb.Outcome_OUTCOME_FAILED)
	retry := fixture.takeOneStart(time.Second)
	require.Equal(t, starts[0].AgentStep, retry.AgentStep)
	require.NotEqual(t, starts[0].Call, retry.Call)
}

func TestAnnouncedCallMayLieAheadOfTheScoreboard(t *testing.T) {
	fixture := newFixture(t)
	run := fixture.addIsolatedAgents(1, nil)
	ahead := Start{Assignment: Assignment{1, 7}, Run: 1, AgentStep: world.AgentStep{Step: 2}}
	ended := Start{Assignment: Assignment{1, 8}, Run: 99, AgentStep: world.AgentStep{Step: 2}}
	fixture.addWorker(1, 5, ahead, ended)
	run.Advance(0, run.board.GetState(0))
	require.Empty(t, fixture.takeStarts(time.Minute))
	require.Equal(t, []Assignment{ended.Assignment}, fixture.Cancels)
}

func TestDrainedWorkerIsIdleOnceItsResultsAreSaved(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.addIsolatedAgents(2, nil)
	start := fixture.takeOneStart(0)
	fixture.DrainWorker(1)
	fixture.reportOutcome(start, pb.Outcome_OUTCOME_SUCCEEDED)
	require.Empty(t, fixture.takeStarts(time.Minute))
	require.False(t, fixture.IsWorkerIdle(1))
	fixture.saveSteps(start)
	require.True(t, fixture.IsWorkerIdle(1))
}

func TestWorkerThatCannotReachTheModelIsAvoidedAndRecovers(t *testing.T) {
	fixture := newFixture(t, 10, 10)
	fixture.addIsolatedAgents(100, nil)
	countBrokenWorkerCalls := func(isBroken bool) (callCount int) {
		for range 1000 {
			for _, start := range fixture.takeStarts(100 * time.Millisecond) {
				if start.Worker == 1 {
					callCount++
				}
				if start.Worker == 1 && isBroken {
					fixture.reportOutcome(start, pb.Outcome_OUTCOME_UNREACHABLE)
				} else {
					fixture.saveSteps(start)
				}
			}
		}
		return callCount
	}
	require.Less(t, countBrokenWorkerCalls(true), 500)
	require.Greater(t, countBrokenWorkerCalls(false), 9000)
}

func TestFullWorkerHoldsOneWaitingTask(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(100, nil)
	starts := fixture.takeStarts(time.Minute)
	require.Len(t, starts, 2)
	require.Equal(t, []int{1, 1}, []int{fixture.GetStatistics().BusySlotCount, run.GetStatistics().RunningCallCount})

	fixture.saveSteps(starts[0])
	waiting := fixture.takeOneStart(time.Second)
	require.Equal(t, time.Second, run.GetStepStatus(fixture.now, starts[1].Agent).Age)
	fixture.sendReport(waiting, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_CANCELED, Unbilled: true})
	require.Equal(t, waiting.AgentStep, fixture.takeOneStart(0).AgentStep)
	require.EqualValues(t, 3, run.ledger.CountCalls())
}

func TestNoPrefetchWhereStartTimesMatter(t *testing.T) {
	for _, models := range [][]*pb.Model{
		{{MaxCallsPerSecond: 1000}}, {{MaxConcurrentCalls: 5}}, {nil, nil},
	} {
		fixture := newFixture(t, 1)
		for _, model := range models {
			fixture.addIsolatedAgents(100, model)
		}
		fixture.takeOneStart(time.Minute)
	}
}

func TestEveryEventIsAcceptedBeforeTheRunIsLoaded(t *testing.T) {
	for outcome := range pb.Outcome_name {
		fixture := newFixture(t)
		spec, _ := buildRow(2, 1, &pb.Model{HedgeBudget: 1, PredictionBudget: 1})
		run := fixture.AddRun(&pb.Run{Uid: 1, Spec: spec})
		first := Start{Assignment: Assignment{1, 7}, Run: 1, AgentStep: world.AgentStep{Agent: 0, Step: 2}}
		second := Start{Assignment: Assignment{1, 8}, Run: 1, AgentStep: world.AgentStep{Agent: 1, Step: 2}}
		fixture.addWorker(1, 5, first, second)
		fixture.reportOutcome(first, pb.Outcome(outcome))
		require.Empty(t, fixture.takeStarts(time.Minute))
		require.Empty(t, run.ListBlockingSteps(fixture.now, 5))
		require.Equal(t, 1, run.GetStatistics().RunningCallCount)
		run.Pause()
		run.Resume()
		fixture.RemoveWorker(fixture.now, 1)
		require.Empty(t, fixture.takeStarts(time.Minute))
		fixture.RemoveRun(run)
	}
}

func TestWorkerThatReconnectsInTimeRepeatsNoCall(t *testing.T) {
	fixture := newFixture(t, 20)
	run := fixture.addIsolatedAgents(20, nil)
	starts := fixture.takeStarts(0)
	fixture.addWorker(2, 20)
	for range 3 {
		fixture.RemoveWorker(fixture.now, 1)
		require.Empty(t, fixture.takeStarts(190*time.Millisecond))
		fixture.addWorker(1, 20, starts...)
	}
	require.Empty(t, fixture.takeStarts(time.Minute))
	require.EqualValues(t, 20, run.ledger.CountCalls())
}

func TestExpiredSessionIsNotAwaitedAgain(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.addIsolatedAgents(1, nil)
	fixture.takeOneStart(0)
	fixture.addWorker(2, 1)
	fixture.ExpireWorker(fixture.now, 1)
	fixture.takeOneStart(commitTimeout)
}

func TestReconnectTimeoutGrowsWithTheRoundTripTime(t *testing.T) {
	for roundTripMilliseconds, timeoutMilliseconds := range map[time.Duration]time.Duration{0: 200, 30: 350, 900: 500} {
		fixture := newFixture(t)
		fixture.AddWorker(fixture.now, &pb.Announcement{
			WorkerId: 1, SlotCount: 1, RoundTripTime: durationpb.New(roundTripMilliseconds * time.Millisecond),
		})
		fixture.addIsolatedAgents(1, nil)
		fixture.takeOneStart(0)
		fixture.addWorker(2, 1)
		fixture.RemoveWorker(fixture.now, 1)
		require.Empty(t, fixture.takeStarts(timeoutMilliseconds*time.Millisecond-1))
		fixture.takeOneStart(1)
	}
}

func TestWorkersThatReconnectInTurnRepeatNoCall(t *testing.T) {
	fixture := newFixture(t, 5, 5, 5, 5, 5)
	fixture.addIsolatedAgents(5, nil)
	starts := fixture.takeStarts(0)
	for _, start := range starts {
		fixture.RemoveWorker(fixture.now, start.Worker)
	}
	for _, start := range starts[:4] {
		require.Empty(t, fixture.takeStarts(110*time.Millisecond))
		fixture.addWorker(start.Worker, 5, start)
	}
	require.Equal(t, starts[4].AgentStep, fixture.takeOneStart(60*time.Millisecond).AgentStep, "the last has crashed")
}

func TestCancelForAnEndedSessionDoesNotReachTheNext(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.addIsolatedAgents(1, nil)
	start := fixture.takeOneStart(0)
	fixture.DiscardCall(fixture.now, start.Worker, start.Call)
	fixture.addWorker(start.Worker, 1, start)
	fixture.takeStarts(0)
	require.Len(t, fixture.rechecks, 1)
	require.Empty(t, fixture.Cancels)
}
