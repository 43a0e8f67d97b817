package replica

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

const (
	blobFiles     = "shard-0/state-*/*.blob"
	tableFiles    = "shard-0/state-*/*.sst"
	manifestFiles = "shard-0/state-*/MANIFEST-*[0-9]"
	logFiles      = "shard-0/log/*.segment"
)

func (c *storeCluster) removeFiles(id uint64, pattern string) {
	paths, err := filepath.Glob(filepath.Join(c.network.nodes[id].config.Directory, pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		require.NoError(c.t, os.RemoveAll(path))
	}
}

func (c *storeCluster) listRaftIDs() map[uint64]uint64 {
	raftIDs := map[uint64]uint64{}
	for id, host := range c.hosts {
		raftIDs[id] = host.GetGroup(0).log.GetState().RaftId
	}
	return raftIDs
}

func (c *storeCluster) waitForLeader() (leader uint64) {
	c.network.waitUntil("the shard has a leader", func() bool {
		for id, host := range c.hosts {
			if _, isLeader, _ := host.GetHandle(0).GetLeadership(); isLeader {
				leader = id
			}
		}
		return leader != 0
	})
	return leader
}

func (c *storeCluster) waitForRepair(id uint64) {
	c.network.waitUntil("the damage is found and repaired", func() bool {
		foundCount, repairedCount := c.hosts[id].GetRepairCounts()
		return foundCount > 0 && repairedCount == foundCount
	})
}

func TestRepair_AllReplicasAreDamagedInDifferentPlaces(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, pattern := range []string{blobFiles, tableFiles, manifestFiles, logFiles, "NODE", "FORMAT"} {
		t.Run(filepath.Base(pattern), func(t *testing.T) {
			t.Parallel()
			c := startStoreCluster(t, consensus.Limits{})
			raftIDs := c.listRaftIDs()
			c.stop(1, 2, 3)
			for id := range raftIDs {
				c.flipBit(id, pattern, 30*int(id)-15)
			}
			c.start(1, 2, 3)
			c.saveSteps(30)
			c.requireIntact()
			for id, host := range c.hosts { // Now while they run.
				c.waitForRepair(id)
				c.flipBit(id, pattern, 30*int(id)-15)
				_ = verifyHost(host)
			}
			c.saveSteps(5)
			c.requireIntact()
			require.Equal(t, raftIDs, c.listRaftIDs())
		})
	}
}

// After a crash before the first flush, the steps are only in the logs.
func TestRepair_DamagedLogsSupplyEachOthersEntries(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	c.stop(1, 2, 3)
	for id := range c.network.nodes {
		c.removeFiles(id, "shard-0/state-0")
		c.flipBit(id, logFiles, 30*int(id)-15)
	}
	c.start(1, 2, 3)
	c.requireIntact()
	c.findLargestFile(1, "shard-0/damaged/log-*")
}

// Only the leader and the damaged follower have the last step, so that follower must not elect the third node.
func TestRepair_DamagedLastWriteIsNotForgotten(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.stop(3)
	c.write(0, 1)
	c.stop(1, 2)
	path := filepath.Join(c.nodes[2].config.Directory, "shard-0/log/0000.segment")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	// Everything from the entry's data to the sync mark becomes unreadable.
	start, end := bytes.Index(content, make([]byte, 400)), bytes.LastIndex(content, []byte("\xfflog"))
	copy(content[start:end], bytes.Repeat([]byte{1}, end-start))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	c.start(2, 3)
	c.requireNoLeader(0)
	c.start(1)
	c.requireConverged()
}

func TestRepair_SenderOfACheckpointFindsItsOwnDamage(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, smallLimits)
	leader := c.waitForLeader()
	c.network.waitUntil("the log is truncated", func() bool {
		c.saveSteps(1)
		return c.hosts[leader].GetGroup(0).log.GetState().TruncatedIndex > 0
	})
	c.flipBit(leader, blobFiles, 50)
	follower := leader%3 + 1
	c.stop(follower)
	c.network.wipe(follower)
	c.start(follower)
	c.waitForRepair(leader)
	c.requireIntact()
	foundCount, _ := c.hosts[follower].GetRepairCounts()
	require.Zero(t, foundCount, "the follower has received the damage")
}

// flippingFS damages the first write to a received blob file.
type flippingFS struct {
	vfs.FS
	hasFlipped *atomic.Bool
}

type flippingFile struct{ vfs.File }

func (fs flippingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if strings.HasSuffix(path, ".blob") && !fs.hasFlipped.Swap(true) {
		file = flippingFile{file}
	}
	return file, err
}

func (file flippingFile) WriteAt(data []byte, offset int64) (int, error) {
	data[0] ^= 1
	return file.File.WriteAt(data, offset)
}

func TestRepair_ReceiverOfACheckpointVerifiesWhatItHasWritten(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, smallLimits)
	c.network.waitUntil("the log is truncated", func() bool {
		c.saveSteps(1)
		return c.hosts[c.waitForLeader()].GetGroup(0).log.GetState().TruncatedIndex > 0
	})
	disk, follower := flippingFS{vfs.Default, new(atomic.Bool)}, c.waitForLeader()%3+1
	c.stop(follower)
	c.network.wipe(follower)
	c.network.nodes[follower].config.FS = disk
	c.start(follower)
	c.requireIntact()
	foundCount, _ := c.hosts[follower].GetRepairCounts()
	require.True(t, disk.hasFlipped.Load())
	require.Zero(t, foundCount, "the damaged checkpoint was installed")
}

