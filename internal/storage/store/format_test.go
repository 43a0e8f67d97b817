package store

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/world"
)

var updateFlag = flag.Bool("update", false, "write the golden files of a new formatVersion")

// dumpKeys omits the garbage queue, which empties in the background.
func dumpKeys(t *testing.T, store *Store) string { return dumpKeysWith(t, store, readValue) }

// dumpStoredKeys includes the checksums of the values.
func dumpStoredKeys(t *testing.T, store *Store) string {
	return dumpKeysWith(t, store, (*pebble.Iterator).ValueAndErr)
}

func dumpKeysWith(t *testing.T, store *Store, read func(*pebble.Iterator) ([]byte, error)) string {
	var dump strings.Builder
	require.NoError(t, iterateRange(store.database, pebble.KeyRange{}, func(iterator *pebble.Iterator) error {
		value, err := read(iterator)
		if key := iterator.Key(); key[0] != prefixGarbage {
			fmt.Fprintf(&dump, "%c[%x] = [%x]\n", key[0], key[1:], value)
		}
		return err
	}))
	return dump.String()
}

func getGoldenPath(version int, extension string) string {
	return fmt.Sprintf("testdata/format-%d.%s", version, extension)
}

func readGoldenKeys(t *testing.T, version int) string {
	keys, err := os.ReadFile(getGoldenPath(version, "txt"))
	require.NoError(t, err)
	return string(keys)
}

// extractGoldenStore returns the configuration of a durable copy on a *vfs.MemFS.
func extractGoldenStore(t *testing.T, version int) Config {
	archive, err := zip.OpenReader(getGoldenPath(version, "zip"))
	require.NoError(t, err)
	defer archive.Close()
	config, directory := makeConfig(vfs.NewCrashableMem()), t.TempDir()
	config.ShardCount = 2
	require.NoError(t, os.CopyFS(directory, archive))
	require.NoError(t, datadir.CreateDirectory(config.FS, config.Directory))
	_, err = vfs.Clone(vfs.Default, config.FS, directory, config.Directory, vfs.CloneSync)
	require.NoError(t, err)
	return config
}

// A failure means that existing data directories would be misread: raise formatVersion.
func TestFormatMatchesGoldenFiles(t *testing.T) {
	config := makeConfig(vfs.Default)
	config.Directory, config.ShardCount = t.TempDir(), 2
	store := openStore(t, config)
	record := makeRecord(2, 301, minSummarySavingBytes)
	record.Private, record.InputDigest, record.Latency = world.Value{Step: 300}, 0x0102030405060708, 1e9
	record.Usage = []world.Usage{{Name: "tokens", Amount: 812}}
	edit := makeDelta(2, 300, 302, []byte(`"the previous value"`), []byte(`"the previous value, edited"`))
	edit.Private.Digest, edit.PrivateDelta.ChainBytes = 0x1112131415161718, 50
	edit.Idle = world.IdlePeriod{SourceStep: 302, LastStep: 305, Wake: world.WakeNever, Path: world.Path{2, 1}}
	rewind := &pb.Generation{Id: 0xbb, MinStep: 301}
	reopening := &pb.Generation{Id: 0xbb, ReopeningNumber: 2, Reopenings: []*pb.Reopening{{Shard: 1, Number: 4}}}
	applyCommands(t, store, makeDrop(9), makeCreate(testUID, 3, 300, 400),
		makeStage(testUID, 0, []string{"ada", "bo", "cy"}, makeRecord(0, 300, 0), makeRecord(2, 300, 0)),
		makeOpen(testUID, 0, &pb.Generation{Id: 0xaa, MinStep: 300}, 0),
		makeFencedSave(testUID, 0xaa, record, makeRecord(2, 302, 0)),
		makeRewind(testUID, 0xaa, rewind), newTerm, makeOpen(testUID, 0xbb, reopening, 1),
		makeFencedSave(testUID, 0xbb, edit, makeSpan(2, 302, 303, 305)),
		makePut(testUID, "town", pb.RunState_RUN_STATE_PAUSED),
		&pb.Command{Kind: &pb.Command_PutRoster{PutRoster: &pb.Roster{WorkerIds: []uint64{5}}}})
	dump := dumpStoredKeys(t, store)
	require.NoError(t, store.Close())
	if *updateFlag {
		var archive strings.Builder
		writer := zip.NewWriter(&archive)
		require.NoError(t, writer.AddFS(os.DirFS(config.Directory)))
		require.NoError(t, writer.Close())
		require.NoError(t, os.WriteFile(getGoldenPath(formatVersion, "zip"), []byte(archive.String()), 0o600))
		require.NoError(t, os.WriteFile(getGoldenPath(formatVersion, "txt"), []byte(dump), 0o600))
	}

	expected := readGoldenKeys(t, formatVersion)
	require.Equal(t, expected, dump, "newly written keys")
	require.Equal(t, expected, dumpStoredKeys(t, openStore(t, extractGoldenStore(t, formatVersion))), "archived keys")
}

