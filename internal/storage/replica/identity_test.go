package replica

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOpen_TrustsALogWithoutAnEndFileOnlyDuringTheUpgrade(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("../../../test/e2e/testdata/format-4.zip")
	require.NoError(t, err)
	defer archive.Close()
	releasedLog, err := fs.Sub(archive, "server-1/shard-0/log")
	require.NoError(t, err)
	c := startCluster(t, 3, 1)
	c.stopAll()
	config := c.nodes[1].config
	connection := c.dial(2) // Every peer is stopped.
	defer connection.Close()
	config.GetConnection = func(uint64) Connection { return connection }
	config.OpenStateMachine = func(_ int, fileSystem vfs.FS, directory string) (*digestMachine, error) {
		return openDigestMachine(fileSystem, directory)
	}
	require.NoError(t, os.WriteFile(
		filepath.Join(config.Directory, "FORMAT"), []byte("outstep data directory, format 4\n"), 0o600))

	for _, isUpgrade := range []bool{true, false} {
		require.NoError(t, os.RemoveAll(filepath.Join(config.Directory, "shard-0")))
		require.NoError(t, os.CopyFS(filepath.Join(config.Directory, "shard-0/log"), releasedLog))
		host, err := Open(config)
		require.NoError(t, err)
		require.Equal(t, isUpgrade, host.GetGroup(0).log.GetState().RaftId != 0, "whether it keeps its Raft id")
		require.NoError(t, host.closeStorage())
	}
}
