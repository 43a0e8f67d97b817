package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/store"
	"outstep/test/fixtures/longtest"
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

func TestRepair_DisputedCheckpointChangesNoValueOfItsReceiver(t *testing.T) {
	for _, refusesPages := range []bool{false, true} {
		t.Run(fmt.Sprint("refusesPages=", refusesPages), func(t *testing.T) {
			t.Parallel()
			c := stopWithLaggingNode(t)
			c.editFirstRecord(flipLegacyRecordBit)
			c.refusesPages.Store(refusesPages)
			c.start(1, 2, 3)
			require.True(t, slices.Equal(c.expected, c.readRecords(2)), "node 2 has lost the only correct record")
			c.stop(2)
			c.start(2)
			require.True(t, slices.Equal(c.expected, c.readRecords(2)), "node 2 has lost the record at a restart")
		})
	}
}

func TestRepair_CheckpointCopiesNoStoreThatLacksAKeyWhileNoPeerSendsPages(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := stopWithLaggingNode(t)
	c.editFirstRecord(deleteRecord)
	c.refusesPages.Store(true)
	c.start(1, 2, 3)
	c.waitUntilReady(2, 3)
	require.True(t, c.isReadable(2, 0, 0), "node 2 has lost its copy of the record")
}

func TestHost_KeepsTheFilesOfADisputedReplicaThatHasMoved(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := createInMemoryCluster(t, 3, 1)
		c.nodes[1].isDisputed = true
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
			require.Equal(t, node.isDisputed, strings.Contains(strings.Join(names, " "), "superseded-shard-0"))
		}
	})
}