func TestRepair_InvalidStateMachineIsReplacedAndKept(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, smallLimits)
	leader, raftIDs := c.waitForLeader(), c.listRaftIDs()
	replaced, _ := c.hosts[leader].GetHandle(0).GetStateMachine()
	c.hosts[leader].GetGroup(0).ReplaceStateMachine(errors.New("its files contradict each other"))
	_, err := replaced.GetRecord(1, world.AgentStep{})
	require.ErrorIs(t, err, statemachine.ErrHalted)
	c.saveSteps(30)
	c.requireIntact()
	c.findLargestFile(leader, "shard-0/damaged/state/*.blob")

	// Two stores cannot be opened, and the third has damage of its own.
	c.stop(1, 2, 3)
	c.removeFiles(1, "shard-0/state-*/MANIFEST-*")
	c.removeFiles(2, "shard-0/state-*/marker.*")
	c.flipBit(3, manifestFiles, 50)
	c.start(1, 2, 3)
	c.saveSteps(5)
	c.requireIntact()
	require.Equal(t, raftIDs, c.listRaftIDs())
}

func TestRepair_ServerWithoutANodeRecordRejoins(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	c.stop(1, 2, 3)
	c.flipBit(1, "NODE", 50)
	c.flipBit(1, "NODE.copy", 50)
	c.start(1)
	c.stop(1)
	c.start(1, 2, 3)
	c.requireIntact()
}

func TestRepair_BlockThatNoReplicaHasLeavesTheRestAvailable(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	for id, host := range c.hosts {
		require.NoError(t, host.GetGroup(0).machines.getCurrent().Flush())
		c.flipBit(id, blobFiles, 1)
	}
	c.stop(1, 2, 3)
	c.start(1, 2, 3)
	for range 2 {
		for _, host := range c.hosts {
			require.ErrorIs(t, verifyHost(host), datadir.ErrCorrupt)
		}
		time.Sleep(2 * damagePollInterval)
		c.saveSteps(5)
	}
	c.commit(&pb.Command{Kind: &pb.Command_DropRun{DropRun: 1}})
	for id := range c.hosts {
		c.waitForRepair(id)
	}
}

var repairSeedCount = flag.Uint64("repair-seeds", 1, "number of seeds of the bit flip test")

// In each round, every node has a flip in its own third of a file, which it finds at a start or by a verification.
func TestRepair_RandomFlipsOnAllReplicasDuringWrites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	patterns := []string{blobFiles, tableFiles, manifestFiles, logFiles, "NODE"}
	for seed := range *repairSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, c := rand.New(rand.NewPCG(seed, 0)), startStoreCluster(t, consensus.Limits{})
			for range 3 {
				var stopped []uint64
				for id := uint64(1); id <= 3; id++ {
					require.NoError(t, c.hosts[id].GetGroup(0).machines.getCurrent().Flush())
					if len(c.hosts) > 1 {
						c.saveSteps(random.IntN(5))
					}
					if random.IntN(2) == 0 {
						c.stop(id)
						stopped = append(stopped, id)
					}
					c.flipBit(id, patterns[random.IntN(len(patterns))], 35*int(id)-35+random.IntN(30))
				}
				c.start(stopped...)
				for _, host := range c.hosts {
					_ = verifyHost(host)
				}
				c.saveSteps(30)
				c.requireIntact()
			}
		})
	}
}

func TestRepair_OneCorruptFileCausesAVerificationOfAllFiles(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	c.stop(1)
	c.flipBit(1, manifestFiles, 50)
	c.flipBit(1, blobFiles, 50)
	c.start(1)
	c.waitForRepair(1)
	require.NoError(t, verifyHost(c.hosts[1]))
}

func TestRepair_DamageThatTheNextWriteRemovesIsCounted(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	group := c.hosts[1].GetGroup(0)
	c.truncateLog(1)
	c.flipBit(1, logFiles, 50)
	_, _, err := group.VerifyFiles("", 1)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	group.callCore(func(core *consensus.Core) { core.TruncateLog(0) })
	c.waitForRepair(1)
}

func TestRepair_ReducingTheReplicaCountKeepsTheOnlyIntactCopies(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	c, remainingIDs := startStoreReplicas(t, 5, consensus.Limits{}), []uint64{1, 2, 3}
	for _, id := range remainingIDs {
		require.NoError(t, c.hosts[id].GetGroup(0).machines.getCurrent().Flush())
		c.flipBit(id, blobFiles, 50)
	}
	change := &pb.MembershipChange{ReplicaCount: 3, DecommissionedIds: []uint64{4, 5}}
	_, err := c.hosts[c.waitForLeader()].controller.ChangeMembership(t.Context(), change)
	require.NoError(t, err)
	c.network.waitUntil("three voters remain", func() bool {
		return slices.Equal(c.hosts[1].GetGroup(0).view.Load().Voters, remainingIDs)
	})
	c.stop(4, 5)
	c.requireIntact()
}

func TestRepair_OneSlowAttemptPostponesTheNextOnlyByAboutItsDuration(t *testing.T) {
	require.Equal(t, 400*time.Millisecond, computeApplyTime(100*time.Millisecond))
	require.InEpsilon(t, time.Minute, computeApplyTime(time.Minute), 0.05)
}
