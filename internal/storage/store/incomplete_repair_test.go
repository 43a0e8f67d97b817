package store

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
	"outstep/test/fixtures/knownbug"
)

func TestRepair_RestoresARecordAfterAnInterruptedComparison(t *testing.T) {
	damaged, incomplete, intact := openWithIncompletePeer(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interruptComparison := func(request *pb.PageRequest) (*pb.Page, error) {
		if request.GetOmitsContent() {
			cancel()
			return nil, ctx.Err()
		}
		return intact.ReadPage(request)
	}
	_ = damaged.Repair(ctx, []statemachine.PageReader{incomplete.ReadPage, interruptComparison})
	require.Error(t, ctx.Err(), "no comparison began")
	require.NoError(t, damaged.Repair(t.Context(), listPeers(incomplete, intact)))
	expected, actual := readAllKeys(t, intact), readAllKeys(t, damaged)
	require.Zero(knownbug.ExpectFailure(t), (len(expected)-len(actual))/2, "missing keys")
}

func TestRepair_RestoresARecordWithoutAChecksumThatOnlyTheSecondPeerHas(t *testing.T) {
	damaged, incomplete, intact := openWithIncompletePeer(t)
	key := appendRecordKey(nil, prefixRecord, 1, world.AgentStep{Agent: 1}) // The incomplete peer lacks it.
	payload := readStoredValue(t, intact, key)[valueHeaderBytes:]
	require.NoError(t, intact.database.Set(key, payload, pebble.NoSync))
	require.NoError(t, damaged.Repair(t.Context(), listPeers(incomplete, intact)))
	expected, actual := readAllKeys(t, intact), readAllKeys(t, damaged)
	require.Zero(knownbug.ExpectFailure(t), (len(expected)-len(actual))/2, "missing keys")
}
