package query

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/test/fixtures/fakeshards"
)

// A shard that has lost only steps which the coordinator had not seen is reopened in the same generation.
func TestTheHistoryIDChangesIfAReopenedShardSavesASelectedStepAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		getID := func(reopenings ...*pb.Reopening) string {
			lineage := &pb.Lineage{Generations: []*pb.Generation{{Id: 1, Reopenings: reopenings}}}
			f.readers.Store(uint64(1), lineageNode{&f.local, lineage})
			id, err := f.GetHistoryID(t.Context(), f.run, api.Selection{LastStep: 5})
			require.NoError(t, err)
			return id.Header
		}
		require.False(t, api.IsSameHistory(getID(), getID(&pb.Reopening{Number: 1, MinStep: 4, FirstUnsavedStep: 5})))
		require.True(t, api.IsSameHistory(getID(), getID(&pb.Reopening{Number: 1, MinStep: 4, FirstUnsavedStep: 6})),
			"an election has kept step 5, although the coordinator had not seen it")
	})
}

// reopenedNode has reopened shard 1, which the shards list from listingTime on.
type reopenedNode struct {
	*fakeshards.Node
	listingTime      time.Time
	firstUnsavedStep int32
}

func (node reopenedNode) GetProgress(_ context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	generation := &pb.Generation{Id: 1}
	if request.GetRun().GetShard() == 1 {
		generation.ReopeningNumber = 1
	}
	if !time.Now().Before(node.listingTime) {
		generation.Reopenings = []*pb.Reopening{{Shard: 1, Number: 1, FirstUnsavedStep: node.firstUnsavedStep}}
	}
	return &pb.Progress{
		MinStep: testClock, Generation: 1, ReopeningNumber: generation.GetReopeningNumber(),
		Lineage: &pb.Lineage{Generations: []*pb.Generation{generation}},
	}, nil
}

// scanReopenedShard scans up to testClock, and requires that any error precedes the first record.
func (f *fixture) scanReopenedShard(
	t *testing.T, listingDelay time.Duration, firstUnsavedStep int32,
) (*HistoryID, error) {
	f.readers.Store(uint64(1), reopenedNode{&f.local, time.Now().Add(listingDelay), firstUnsavedStep})
	f.run.State = pb.RunState_RUN_STATE_RUNNING
	request := &api.ScanRequest{Selection: api.Selection{LastStep: testClock}}
	id, err := f.GetHistoryID(t.Context(), f.run, request.Selection)
	require.NoError(t, err)
	hasRecords := false
	err = f.ScanHistory(t.Context(), f.run, request, id, func(*world.Record, []byte) error {
		hasRecords = true
		return nil
	})
	require.Equal(t, err == nil, hasRecords)
	return id, err
}

func TestAScanSendsNoRecordUnderTheIDFromBeforeAReopening(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		outdatedID, err := f.scanReopenedShard(t, time.Second, testClock)
		require.ErrorIs(t, err, ErrHistoryIDChanged)
		require.ErrorIs(t, f.ConfirmHistoryID(t.Context(), f.run, outdatedID), ErrHistoryIDChanged)

		startTime := time.Now()
		id, err := f.scanReopenedShard(t, 0, testClock)
		require.NoError(t, err)
		require.NoError(t, f.ConfirmHistoryID(t.Context(), f.run, id))
		require.NotEqual(t, outdatedID.Header, id.Header)
		require.Zero(t, time.Since(startTime), "a listed reopening delays nothing")
	})
}

func TestAScanOutlastsAReopeningThatKeptItsSteps(t *testing.T) {
	for listingDelay, expectedDuration := range map[time.Duration]time.Duration{
		time.Second: time.Second, time.Hour: maxListingWait + listingPollInterval,
	} {
		runInVirtualTime(t, func(t *testing.T, f *fixture) {
			startTime := time.Now()
			_, err := f.scanReopenedShard(t, listingDelay, testClock+1)
			require.NoError(t, err)
			require.Equal(t, expectedDuration, time.Since(startTime))
		})
	}
}
