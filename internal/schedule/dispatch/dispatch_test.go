package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestLowestStepStartsFirst(t *testing.T) {
	fixture := newFixture(t, 2)
	fixture.addIsolatedAgents(3, nil)
	starts := fixture.takeStarts(0)
	straggler, current := starts[0], starts[1]
	for range 10 {
		fixture.saveSteps(current)
		current = fixture.takeOneStart(0)
	}
	fixture.saveSteps(straggler)
	require.Equal(t, world.AgentStep{Agent: 0, Step: 2}, fixture.takeOneStart(0).AgentStep)
}

func TestSlotIsRefilledBeforeTheStepIsSaved(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(2, nil)
	for range 2 {
		fixture.reportOutcome(fixture.takeOneStart(0), pb.Outcome_OUTCOME_SUCCEEDED)
	}
	require.Empty(t, fixture.takeStarts(time.Hour), "an unsaved result keeps its lease")
	require.Equal(t, PhaseSaving, run.GetStepStatus(fixture.now, 0).Phase)
}

func TestSkewLimitThrottlesAndNamesTheStraggler(t *testing.T) {
	fixture := newFixture(t, 2)
	run := fixture.addIsolatedAgents(2, nil)
	starts := fixture.takeStarts(0)
	fixture.saveSteps(starts[1])
	for range 63 {
		fixture.saveSteps(fixture.takeOneStart(0))
	}
	require.Empty(t, fixture.takeStarts(time.Minute))
	require.Equal(t, StepStatus{AgentStep: world.AgentStep{Agent: 1, Step: 65}, Phase: PhaseThrottled},
		run.GetStepStatus(fixture.now, 1))
	require.Equal(t,
		[]StepStatus{{AgentStep: starts[0].AgentStep, Phase: PhaseRunning, WorkerName: "worker", Age: time.Minute}},
		run.ListBlockingSteps(fixture.now, 5))
	fixture.saveSteps(starts[0])
	require.Len(t, fixture.takeStarts(0), 2)
}

func TestRunsShareSlotsMaxMinFairly(t *testing.T) {
	fixture := newFixture(t, 500, 500)
	first := fixture.addIsolatedAgents(1000, nil)
	starts := fixture.takeStarts(0)
	require.Len(t, starts, 1000)
	second, small := fixture.addIsolatedAgents(1000, nil), fixture.addIsolatedAgents(100, nil)
	fixture.saveSteps(starts...)
	fixture.takeStarts(0)
	require.Equal(t, []int{450, 450, 100},
		[]int{first.callCounts.running, second.callCounts.running, small.callCounts.running})
}

func TestConcurrencyLimit(t *testing.T) {
	fixture := newFixture(t, 10)
	run := fixture.addIsolatedAgents(10, &pb.Model{MaxConcurrentCalls: 3})
	starts := fixture.takeStarts(time.Minute)
	require.Len(t, starts, 3)
	fixture.saveSteps(starts[0])
	fixture.takeOneStart(0)
	run.SetModel(&pb.Model{MaxConcurrentCalls: 5})
	require.Len(t, fixture.takeStarts(0), 2)
}

func TestRateLimitDoesNotAccumulateWhileIdle(t *testing.T) {
	fixture := newFixture(t, 1000)
	run := fixture.addIsolatedAgents(1000, &pb.Model{MaxCallsPerSecond: 20})
	require.InDelta(t, 200, len(fixture.takeStarts(10*time.Second)), 1)
	run.Pause()
	require.Empty(t, fixture.takeStarts(time.Hour))
	run.Resume()
	require.InDelta(t, 20, len(fixture.takeStarts(time.Second)), 1)
}

func TestRemovedRunHoldsSlotsUntilItsCallsEnd(t *testing.T) {
	fixture := newFixture(t, 1)
	removed := fixture.addIsolatedAgents(2, nil)
	start := fixture.takeOneStart(0)
	fixture.addIsolatedAgents(1, nil)
	fixture.RemoveRun(removed)
	require.Empty(t, fixture.takeStarts(time.Minute))
	require.Equal(t, []Assignment{start.Assignment}, fixture.Cancels)
	fixture.reportOutcome(start, pb.Outcome_OUTCOME_CANCELED)
	require.Equal(t, world.RunUID(2), fixture.takeOneStart(0).Run)
}

func TestBlockingStepsAreOrderedByStepAndAge(t *testing.T) {
	fixture := newFixture(t, 4)
	run := fixture.addIsolatedAgents(4, nil)
	starts := fixture.takeStarts(0)
	for _, agent := range []int{2, 0, 1} {
		fixture.saveSteps(starts[agent])
		fixture.takeOneStart(time.Second)
	}
	steps := run.ListBlockingSteps(fixture.now, 3)
	require.Equal(t, []world.AgentIndex{3, 2, 0},
		[]world.AgentIndex{steps[0].Agent, steps[1].Agent, steps[len(steps)-1].Agent})
}

func TestBlockingStepsIncludeBackoffsAndQueuedSteps(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(4, nil)
	fixture.reportOutcome(fixture.takeOneStart(0), pb.Outcome_OUTCOME_FAILED)
	fixture.takeOneStart(time.Millisecond)
	var phases []Phase
	for _, step := range run.ListBlockingSteps(fixture.now, 10) {
		phases = append(phases, step.Phase)
	}
	require.Equal(t, []Phase{PhaseBackoff, PhaseRunning, PhaseReady, PhaseReady}, phases)
}

func TestLargeRunStartsEveryStepCellByCell(t *testing.T) {
	const minGridAgentCount = 50_000 // of package order
	fixture := newFixture(t, minGridAgentCount)
	states := make([]world.State, minGridAgentCount)
	for agent := range int32(len(states)) {
		states[agent].Position = world.Position{X: agent % 2 * (world.MaxCoordinate - 1), Y: world.MaxCoordinate - 1}
	}
	spec := &pb.RunSpec{
		Steps: 1, AgentCount: minGridAgentCount,
		Width: world.MaxCoordinate, Height: world.MaxCoordinate, MaxSkew: 1,
	}
	startRun(fixture.Dispatcher, spec, buildBoard(spec, states))
	starts := fixture.takeStarts(0)
	require.Len(t, starts, len(states))
	require.True(t, slices.IsSortedFunc(starts, func(a, b Start) int { return int(a.Agent%2 - b.Agent%2) }))
}

func TestStepAtTheSkewLimitSurvivesTheReuseOfItsBucket(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(3, nil)
	for range world.MaxSkew {
		run.Advance(2, run.board.GetState(2))
	}
	run.Advance(1, run.board.GetState(1))
	fixture.saveSteps(fixture.takeOneStart(0))
	fixture.addWorker(2, 5)
	require.Len(t, fixture.takeStarts(0), 3)
}
