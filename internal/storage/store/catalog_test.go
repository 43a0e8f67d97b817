package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestEntryHasTheLatestLedgerOfEitherCommand(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	for version := range uint64(4) {
		ledger, command := &pb.Ledger{Version: version}, makePut(1, "town", pb.RunState_RUN_STATE_RUNNING)
		command.GetPutRun().Ledger = ledger
		if version%2 == 1 {
			command.Kind = &pb.Command_PutLedger{PutLedger: &pb.PutLedger{RunUid: 1, Ledger: ledger}}
		}
		applyCommands(t, store, command)
		entry, err := store.GetRun("town")
		require.NoError(t, err)
		require.Equal(t, version, entry.GetLedger().GetVersion())
		runs, err := store.ListRuns()
		require.NoError(t, err)
		requireEqualMessages(t, entry, runs[0])
	}
	require.Contains(t, dumpKeys(t, store), "\nl[")
	applyCommands(t, store, makeDrop(1))
	require.NotContains(t, dumpKeys(t, store), "\nl[")
}
