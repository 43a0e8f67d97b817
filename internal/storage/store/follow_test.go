package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestBacklogOfAFeedMayGrowWithTheAgents(t *testing.T) {
	// One step of these agents exceeds maxBacklogBytes by a little.
	const agentCount, batchLength = maxBacklogBytes/world.MaxInlineBytes + 1000, 1000
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, agentCount, 0, 10))
	applyCommands(t, store, makeSave(testUID, makeSteps(agentCount, 0, 0, 1)...))
	hasSaved := false
	err := store.FollowRun(t.Context(), testUID, 0, nil, func(response *pb.FollowResponse) error {
		if response.GetProgress() == nil {
			return nil
		} else if hasSaved {
			require.Greater(t, len(response.GetRecords()), maxBacklogBytes)
			return errStopFollowing
		}
		records := makeSteps(agentCount, 1, 1, 1)
		for index := range records {
			records[index].Public = world.Value{Step: 1, Bytes: make([]byte, world.MaxInlineBytes)}
		}
		for batch := range slices.Chunk(records, batchLength) {
			applyCommands(t, store, makeSave(testUID, batch...))
		}
		hasSaved = true
		return nil
	})
	require.ErrorIs(t, err, errStopFollowing)
}
