package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/storage/datadir"
	"outstep/internal/world"
)

// openWithIncompletePeer returns a store with a corrupt table, and two peers. One lacks a key of that table.
func openWithIncompletePeer(t *testing.T) (damaged, incomplete, intact *Store) {
	config, intact := openReplicas(t)
	_, incomplete = openReplicas(t)
	key := appendRecordKey(nil, prefixRecord, 1, world.AgentStep{Agent: 1})
	require.NoError(t, incomplete.database.Delete(key, pebble.NoSync))
	damaged = openStore(t, config)
	files, err := damaged.listLiveFiles(damaged.database)
	require.NoError(t, errors.Join(err, damaged.Close()))
	for _, file := range files {
		if strings.HasSuffix(file.path, tableSuffix) && file.ranges[0].Start[0] == prefixRecord {
			_ = config.FS.Remove(file.path + datadir.CopySuffix)
			flipBit(t, config.FS, file.path, 10)
		}
	}
	damaged = openStore(t, config)
	require.Error(t, verifyStore(damaged))
	return damaged, incomplete, intact
}

func TestRepair_RestoresARecordThatOnlyTheSecondPeerHas(t *testing.T) {
	damaged, incomplete, intact := openWithIncompletePeer(t)
	require.NoError(t, damaged.Repair(t.Context(), listPeers(incomplete, intact)))
	expected, actual := readAllKeys(t, intact), readAllKeys(t, damaged)
	require.Zero(t, (len(expected)-len(actual))/2, "missing keys")
}
