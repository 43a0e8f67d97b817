package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/store"
)

func (c *storeCluster) readRecords(id uint64) (records []byte) {
	c.waitUntilReadable(id, 0, c.stepCount-1)
	local, _ := c.hosts[id].GetHandle(0).GetStateMachine()
	require.NoError(c.t, local.Scan(1, store.ScanRequest{LastStep: c.stepCount - 1}, func(batch *pb.RecordBatch) error {
		records = append(records, batch.Records...)
		return nil
	}))
	return records
}

// countRecords reads the keys, which records no damage.
func (c *storeCluster) countRecords(id uint64) int {
	request := &pb.PageRequest{Start: []byte("r"), End: []byte("s")}
	page, err := c.hosts[id].GetGroup(0).machines.getCurrent().ReadPage(request)
	require.NoError(c.t, err)
	return len(page.GetKeys())
}

func (c *storeCluster) waitUntilDamaged(id uint64) {
	c.network.waitUntil(fmt.Sprintf("node %d reports damage", id), func() bool {
		return c.hosts[id].getState().Report.GetServer().GetCorruptShards()[0] != ""
	})
}

func (c *storeCluster) isVerified(id uint64) bool {
	report := c.hosts[id].getState().Report.GetServer()
	return report.GetIsReady() && len(report.GetCorruptShards())+len(report.GetUnverifiedShards()) == 0
}

func (c *storeCluster) waitUntilVerified(id uint64) {
	c.network.waitUntil(fmt.Sprintf("node %d is verified", id), func() bool { return c.isVerified(id) })
}

func TestCopy_TakesAWrongRecordFromTheStoreThatItReplaces(t *testing.T) {
	for name, edit := range map[string]recordEdit{"changed": flipLegacyRecordBit, "missing": deleteRecord} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := stopWithLaggingNode(t)
			c.editFirstRecord(edit)
			c.refusesPages.Store(true)
			c.start(1, 2, 3)
			require.True(t, slices.Equal(c.expected, c.readRecords(2)), "node 2 has lost the only correct record")
			c.waitUntilVerified(2)
			require.NoDirExists(t, c.hosts[2].directory.GetReplacedStatePath(0, 0))
			c.stop(2)
			c.start(2)
			require.True(t, slices.Equal(c.expected, c.readRecords(2)), "node 2 has lost the record at a restart")
		})
	}
}

func TestCopy_ThatLacksARecordIsNotIntactUntilTheThirdReplicaIsBack(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	c.stop(2)
	c.saveSteps(1)
	c.waitUntilReadable(1, 0, c.stepCount-1)
	c.waitUntilReadable(3, 0, c.stepCount-1)
	c.truncateLog(1)
	c.stop(1, 3)
	c.editRecord((*pebble.Iterator).Last, deleteRecord)
	c.start(1, 2)
	c.waitUntilDamaged(2) // Nothing has read that step.
	c.stop(2)
	c.start(2)
	c.waitUntilDamaged(2)
	c.waitUntilDamaged(1)
	require.DirExists(t, c.hosts[2].directory.GetReplacedStatePath(0, 0))
	c.waitUntilReadable(2, 0, c.stepCount-2)
	require.False(t, c.isReadable(2, c.stepCount-1, c.stepCount-1))
	require.False(t, c.hosts[2].GetGroup(0).machines.current.Load().isHalted())

	c.start(3)
	c.waitUntilVerified(1)
	c.waitUntilVerified(2)
	require.Equal(t, int(c.stepCount)*storedAgentCount, c.countRecords(2))
	c.requireIntact()
}

