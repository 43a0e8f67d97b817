package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/test/fixtures/knownbug"
)

// A shard that has lost only steps which the coordinator had not seen is reopened in the same generation.
func TestTheHistoryIDChangesIfAReopenedShardSavesASelectedStepAgain(t *testing.T) {
	var ids []string
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		reopened := &pb.Generation{Id: 1, ReopeningNumber: 1, Reopenings: []*pb.Reopening{{Number: 1, MinStep: 4}}}
		for _, generation := range []*pb.Generation{{Id: 1}, reopened} {
			f.readers.Store(uint64(1), lineageNode{&f.local, &pb.Lineage{Generations: []*pb.Generation{generation}}})
			id, err := f.GetHistoryID(t.Context(), f.run, api.Selection{LastStep: 5})
			require.NoError(t, err)
			ids = append(ids, id)
		}
	})
	require.False(knownbug.ExpectFailure(t), api.IsSameHistory(ids[0], ids[1]))
}