// openMigrated returns once the store has computed all digests.
func openMigrated(t *testing.T, config Config) *Store {
	store := openStore(t, config)
	require.Eventually(t, func() bool { return store.hasDigestsBelow(finalCursor) }, time.Minute, time.Millisecond)
	return store
}

// requireMigratedKeys allows only the new version and the migration in the header, and correct digests.
func requireMigratedKeys(t *testing.T, expected string, store *Store) {
	expected = regexp.MustCompile(`^a\[\] = \[08..(.*)\]`).ReplaceAllString(expected, "a[] = [0805${1}32030a01ff]")
	require.Equal(t, expected, regexp.MustCompile(`(?m)^[nvwx]\[.*\n`).ReplaceAllString(dumpKeys(t, store), ""))
	require.NoError(t, verifyContent(store))
}

func TestFormat1StoreOpensWholeAndContinues(t *testing.T) {
	store := openMigrated(t, extractGoldenStore(t, 1))
	const nameIndex = "\ng[746f776e000000000000000007] = []"
	requireMigratedKeys(t, strings.Replace(readGoldenKeys(t, 1), "\ni[", nameIndex+"\ni[", 1), store)

	// The rest of the old log has no generation, may span terms, and may hold credentials.
	put := makePut(testUID, "town", pb.RunState_RUN_STATE_RUNNING)
	put.GetPutRun().Spec = &pb.RunSpec{Model: &pb.Model{Urls: []string{"http://user:secret@127.0.0.1/step"}}}
	applyCommands(t, store,
		makeSave(testUID, makeRecord(0, 301, 1)), newTerm, makeSave(testUID, makeRecord(2, 302, 1)), put)
	progress, err := store.GetProgress(testUID)
	require.NoError(t, err)
	usage := map[string]float64{"tokens": 812}
	requireEqualMessages(t, &pb.Progress{MinStep: 301, MaxStep: 302, SavedSteps: 3, Usage: usage}, progress)
	entry, err := store.GetRun("town")
	require.NoError(t, err)
	require.Contains(t, entry.String(), "127.0.0.1/step")
	require.NotContains(t, entry.String(), "secret")
}

func TestFormat2StoreOpensWholeAndContinues(t *testing.T) {
	store := openMigrated(t, extractGoldenStore(t, 2))
	requireMigratedKeys(t, readGoldenKeys(t, 2), store)

	// The rest of the old log has reopenings without a number.
	reopen := makeOpen(testUID, 0xbb, &pb.Generation{Id: 0xbb}, 1)
	applyCommands(t, store, newTerm, reopen, newTerm, reopen)
	require.NoError(t, store.CheckSave(testUID, 0xbb))
	require.Contains(t, dumpKeys(t, store), "a[] = [0805")
}

func TestFormat3StoreOpensWholeAndEqualsAReplicaWithChecksums(t *testing.T) {
	store, peer := openMigrated(t, extractGoldenStore(t, 3)), openMigrated(t, extractGoldenStore(t, 4))
	requireMigratedKeys(t, readGoldenKeys(t, 3), store)
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makeFencedSave(testUID, 0xbb, makeRecord(0, 301, 1)))
		require.NoError(t, replica.Flush())
	}
	require.NoError(t, errors.Join(verifyContent(store), verifyContent(peer)))
	require.Equal(t, dumpKeys(t, peer), dumpKeys(t, store))
}

// The power fails at each write of the migration in turn.
func TestMigrationSurvivesPowerLoss(t *testing.T) {
	requireMigrationSurvivesPowerLoss(t, 1)
	requireMigrationSurvivesPowerLoss(t, 4)
}

func requireMigrationSurvivesPowerLoss(t *testing.T, version int) {
	expected, original := dumpKeys(t, openMigrated(t, extractGoldenStore(t, version))), extractGoldenStore(t, version)
	for failureIndex, hasFailed := int64(0), true; hasFailed; failureIndex++ {
		config, disk := original, original.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		var operationCount atomic.Int64
		crashed := make(chan vfs.FS, 1)
		config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operationCount.Add(1) == failureIndex+1 {
				crashed <- disk.CrashClone(vfs.CrashCloneCfg{})
			}
			return nil
		}))
		require.NoError(t, openMigrated(t, config).Close())
		hasFailed = len(crashed) > 0
		if hasFailed {
			config.FS = <-crashed
			recovered := openMigrated(t, config)
			require.Equal(t, expected, dumpKeys(t, recovered), "power loss at write %d", failureIndex)
			require.NoError(t, recovered.Close())
		}
		require.True(t, hasFailed || failureIndex > 20, "too few operations were intercepted")
	}
}
