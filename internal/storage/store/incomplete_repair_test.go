package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestRepair_RestoresARecordWithoutAChecksumThatOnlyTheSecondPeerHas(t *testing.T) {
	damaged, incomplete, intact := openWithIncompletePeer(t)
	key := appendRecordKey(nil, prefixRecord, 1, world.AgentStep{Agent: 1}) // The incomplete peer lacks it.
	payload := readStoredValue(t, intact, key)[valueHeaderBytes:]
	require.NoError(t, intact.database.Set(key, payload, pebble.NoSync))
	require.NoError(t, damaged.Repair(t.Context(), listPeers(incomplete, intact)))
	expected, actual := readAllKeys(t, intact), readAllKeys(t, damaged)
	require.Zero(t, (len(expected)-len(actual))/2, "missing keys")
}
