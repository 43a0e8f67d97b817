package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// Node 3 has lost its disk. Node 2 has too, or is so far behind that it needs a checkpoint.
func TestRepair_DamagedSurvivorRestoresTheQuorum(t *testing.T) {
	for _, isLagging := range []bool{false, true} {
		t.Run(fmt.Sprint("isLagging=", isLagging), func(t *testing.T) {
			t.Parallel()
			c := startStoreCluster(t, smallLimits)
			c.stop(2)
			c.saveSteps(1)
			survivor := c.hosts[1].GetGroup(0)
			require.NoError(t, survivor.machines.getCurrent().Flush())
			lastIndex := survivor.log.GetState().LastIndex
			c.network.waitUntil("the log is truncated", func() bool {
				c.saveSteps(1)
				return survivor.log.GetState().TruncatedIndex > lastIndex+1
			})
			c.stop(1, 3)
			c.truncateNewestFile(1, blobFiles)
			c.network.wipe(3)
			if !isLagging {
				c.network.wipe(2)
			}
			c.start(1, 2, 3)
			if !isLagging {
				recoverShards(t, c.hosts[1])
			}

			c.saveSteps(1)
			for _, host := range c.hosts {
				c.network.waitUntil("the intact records are readable", func() bool {
					local, isServing := host.GetHandle(0).GetStateMachine()
					if !isServing {
						return isLagging && host == c.hosts[3] // It is a learner, which gets no damaged checkpoint.
					}
					_, err := local.GetRecord(1, world.AgentStep{Step: 1})
					return err == nil
				})
			}
			require.ErrorIs(t, c.hosts[2].GetHandle(0).GetDamage(), datadir.ErrCorrupt)
			if isLagging {
				c.findLargestFile(2, "shard-0/damaged/state-*/*.blob")
			}
			c.commit(&pb.Command{Kind: &pb.Command_DropRun{DropRun: 1}})
			for _, host := range c.hosts {
				c.network.waitUntil("it is intact", func() bool { return host.IsReady() && verifyHost(host) == nil })
			}
		})
	}
}

func (c *storeCluster) truncateNewestFile(id uint64, pattern string) {
	paths, err := filepath.Glob(filepath.Join(c.network.nodes[id].config.Directory, pattern))
	require.NoError(c.t, err)
	require.NoError(c.t, os.Truncate(slices.Max(paths), 100))
}

func TestRepair_StoresOpenOnceTheReadErrorsOfTheirStartHaveEnded(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, smallLimits)
	c.stop(1, 2, 3)
	var isReadable atomic.Bool
	for _, node := range c.network.nodes {
		node.config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
			if isRead && strings.Contains(operation.Path, ".sst") && !isReadable.Load() {
				return syscall.EIO
			}
			return nil
		}))
	}
	c.start(1, 2, 3)
	for _, host := range c.hosts {
		require.ErrorIs(t, host.GetHandle(0).GetDamage(), statemachine.ErrHalted)
	}
	isReadable.Store(true)
	c.requireIntact()
}

func TestRepair_DamagedStoreWhoseLogIsLostContinues(t *testing.T) {
	t.Parallel()
	c := stopWithStepsInOneStore(t)
	c.removeFiles(2, blobFiles)
	c.start(1, 2, 3)
	recoverShards(t, c.hosts[1])
	c.saveSteps(1)
}
