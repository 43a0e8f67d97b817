package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

// A shard that has lost only steps which the coordinator had not seen is reopened in the same generation.
func TestTheHistoryIDChangesIfAReopenedShardSavesASelectedStepAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		getID := func(reopenings ...*pb.Reopening) string {
			lineage := &pb.Lineage{Generations: []*pb.Generation{{Id: 1, Reopenings: reopenings}}}
			f.readers.Store(uint64(1), lineageNode{&f.local, lineage})
			id, err := f.GetHistoryID(t.Context(), f.run, api.Selection{LastStep: 5})
			require.NoError(t, err)
			return id
		}
		require.False(t, api.IsSameHistory(getID(), getID(&pb.Reopening{Number: 1, MinStep: 4, FirstUnsavedStep: 5})))
		require.True(t, api.IsSameHistory(getID(), getID(&pb.Reopening{Number: 1, MinStep: 4, FirstUnsavedStep: 6})),
			"an election has kept step 5, although the coordinator had not seen it")
	})
}
