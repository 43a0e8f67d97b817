package query

import (
	"context"
	"sync/atomic"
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

// reopenedNode reopens shard 1 once isReopened is set. No shard ever lists that reopening.
type reopenedNode struct {
	*fakeshards.Node
	isReopened       atomic.Bool
	firstUnsavedStep int32
	// laterGeneration, unless nil, follows the reopening.
	laterGeneration *pb.Generation
	// isLagging makes a read without a quorum precede the reopening.
	isLagging bool
}

func (node *reopenedNode) GetProgress(_ context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	generations, clock := []*pb.Generation{{Id: 1}}, int32(testClock)
	if node.isLagging && request.GetAllowStale() {
		clock--
	} else if request.GetRun().GetShard() == 1 && node.isReopened.Load() {
		generations[0].ReopeningNumber = 1
		generations[0].BranchPoints = []*pb.Reopening{{Shard: 1, Number: 1, FirstUnsavedStep: node.firstUnsavedStep}}
	}
	if node.laterGeneration != nil {
		generations = append(generations, node.laterGeneration)
	}
	last := generations[len(generations)-1]
	return &pb.Progress{
		MinStep: clock, Generation: last.GetId(), ReopeningNumber: last.GetReopeningNumber(),
		Lineage: &pb.Lineage{Generations: generations},
	}, nil
}

func (f *fixture) installReopenedNode(firstUnsavedStep int32) *reopenedNode {
	node := &reopenedNode{Node: &f.local, firstUnsavedStep: firstUnsavedStep}
	f.readers.Store(uint64(1), node)
	return node
}

// scanAcrossReopening reopens the shard between the history id and a scan up to testClock. It requires that any error
// precedes the first record.
func (f *fixture) scanAcrossReopening(t *testing.T, node *reopenedNode) (*HistoryID, error) {
	request := &api.ScanRequest{Selection: api.Selection{LastStep: testClock}}
	id, err := f.GetHistoryID(t.Context(), f.run, request.Selection)
	require.NoError(t, err)
	node.isReopened.Store(true)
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
		node, startTime := f.installReopenedNode(testClock), time.Now()
		outdatedID, err := f.scanAcrossReopening(t, node)
		require.ErrorIs(t, err, ErrHistoryIDChanged)
		require.ErrorIs(t, f.ConfirmHistoryID(t.Context(), f.run, outdatedID), ErrHistoryIDChanged)

		id, err := f.scanAcrossReopening(t, node)
		require.NoError(t, err)
		require.NoError(t, f.ConfirmHistoryID(t.Context(), f.run, id))
		require.NotEqual(t, outdatedID.Header, id.Header)
		require.Zero(t, time.Since(startTime), "a reopening delays nothing")

		node.isLagging = true
		laggingID, err := f.scanAcrossReopening(t, node)
		require.NoError(t, err)
		require.Equal(t, id.Header, laggingID.Header, "a lagging replica must not look like a rewind")

		node.isLagging, node.laterGeneration = false, &pb.Generation{Id: 2, MinStep: testClock}
		laterID, err := f.scanAcrossReopening(t, node)
		require.NoError(t, err)
		require.Equal(t, id.Header, laterID.Header, "a failover must not hide the reopening")
	})
}

func TestAScanOutlastsAReopeningThatKeptItsSteps(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		startTime := time.Now()
		_, err := f.scanAcrossReopening(t, f.installReopenedNode(testClock+1))
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime))
	})
}
