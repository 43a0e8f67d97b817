package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/test/fixtures/longtest"
)

// recordPowerLosses returns what a power loss would leave of disk before each write operation of use.
func recordPowerLosses(disk *vfs.MemFS, use func(vfs.FS)) (clones []vfs.FS) {
	var mutex sync.Mutex
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 0))}
	use(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			clones = append(clones, disk.CrashClone(crash))
		}
		return nil
	})))
	return sampleCases(clones)
}

func TestRepair_SurvivesPowerLossAtEveryWrite(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, choosePath := range map[string]func(Config) string{
		"metadata table": func(config Config) string { return slices.Min(listFiles(t, config, tableSuffix)) },
		"record table":   func(config Config) string { return slices.Max(listFiles(t, config, tableSuffix)) },
		"blob file":      func(config Config) string { return slices.Max(listFiles(t, config, blobSuffix)) },
		"manifest":       func(config Config) string { return slices.Max(listFiles(t, config, manifestPrefix)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, peer := openReplicas(t)
			path := choosePath(config)
			if name == "record table" {
				_ = config.FS.Remove(path + datadir.CopySuffix)
			}
			flipBit(t, config.FS, path, 100)
			for _, clone := range recordPowerLosses(copyDurably(t, config), func(fs vfs.FS) {
				config.FS = fs
				store := openStore(t, config)
				_ = verifyStore(store)
				require.Error(t, store.GetDamage())
				requireRepair(t, store, peer)
				require.NoError(t, store.Close())
			}) {
				config.FS = clone
				store := openStore(t, config)
				_ = verifyStore(store)
				requireRepair(t, store, peer)
				require.NoError(t, store.Close())
				keptPath, err := datadir.PrepareDamagedPath(clone, path)
				require.NoError(t, err)
				require.Greater(t, getSize(config, keptPath), int64(100), "the damaged file was not kept")
			}
		})
	}
}

func TestReclaimDisk_LeavesNoDamageAfterPowerLossAtEveryWrite(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, deletion := range []*pb.Command{makeDrop(2), makeRewind(2, 0, &pb.Generation{Id: 1, MinStep: 2})} {
		config, peer := openReplicas(t)
		_, initialBytes := listDataFiles(t, config)
		applyCommands(t, peer, deletion)
		for _, clone := range recordPowerLosses(copyDurably(t, config), func(fs vfs.FS) {
			config.FS = fs
			store := openStore(t, config)
			applyCommands(t, store, deletion)
			require.NoError(t, errors.Join(store.ReclaimDisk(), store.Close()))
		}) {
			config.FS = clone
			store := openStore(t, config)
			require.NoError(t, errors.Join(verifyStore(store), store.GetDamage()))
			if store.GetAppliedIndex() < peer.GetAppliedIndex() {
				applyCommands(t, store, deletion)
			}
			waitForDiskUsage(t, config, initialBytes/2)
			require.True(t, slices.Equal(readAllKeys(t, peer), readAllKeys(t, store)))
			require.NoError(t, store.Close())
		}
	}
}

func copyDurably(t *testing.T, config Config) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	_, err := vfs.Clone(config.FS, disk, config.Directory, config.Directory, vfs.CloneSync)
	require.NoError(t, errors.Join(err, datadir.SyncDirectory(disk, "/")))
	return disk
}
