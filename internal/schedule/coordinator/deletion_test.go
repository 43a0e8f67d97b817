package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestPendingDeletionKeepsTheRecordsUntilItIsFinished(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	finish := StateRequested{Run: runUID, State: deleting, FinishesDeletion: true}
	f.handleEvents(finish)
	require.NoError(t, f.takeReply().Err)
	require.Equal(t, pb.RunState_RUN_STATE_RUNNING, f.entry.GetState())

	f.handleEvents(StateRequested{Run: runUID, State: deleting, PendingDeletion: new(pb.PendingDeletion)})
	require.NoError(t, f.takeReply().Err)
	require.False(t, f.entry.IsVisible())
	require.Equal(t, pb.RunState_RUN_STATE_RUNNING, f.entry.GetPendingDeletion().GetPreviousState())
	f.startCore()
	f.requestState(deleting)
	require.NoError(t, f.takeReply().Err)
	require.Zero(t, f.shards[0].clock+f.shards[1].clock)

	f.handleEvents(finish)
	require.NoError(t, f.takeReply().Err)
	require.EqualValues(t, -2, f.shards[0].clock+f.shards[1].clock)
}
