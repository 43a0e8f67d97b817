package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestTheAgeOfAStepCoversFailedAndLostAttempts(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, nil)
	start, firstStartTime := fixture.takeOneStart(0), fixture.now
	requireAge := func(phase Phase) {
		step := run.ListBlockingSteps(fixture.now, 1)[0]
		require.Equal(t, phase, step.Phase)
		require.Equal(t, fixture.now-firstStartTime, step.Age)
	}
	fixture.takeStarts(time.Second)
	fixture.addWorker(2, 1)
	fixture.RemoveWorker(fixture.now, start.Worker)
	for range 3 {
		start = fixture.takeOneStart(time.Minute)
		requireAge(PhaseRunning)
		fixture.reportOutcome(start, pb.Outcome_OUTCOME_FAILED)
		requireAge(PhaseBackoff)
	}
	start = fixture.takeOneStart(time.Minute)
	fixture.saveSteps(start)
	fixture.takeOneStart(0)
	firstStartTime = fixture.now
	requireAge(PhaseRunning)
}

func TestAFailureIsCurrentUntilItsStepIsSaved(t *testing.T) {
	fixture := newFixture(t, 2)
	run := fixture.addIsolatedAgents(2, nil)
	failed := fixture.takeStarts(0)
	var repeated []Start
	for _, start := range failed {
		fixture.reportOutcome(start, pb.Outcome_OUTCOME_INVALID)
		repeated = append(repeated, fixture.takeOneStart(time.Second))
	}
	for _, index := range []int{1, 0} {
		failure, ok := run.FindCurrentFailure()
		require.True(t, ok)
		require.Equal(t, failed[index].AgentStep, failure.AgentStep)
		require.Equal(t, time.Duration(2-index)*time.Second, fixture.now-failure.Time)
		fixture.saveSteps(repeated[index])
	}
	_, ok := run.FindCurrentFailure()
	require.False(t, ok)
}

func TestATaskThatAMovingWorkerDropsIsNoFailure(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, nil)
	dropped := fixture.takeOneStart(0)
	fixture.addWorker(dropped.Worker, 1)
	require.Equal(t, dropped.AgentStep, fixture.takeOneStart(MaxReconnectTimeout).AgentStep)
	_, hasFailure := run.FindCurrentFailure()
	require.False(t, hasFailure)
	require.Zero(t, fixture.statistics.LostCallCount)
}
