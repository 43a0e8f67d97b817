package store

import (
	"archive/zip"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

var updateFlag = flag.Bool("update", false, "write the golden files of a new formatVersion")

func dumpKeys(t *testing.T, store *Store) string {
	var dump strings.Builder
	require.NoError(t, iterateRange(store.database, pebble.KeyRange{}, func(iterator *pebble.Iterator) error {
		value, err := iterator.ValueAndErr()
		fmt.Fprintf(&dump, "%c[%x] = [%x]\n", iterator.Key()[0], iterator.Key()[1:], value)
		return err
	}))
	return dump.String()
}

// A failure means that existing data directories would be misread: raise formatVersion.
func TestFormatMatchesGoldenFiles(t *testing.T) {
	config := Config{Directory: t.TempDir(), ShardCount: 2, Resources: NewResources(1)}
	store := openStore(t, config)
	record := makeRecord(2, 301, minSummarySavingBytes)
	record.Private, record.InputDigest, record.Latency = world.Value{Step: 300}, 0x0102030405060708, 1e9
	record.Usage = []world.Usage{{Name: "tokens", Amount: 812}}
	applyCommands(t, store, makeDrop(9), makeCreate(testUID, 3, 300, 400),
		makeStage(testUID, 0, []string{"ada", "bo", "cy"}, makeRecord(0, 300, 0), makeRecord(2, 300, 0)), makeSave(testUID, record),
		&pb.Command{Kind: &pb.Command_PutRun{PutRun: &pb.Run{Uid: uint64(testUID), Name: "town", State: pb.RunState_RUN_STATE_PAUSED}}},
		&pb.Command{Kind: &pb.Command_PutRoster{PutRoster: &pb.Roster{WorkerIds: []uint64{5}}}})
	dump, path := dumpKeys(t, store), fmt.Sprint("testdata/format-", formatVersion)
	require.NoError(t, store.Close())
	if *updateFlag {
		var archive strings.Builder
		writer := zip.NewWriter(&archive)
		require.NoError(t, writer.AddFS(os.DirFS(config.Directory)))
		require.NoError(t, writer.Close())
		require.NoError(t, os.WriteFile(path+".zip", []byte(archive.String()), 0o600))
		require.NoError(t, os.WriteFile(path+".txt", []byte(dump), 0o600))
	}

	expected, err := os.ReadFile(path + ".txt")
	require.NoError(t, err)
	require.Equal(t, string(expected), dump, "newly written keys")

	archive, err := zip.OpenReader(path + ".zip")
	require.NoError(t, err)
	defer archive.Close()
	config.Directory = t.TempDir()
	require.NoError(t, os.CopyFS(config.Directory, archive))
	require.Equal(t, string(expected), dumpKeys(t, openStore(t, config)), "keys of the archived directory")
}
