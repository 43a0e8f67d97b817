package store

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	cockroacherrors "github.com/cockroachdb/errors"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// The first round finds the manifest that Pebble has read, and the later ones the one that it has open for writing.
func TestVerifyFiles_RestoresMissingManifestsAndMarkers(t *testing.T) {
	for _, pattern := range []string{"MANIFEST-*", "MANIFEST-*.copy", "marker.manifest.*", "marker.format-version.*"} {
		t.Run(pattern, func(t *testing.T) {
			config, peer := openReplicas(t)
			store := openStore(t, config)
			for step := world.Step(30); step < 33; step++ {
				require.NoError(t, datadir.RemoveMatching(config.FS, config.Directory, func(name string) bool {
					isMatch, _ := path.Match(pattern, name)
					return isMatch
				}))
				require.ErrorIs(t, verifyStore(store), datadir.ErrCorrupt)
				for _, replica := range []*Store{store, peer} {
					applyCommands(t, replica, makeSave(1, makeSteps(10, step, step, 1)...))
				}
				require.NoError(t, store.Flush())
				requireRepair(t, store, peer)
			}
			require.NoError(t, store.Close())
			store = openStore(t, config)
			require.NoError(t, store.GetDamage())
			requireRepair(t, store, peer)
		})
	}
}

func TestVerifyFiles_ReportsAnUnreadableManifestOrCopy(t *testing.T) {
	for _, pattern := range []string{"/records/MANIFEST-*.copy", "/records/MANIFEST-*"} {
		config, _ := openReplicas(t)
		var isFailing atomic.Bool
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isMatch, _ := path.Match(pattern, operation.Path)
			if isMatch && operation.Kind == errorfs.OpFileRead && isFailing.Load() {
				return syscall.EIO
			}
			return nil
		}))
		store := openStore(t, config)
		isFailing.Store(true)
		require.ErrorIs(t, verifyStore(store), datadir.ErrCorrupt)
		require.NoError(t, store.Close())
		openStore(t, config) // An error would stop the server.
	}
}

func TestRepair_ReplacesAFileWithTheContentOfAnother(t *testing.T) {
	original, peer := openReplicas(t)
	store := openStore(t, original)
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makeSave(1, makeIncompressibleSteps(1, 10, 30, 39, 400)...))
	}
	require.NoError(t, errors.Join(compactAll(store), store.Close()))
	for _, kind := range []string{tableSuffix, blobSuffix} {
		paths := listFiles(t, original, kind)
		require.Greater(t, len(paths), 1)
		for variant := range 2 * len(paths) {
			source, target, isRunning := paths[variant/2], paths[(variant/2+1)%len(paths)], variant%2 == 1
			t.Run(fmt.Sprint(target, isRunning), func(t *testing.T) {
				config := makeStrictConfig(t)
				config.FS = copyDurably(t, original)
				var store *Store
				steps := []func(){
					func() { require.NoError(t, vfs.Copy(config.FS, source, target)) },
					func() { store = openStore(t, config) },
				}
				if isRunning {
					slices.Reverse(steps)
				}
				for _, step := range steps {
					step()
				}
				requireOnlyCorrectReads(t, peer, store)
				_ = verifyStore(store)
				require.ErrorContains(t, store.GetDamage(), target)
				requireRepair(t, store, peer)
			})
		}
	}
}

func TestHandleError_HaltsOnlyTheStoreIfItsFilesContradictEachOther(t *testing.T) {
	store := openStore(t, makeStrictConfig(t))
	cause := errors.Join(fmt.Errorf("read: %w", cockroacherrors.AssertionFailedf("value length mismatch")))
	require.ErrorIs(t, store.handleError(cause), datadir.ErrCorrupt)
	require.ErrorIs(t, store.GetDamage(), statemachine.ErrInvalid)
}
