package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// buildRecheck returns the recheck of a call that worker 1 holds for run 1.
func buildRecheck(id CallID, agent world.AgentIndex, step world.Step) Start {
	return Start{
		Assignment: Assignment{1, id}, Run: 1, AgentStep: world.AgentStep{Agent: agent, Step: step}, Recheck: true,
	}
}

func (fixture *fixture) announceResults(slotCount int32, finished ...Start) {
	announcement := &pb.Announcement{WorkerId: 1, SlotCount: slotCount}
	for _, start := range finished {
		announcement.Calls = append(announcement.Calls, announceCall(start, true))
	}
	fixture.AddWorker(fixture.now, announcement)
}

func TestRecheckNeedsNeitherStartNorResumeNorASlot(t *testing.T) {
	fixture := newFixture(t)
	spec, board := buildRow(2, 1000, nil)
	run := fixture.AddRun(&pb.Run{Uid: 1, Spec: spec})
	run.Pause()
	saved, next := buildRecheck(7, 0, 1), buildRecheck(8, 0, 2)
	fixture.addWorker(1, 1, saved, next)
	require.Empty(t, fixture.takeStarts(time.Second))
	require.Empty(t, fixture.rechecks)

	board.Advance(0, board.GetState(0))
	run.Load(board)
	fixture.addWorker(2, 1)
	require.Empty(t, fixture.takeStarts(time.Second))
	require.Equal(t, []Start{next}, fixture.rechecks)
	require.Equal(t, []Assignment{saved.Assignment}, fixture.Cancels)

	run.Resume()
	require.Empty(t, fixture.takeStarts(time.Second))
	run.Start()
	require.Equal(t, world.AgentStep{Agent: 1, Step: 1}, fixture.takeOneStart(0).AgentStep)
}

func TestRecheckWaitsUntilTheStepIsReleased(t *testing.T) {
	fixture := newFixture(t)
	fixture.addRun(2, 1, nil)
	ahead := buildRecheck(7, 0, 2)
	fixture.announceResults(2, ahead)
	starts := fixture.takeStarts(0)
	fixture.saveSteps(starts[0])
	require.Empty(t, fixture.takeStarts(time.Second))
	require.Empty(t, fixture.rechecks)
	fixture.saveSteps(starts[1])
	require.Equal(t, world.AgentStep{Agent: 1, Step: 2}, fixture.takeOneStart(time.Second).AgentStep)
	require.Equal(t, []Start{ahead}, fixture.rechecks)
}

func TestEverySessionGetsItsOwnRechecks(t *testing.T) {
	const callCount = 3 * maxStartsPerDecision
	fixture := newFixture(t, callCount)
	fixture.addIsolatedAgents(callCount, nil)
	starts := fixture.takeStarts(0)
	for sessionCount := 1; sessionCount <= 2; sessionCount++ {
		fixture.addWorker(1, callCount, starts...) // This session ends before the next decision.
		fixture.addWorker(1, callCount, starts...)
		require.Empty(t, fixture.takeStarts(0))
		require.Len(t, fixture.rechecks, sessionCount*callCount)
	}
}

func TestAReturnedRecheckIsSentAgainUntilItsStepIsSaved(t *testing.T) {
	fixture := newFixture(t)
	fixture.addIsolatedAgents(1, nil)
	announced := buildRecheck(7, 0, 1)
	fixture.addWorker(1, 1, announced)
	require.Empty(t, fixture.takeStarts(0))
	fixture.RepeatRecheck(1, announced.Call)
	require.Empty(t, fixture.takeStarts(0))
	require.Equal(t, []Start{announced, announced}, fixture.rechecks)

	fixture.RepeatRecheck(1, announced.Call)
	fixture.saveSteps(announced)
	fixture.takeStarts(0)
	require.Len(t, fixture.rechecks, 2)
}

func TestDiscardedCallIsRepeatedOnceItsSlotIsFree(t *testing.T) {
	fixture := newFixture(t)
	fixture.addIsolatedAgents(1, nil)
	stale := buildRecheck(7, 0, 1)
	fixture.addWorker(1, 1, stale)
	fixture.takeStarts(0)
	fixture.DiscardCall(fixture.now, 1, stale.Call)
	require.Empty(t, fixture.takeStarts(time.Second))
	fixture.reportOutcome(stale, pb.Outcome_OUTCOME_SUCCEEDED)
	require.Equal(t, stale.AgentStep, fixture.takeOneStart(0).AgentStep)
}

func TestResultsThatGetNoRecheckAreCanceled(t *testing.T) {
	fixture := newFixture(t)
	run := fixture.addIsolatedAgents(1, nil)
	run.Advance(0, run.GetState(0))
	saved, savedLater, unknown := buildRecheck(7, 0, 1), buildRecheck(8, 0, 2), buildRecheck(9, 0, 1)
	unknown.Run = 99
	fixture.announceResults(0, saved, savedLater, unknown)
	run.Advance(0, run.GetState(0))
	fixture.takeStarts(0)
	require.Empty(t, fixture.rechecks)
	require.Equal(t, []Assignment{saved.Assignment, unknown.Assignment, savedLater.Assignment}, fixture.Cancels)
	require.True(t, fixture.IsWorkerIdle(1))
}

func TestDrainKeepsAResultThatARollbackBlockedUntilItsEnd(t *testing.T) {
	fixture := newFixture(t)
	spec, board := buildRow(2, 1000, nil)
	run := fixture.AddRun(&pb.Run{Uid: 1, Spec: spec})
	released, blocked := buildRecheck(7, 0, 1), buildRecheck(8, 1, 5)
	fixture.announceResults(1, released, blocked)
	fixture.DrainWorker(1)
	run.Load(board)
	fixture.takeStarts(time.Second)
	require.False(t, fixture.IsWorkerIdle(1), "the scoreboard may lag until Start")
	run.Start()
	fixture.takeStarts(0)
	require.Equal(t, []Start{released}, fixture.rechecks)
	require.False(t, fixture.IsWorkerIdle(1))
	require.Empty(t, fixture.Cancels, "the blocked step may be released before the drain ends")

	run.Advance(0, run.GetState(0))
	fixture.takeStarts(0)
	require.True(t, fixture.IsWorkerIdle(1))
}

func TestQueuedRecheckOfASavedCallReachesNoLaterCall(t *testing.T) {
	const agentCount = 4 * maxStartsPerDecision
	queueRechecks := map[string]func(*fixture, []Start){
		"announced": func(fixture *fixture, starts []Start) { fixture.announceResults(1, starts...) },
		"overdue": func(fixture *fixture, _ []Start) {
			for range 2 {
				fixture.now += unsavedResultInterval
				fixture.Decide(fixture.now)
			}
		},
	}
	for name, queueRecheck := range queueRechecks {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(t, agentCount)
			run := fixture.addIsolatedAgents(agentCount, nil)
			starts := fixture.takeStarts(0)
			for _, start := range starts {
				fixture.reportOutcome(start, pb.Outcome_OUTCOME_SUCCEEDED)
			}
			queueRecheck(fixture, starts)
			fixture.saveLedger(run)
			require.Greater(t, len(fixture.recheckQueue), maxStartsPerDecision)
			saved := starts[agentCount-1]
			run.Advance(saved.Agent, run.GetState(saved.Agent))
			next := fixture.takeOneStart(0)
			require.NotEmpty(t, fixture.rechecks)
			for _, recheck := range fixture.rechecks {
				require.NotEqual(t, next.Call, recheck.Call)
			}
		})
	}
}
