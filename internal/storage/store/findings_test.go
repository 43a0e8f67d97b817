package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

func TestOpen_RemembersDamageForAsLongAsItExists(t *testing.T) {
	config, _ := openReplicas(t)
	path := listFiles(t, config, blobSuffix)[0]
	flipBit(t, config.FS, path, 100)
	store := openStore(t, config)
	require.Error(t, verifyStore(store))
	require.NoError(t, store.Close())
	store = openStore(t, config)
	require.ErrorContains(t, store.GetDamage(), path)
	require.NoError(t, store.Close())

	flipBit(t, config.FS, path, 100)
	require.NoError(t, openStore(t, config).GetDamage())
}

func TestOpen_RemembersWrongContentUntilAnOperatorDeletesTheMarker(t *testing.T) {
	_, store := openReplicas(t)
	store.Halt(newSplitError(errChecksum))
	_, err := store.GetRecord(1, world.AgentStep{})
	require.ErrorIs(t, err, statemachine.ErrInvalid)
	for range 2 {
		require.NoError(t, store.Close())
		store = openStore(t, store.config)
		require.ErrorIs(t, store.GetDamage(), statemachine.ErrInvalid)
		require.Regexp(t, "may have dropped keys .* delete /records/INVALID", store.GetDamage())
	}
	require.NoError(t, errors.Join(store.Close(), store.config.FS.Remove("/records/INVALID")))
	require.NoError(t, openStore(t, store.config).GetDamage())
}

// The power fails as soon as the manifest has the excise.
func TestOpen_RemembersThatAnExciseMayHaveDroppedKeys(t *testing.T) {
	disk, crashed := vfs.NewCrashableMem(), make(chan vfs.FS, 1)
	var isExcising atomic.Bool
	fs := &linkHookFS{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isManifestCopy := strings.Contains(operation.Path, manifestPrefix) && strings.HasSuffix(operation.Path, ".copy")
		if isManifestCopy && operation.Kind == errorfs.OpFileSync && isExcising.Load() {
			select {
			case <-crashed:
			default:
			}
			crashed <- disk.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	}))}
	require.NoError(t, datadir.CreateDirectory(disk, "/records"))
	store, peer, splitPath := openWithOverlappingTables(t, fs, 2000)
	fs.onLink = func() {
		flipBitsInEveryBlock(t, store.config, splitPath)
		isExcising.Store(true)
	}
	require.ErrorIs(t, store.Repair(t.Context(), listPeers(peer)), statemachine.ErrInvalid)
	isExcising.Store(false)
	require.ErrorContains(t, openStore(t, makeConfig(<-crashed)).GetDamage(), "may have dropped keys")
}
