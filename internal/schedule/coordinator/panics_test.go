package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func (f *fixture) deliverInvalidStep() {
	event := f.readFeed(0).(StepsReceived)
	event.Steps[0].Agent = 99
	f.handleEvents(event)
}

func TestAPanicReloadsItsRunAndOnlyFrequentOnesPauseIt(t *testing.T) {
	f := newFixture(t)
	f.containsPanics = true
	f.startCore()
	f.openSession(1)
	for index := range 2*maxPanicCount - 2 {
		if index == maxPanicCount-1 {
			f.advanceTime(panicWindow + 1)
		}
		f.sent.Tasks = nil
		f.deliverInvalidStep()
		f.echoBarrier(1)
		require.Equal(t, running, f.entry.GetState())
		require.Len(t, f.listRechecks(), 2)
		require.Empty(t, f.listCalledSteps())
	}
	f.deliverInvalidStep()
	f.echoBarrier(1)
	f.echoBarrier(1)
	require.Equal(t, paused, f.entry.GetState())
	require.Contains(t, f.entry.GetReason(), "index out of range")
	require.Empty(t, f.sent.EndedSessions)

	f.advanceTime(panicRetryDelay)
	f.requestState(running)
	require.NoError(t, f.takeReply().Err)
	require.Equal(t, phaseLoaded, f.core.runs[runUID].load.phase)
}

func TestAPanicDuringALoadBeginsAnother(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	f.extendRun(lastStep + 1)
	f.core.abortRun(f.core.runs[runUID], &world.RunPanic{Run: runUID, Cause: "planted"})
	f.handleEvents()
	f.echoBarrier(1)
	require.Len(t, f.listRechecks(), 2)
}

func TestTasksOfARunThatPanicsAreNeitherSentNorCounted(t *testing.T) {
	f, taskCount := newFixture(t), 0
	f.containsPanics, f.getNeighborBuffer = true, func() []world.Neighbor {
		if taskCount++; taskCount == 2 {
			panic("planted")
		}
		return nil
	}
	f.startCore()
	f.openSession(1)
	require.Equal(t, 2, taskCount)
	require.Empty(t, f.sent.Tasks)
	require.Zero(t, f.core.GetStatistics().BusySlotCount)
	f.echoBarrier(1)
	require.Equal(t, listBothSteps(1), f.listCalledSteps())
	require.EqualValues(t, 2, f.core.runs[runUID].schedule.GetStatistics().CallCount)
}

func TestARunWhosePanicEndsTheCoreIsPausedUntilItIsResumed(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	var failure *world.RunPanic
	func() {
		defer func() { failure = recover().(*world.RunPanic) }()
		f.deliverInvalidStep()
	}()
	require.EqualValues(t, runUID, failure.Run)

	for range 2 { // A later restart must not load the run either.
		f.failedRuns, failure = f.core.ListFailedRuns(failure), nil
		f.startCore()
		require.Equal(t, paused, f.entry.GetState())
		require.Contains(t, f.entry.GetReason(), "index out of range")
		require.Equal(t, phaseInconsistent, f.core.runs[runUID].load.phase)
	}
	f.requestState(running)
	require.ErrorContains(t, f.takeReply().Err, "after a minute")
	f.advanceTime(panicRetryDelay)
	f.openSession(1)
	f.requestState(running)
	require.NoError(t, f.takeReply().Err)
	require.Equal(t, listBothSteps(1), f.listCalledSteps())
	require.Empty(t, f.core.ListFailedRuns(nil))
}
