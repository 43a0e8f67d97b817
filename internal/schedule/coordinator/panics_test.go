package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestARunWhoseSchedulingPanicsIsPausedUntilItIsResumed(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	var failure *world.RunPanic
	func() {
		defer func() { failure = recover().(*world.RunPanic) }()
		event := f.readFeed(0).(StepsReceived)
		event.Steps[0].Agent = 99
		f.handleEvents(event)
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