func TestCopy_OfAWrongReplicaDoesNotVoteUntilAnotherHasRepairedIt(t *testing.T) {
	for name, edit := range map[string]recordEdit{"changed": flipLegacyRecordBit, "missing": deleteRecord} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStoreCluster(t, consensus.Limits{})
			for id := range c.hosts {
				c.truncateLog(id)
			}
			c.stop(2) // Node 1 will have the longer log, and so be the leader and the source.
			c.saveSteps(1)
			c.waitUntilReadable(1, 0, c.stepCount-1)
			c.stop(1, 3)
			c.editFirstRecord(edit)
			c.network.wipe(3)
			c.refusesPages.Store(true)
			c.start(1, 2, 3)
			c.network.waitUntil("node 3 has a copy", func() bool {
				return c.hosts[3].GetGroup(0) != nil && c.hosts[3].GetGroup(0).GetDamage() != nil || c.isVerified(3)
			})
			require.Equal(t, c.isVerified(3), c.isReadable(3, 0, 0))
			if c.hosts[3].GetGroup(0).GetDamage() != nil {
				require.Never(t, c.hosts[3].IsReady, time.Second, 20*time.Millisecond)
			}
			c.refusesPages.Store(false)
			c.waitUntilVerified(3)
			require.True(t, slices.Equal(c.expected, c.readRecords(3)))
		})
	}
}

func TestCopy_IsVerifiedAfterARestart(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	c.truncateLog(1)
	directory := c.hosts[1].GetGroup(0).machines.current.Load().directory
	c.stop(1)
	c.editFirstRecord(deleteRecord)
	require.NoError(t, os.WriteFile(filepath.Join(directory, unverifiedName), []byte("{}"), 0o600))
	c.start(1)
	c.waitUntilVerified(1)
	require.Equal(t, int(c.stepCount)*storedAgentCount, c.countRecords(1))
	require.NoFileExists(t, filepath.Join(directory, unverifiedName))
}

func TestRepair_FromAPeerThatLacksARecordEndsOnceAnotherSuppliesIt(t *testing.T) {
	for _, test := range []struct {
		startedIDs  []uint64
		isRestarted bool
	}{{[]uint64{1, 2}, false}, {[]uint64{1, 2, 3}, false}, {[]uint64{1, 2, 3}, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := startStoreCluster(t, consensus.Limits{})
			for id := range c.hosts {
				c.truncateLog(id)
			}
			c.stop(1, 2, 3)
			c.editFirstRecord(deleteRecord)
			path, _ := c.findLargestFile(2, tableFiles)
			require.NoError(t, os.RemoveAll(path+datadir.CopySuffix))
			c.flipBit(2, tableFiles, 1)
			c.refusingID.Store(3)
			c.start(test.startedIDs...)
			c.waitUntilReady(1)
			_ = verifyHost(c.hosts[2]) // A read may have found the damage already.
			c.network.waitUntil("node 2 misses the record", func() bool {
				return strings.Contains(fmt.Sprint(c.hosts[2].GetGroup(0).GetDamage()), "differs from its digest")
			})
			if test.isRestarted {
				c.stop(2)
				c.start(2)
			}
			expectedCount := int(c.stepCount) * storedAgentCount
			require.Equal(t, expectedCount-1, c.countRecords(2))
			c.waitUntilDamaged(2)

			c.refusingID.Store(0)
			if c.hosts[3] == nil {
				c.start(3)
			}
			c.waitUntilVerified(2)
			c.requireIntact()
		})
	}
}

func TestHost_KeepsTheFilesOfAMigratingReplicaThatHasMoved(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := createInMemoryCluster(t, 3, 1)
		c.nodes[1].isMigrating = true
		c.startAll()
		c.requireConverged()
		c.addNodes(4, 5)
		c.changeMembership(&pb.MembershipChange{DecommissionedIds: []uint64{1, 2}})
		c.writeUntilPlacedOn(3, 4, 5)
		for _, id := range []uint64{1, 2} {
			require.NoError(t, c.waitForExit(id))
			node := c.nodes[id]
			names, err := node.config.FS.List(node.config.Directory)
			require.NoError(t, err)
			require.Equal(t, node.isMigrating, strings.Contains(strings.Join(names, " "), "superseded-shard-0"))
		}
	})
}
