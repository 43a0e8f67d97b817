package replica

import (
	"context"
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

func TestRepair_CopyThatNeverServedIsNotComparedWithItsSource(t *testing.T) {
	t.Parallel()
	c := stopWithLaggingNode(t)
	c.start(1, 2, 3)
	c.waitUntilReady(2, 3)
	host, sender := c.hosts[2], c.hosts[1].GetGroup(0)
	require.Zero(t, host.GetGroup(0).machines.current.Load().sourceID.Load(), "node 2 serves its copy")

	receiver, stateNumber := newGroup(host, 0), uint64(100)
	receiver.machines = &machineSet[*store.Store]{host: host}
	openCopy := func() (*machine[*store.Store], *pb.CheckpointManifest) {
		stateNumber++
		directory := host.directory.GetStatePath(0, stateNumber)
		manifest, err := sender.createCheckpoint(sender.machines.current.Load(), directory)
		require.NoError(t, err)
		copied, err := receiver.machines.open(stateNumber)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, copied.state.Close()) })
		return copied, manifest
	}
	original, _ := openCopy()
	receiver.machines.current.Store(original)
	fetchCopy := func(ctx context.Context, sourceID uint64) (isReplacedKept bool, err error) {
		fetched, manifest := openCopy()
		if err = receiver.retainOwnContent(ctx, fetched, sourceID, manifest); err == nil {
			receiver.machines.current.Store(fetched)
		}
		return fetched.isUncompared, err
	}
	// Any comparison times out under expiredCtx, and fails under canceledCtx.
	expiredCtx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()

	isReplacedKept, err := fetchCopy(expiredCtx, 1)
	require.NoError(t, err)
	require.True(t, isReplacedKept, "the original is deleted")
	_, err = fetchCopy(canceledCtx, 1)
	require.NoError(t, err, "a copy of node 1 is compared with node 1")
	_, err = fetchCopy(canceledCtx, 3)
	require.ErrorIs(t, err, context.Canceled, "a copy of node 1 is not compared with node 3")
	isReplacedKept, err = fetchCopy(expiredCtx, 3)
	require.NoError(t, err)
	require.False(t, isReplacedKept, "a copy replaces the kept original")
}
