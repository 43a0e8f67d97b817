package replica

import (
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

// writeUntilTruncated makes the log too short to serve an empty replica.
func (c *testCluster) writeUntilTruncated() {
	for _, node := range c.nodes {
		for node.host != nil {
			c.write(0, 200)
			time.Sleep(time.Millisecond) // Truncation needs a tick, also in virtual time.
			if node.host.GetGroup(0).log.GetContents().State.TruncatedIndex > 0 {
				break
			}
		}
	}
}

func TestHost_EmptyDiskIsRebuiltFromCheckpoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.writeUntilTruncated()
	for id, node := range c.nodes {
		c.stop(id)
		c.wipe(id)
		c.start(id)
		c.write(0, 100)
		c.requireConverged()
		require.NotEqual(t, node.host.directory.GetStatePath(0, 0),
			node.host.GetGroup(0).machines.current.Load().directory)
	}
	c.stopAll()
	c.startAll()
	c.requireConverged()
}

// Nodes 1 and 2 commit entries without node 3. Node 2 then loses them, and must not elect node 3.
func TestHost_LostEntriesKeepReplicaFromVoting(t *testing.T) {
	for _, fault := range []string{"empty", "restored"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 1)
			c.stop(2, 3)
			backup := c.copyDirectory(2)
			c.start(2)
			c.write(0, 10)
			c.stop(1, 2)
			c.wipe(2)
			if fault == "restored" {
				require.NoError(t, os.Rename(backup, c.nodes[2].config.Directory))
			}
			c.start(2, 3)
			c.waitUntil("node 2 has a replica", func() bool { return c.nodes[2].host.GetGroup(0) != nil })
			c.requireNoLeader(0)
			_, isServing := c.nodes[2].host.GetGroup(0).GetStateMachine()
			require.False(t, isServing)
			c.start(1)
			c.requireConverged()
		})
	}
}

func TestHost_SeveralRecoveringReplicasAdoptTheGreatestLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.stop(1)
	c.writeUntilTruncated()
	c.stopAll()
	for id, node := range c.nodes {
		node.config.Directory = c.copyDirectory(id)
	}
	c.startAll()
	c.write(0, 10)
	c.requireConverged()

	c.stop(1, 2)
	c.wipe(1, 2)
	c.start(1, 2)
	recoverShards(t, c.nodes[3].host)
	c.write(0, 10)
	c.requireConverged()
}

func TestHost_LostShardIsNotBootstrappedAgain(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startCluster(t, 6, 2)
	c.write(1, 10)
	c.waitUntil("node 1 knows of both shards", func() bool {
		return len(c.nodes[1].host.getState().Report.BootstrappedShards) == 2
	})
	c.stop(4, 5, 6)
	c.wipe(4, 5, 6)
	c.startAll()
	c.requireNoLeader(1)
}

func TestHost_ForeignDirectoryStopsOnlyItsOwnNode(t *testing.T) {
	t.Parallel()
	c, other := startCluster(t, 3, 1), startCluster(t, 3, 1)
	other.writeUntilTruncated()
	other.stopAll()
	c.write(0, 10)
	c.stop(3)
	c.nodes[3].config.Directory = other.nodes[3].config.Directory
	c.start(3)
	require.ErrorContains(t, c.waitForExit(3), "belongs to a different cluster")
	c.write(0, 10)
	c.requireConverged()
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// startClusterWithFault applies inject to the file operations of the node whose id is stored in faultyID.
func startClusterWithFault(t testing.TB, inject errorfs.InjectorFunc) (c *testCluster, faultyID *atomic.Uint64) {
	c = createCluster(t, 3, 1)
	return c, c.startWithFault(inject)
}

func (c *testCluster) startWithFault(inject errorfs.InjectorFunc) (faultyID *atomic.Uint64) {
	faultyID = new(atomic.Uint64)
	for id, node := range c.nodes {
		node.config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if faultyID.Load() != id {
				return nil
			}
			return inject(op)
		}))
	}
	c.startAll()
	c.requireConverged()
	return faultyID
}

func TestHost_DiskFailureStopsReplicaWithoutAcknowledgment(t *testing.T) {
	for name, test := range map[string]struct {
		matches func(errorfs.Op) bool
		err     error
	}{
		"failed fsync": {isSync, syscall.EIO},
		"full disk": {func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
		}, syscall.ENOSPC},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, faultyID := startClusterWithFault(t, func(op errorfs.Op) error {
				if test.matches(op) && strings.HasSuffix(op.Path, ".segment") {
					return test.err
				}
				return nil
			})
			leader, term := c.waitForLeader(0)
			follower := leader%3 + 1
			c.stop(follower%3 + 1)
			faultyID.Store(follower)
			results := make(chan error, 1)
			c.nodes[leader].host.GetGroup(0).Propose(term, []byte("needs the follower"),
				func(err error) { results <- err })
			require.ErrorContains(t, c.waitForExit(follower), test.err.Error())
			require.ErrorIs(t, <-results, ErrNotLeader)
		})
	}
}

func TestHost_LeaderWithSlowDiskHandsOver(t *testing.T) {
	t.Parallel()
	c, faultyID := startClusterWithFault(t, func(op errorfs.Op) error {
		if isSync(op) {
			time.Sleep(400 * time.Millisecond)
		}
		return nil
	})
	slowID, _ := c.waitForLeader(0)
	faultyID.Store(slowID)
	for deadline, leader := time.Now().Add(testTimeout), slowID; leader == slowID; leader, _ = c.waitForLeader(0) {
		require.True(t, time.Now().Before(deadline), "the slow node still leads")
		c.write(0, 1)
	}
	faultyID.Store(0)
	c.requireConverged()
}

func TestOpen_NamesTheFileLimitAndDoesNotBlameTheDisk(t *testing.T) {
	t.Parallel()
	c := createCluster(t, 3, 1)
	c.nodes[1].config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			return syscall.EMFILE
		}
		return nil
	}))
	err := c.tryStart(1)
	require.ErrorContains(t, err, "the limit on open files is")
	require.NotContains(t, err.Error(), "disk failure")
}
