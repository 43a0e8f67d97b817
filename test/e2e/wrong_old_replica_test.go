package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/cli/localcluster"
	"outstep/internal/pb"
	"outstep/test/fixtures/longtest"
)

// editSecondServerStore changes the stopped replica of shard 0 on server 2, and leaves all block checksums valid.
func editSecondServerStore(t *testing.T, directory string, edit func(*pebble.DB)) {
	editServerStore(t, directory, 2, edit)
}

func editServerStore(t *testing.T, directory string, serverID int, edit func(*pebble.DB)) {
	storePath := filepath.Join(directory, fmt.Sprintf("server-%d/shard-0/state-0", serverID))
	database, err := pebble.Open(storePath, &pebble.Options{DisableWAL: true})
	require.NoError(t, err)
	edit(database)
	require.NoError(t, errors.Join(database.Flush(), database.Close()))
}

func listStoredKeys(t *testing.T, database *pebble.DB, prefix byte) (keys [][]byte) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		keys = append(keys, slices.Clone(iterator.Key()))
	}
	require.NoError(t, iterator.Close())
	return keys
}

// waitForOldSnapshot returns the first status code other than 503.
func waitForOldSnapshot(t *testing.T, server *localcluster.Process) (statusCode int) {
	waitUntil(t, server.Name+" answers", func() bool {
		url := "http://" + server.Address + "/v1/runs/completed/snapshots/1"
		statusCode, _ = fetchURL(t, http.DefaultTransport, url, nil)
		return statusCode != http.StatusServiceUnavailable
	})
	return statusCode
}

func extractArchiveWithoutSecondCatalog(t *testing.T) string {
	directory := extractArchive(t, "format-5.zip")
	editSecondServerStore(t, directory, func(database *pebble.DB) {
		require.NoError(t, database.DeleteRange([]byte("c"), []byte("d"), pebble.NoSync))
	})
	return directory
}

func TestAReplicaWhoseOlderDataLacksACatalogEntryDeniesNoSavedStep(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{Directory: extractArchiveWithoutSecondCatalog(t)})
	require.Equal(t, http.StatusOK, waitForOldSnapshot(t, cluster.Servers[1]))
	cluster.startCommand(t, "cluster", "scrub", "--fast").requireExit(1) // It returns once the conflict is known.
	require.Equal(t, http.StatusOK, waitForOldSnapshot(t, cluster.Servers[1]))
}

// No replica can compute its digests, so none can be compared.
func TestOlderDataWithARecordThatIsCorruptEverywhereStillServesTheOthers(t *testing.T) {
	t.Parallel()
	directory := extractArchive(t, "format-5.zip")
	for serverID := 1; serverID <= 3; serverID++ {
		editServerStore(t, directory, serverID, func(database *pebble.DB) {
			keys := listStoredKeys(t, database, 'r')
			require.NoError(t, database.Set(keys[len(keys)-1], []byte("corrupt"), pebble.NoSync))
		})
	}
	cluster := startCluster(t, localcluster.Config{Directory: directory})
	require.Equal(t, http.StatusOK, waitForOldSnapshot(t, cluster.Servers[1]))
}

// The archive has its unfinished run only in the logs. So the test applies them, and repeats one store's migration.
func TestAReplicaWhoseOlderDataLacksAnUnfinishedStepIsNotReplacedWithoutEnd(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := extractArchive(t, "format-5.zip")
	var finishedKeys [][]byte
	editSecondServerStore(t, directory, func(database *pebble.DB) { finishedKeys = listStoredKeys(t, database, 'r') })
	cluster := startCluster(t, localcluster.Config{Directory: directory})
	waitForHealthyStatus(t, cluster)
	cluster.Stop(t.Context())

	editSecondServerStore(t, directory, func(database *pebble.DB) {
		const runKeyBytes, valueHeaderBytes = 9, 8
		keys := slices.DeleteFunc(listStoredKeys(t, database, 'r'), func(key []byte) bool {
			_, isFinished := slices.BinarySearchFunc(finishedKeys, key, slices.Compare)
			return isFinished
		})
		for _, key := range keys[len(keys)-20:] {
			require.Equal(t, keys[0][:runKeyBytes], key[:runKeyBytes])
			require.NoError(t, database.Delete(key, pebble.NoSync))
		}
		value, closer, err := database.Get([]byte("a"))
		require.NoError(t, err)
		header := new(pb.StoreHeader)
		require.NoError(t, errors.Join(proto.Unmarshal(value[valueHeaderBytes:], header), closer.Close()))
		header.DigestMigration = new(pb.DigestMigration)
		value, err = proto.Marshal(header)
		require.NoError(t, errors.Join(err, database.Set([]byte("a"), value, pebble.NoSync)))
	})
	runOutstep(t, "run", filepath.Join(directory, "killed.yaml"), "--data-dir", directory, "--workers", "1")

	startCluster(t, localcluster.Config{Directory: directory})
	require.Never(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "server-2/shard-0/state-??*"))
		return len(paths) > 0
	}, 20*time.Second, 50*time.Millisecond, "server 2 has replaced its store at least 10 times")
}
