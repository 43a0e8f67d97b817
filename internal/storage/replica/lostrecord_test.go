package replica

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/store"
	"outstep/internal/world"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
)

// truncateLog flushes the node's store, and leaves its peers no entries to catch up from.
func (c *storeCluster) truncateLog(id uint64) {
	group := c.hosts[id].GetGroup(0)
	c.network.waitUntil("the log is empty", func() bool {
		state := group.log.GetState()
		group.callCore(func(core *consensus.Core) { core.TruncateLog(state.LastIndex) })
		return state.TruncatedIndex == state.LastIndex
	})
}

func (c *storeCluster) isReadable(id uint64, firstStep, lastStep world.Step) bool {
	local, isServing := c.hosts[id].GetHandle(0).GetStateMachine()
	request := store.ScanRequest{FirstStep: firstStep, LastStep: lastStep}
	return isServing && local.Scan(1, request, func(*pb.RecordBatch) error { return nil }) == nil
}

func (c *storeCluster) waitUntilReadable(id uint64, firstStep, lastStep world.Step) {
	c.network.waitUntil(fmt.Sprintf("node %d serves steps %d to %d", id, firstStep, lastStep), func() bool {
		return c.isReadable(id, firstStep, lastStep)
	})
}

func (c *storeCluster) waitUntilReady(ids ...uint64) {
	for _, id := range ids {
		c.network.waitUntil(fmt.Sprintf("node %d is ready", id), c.hosts[id].IsReady)
	}
}

// stopWithLaggingNode leaves node 1 with steps up to 39, node 2 with steps up to 34, and node 3 with an empty disk.
func stopWithLaggingNode(t *testing.T) *storeCluster {
	c := startStoreCluster(t, consensus.Limits{})
	c.saveSteps(5)
	c.waitUntilReadable(2, 0, 34)
	c.stop(2)
	for _, stepCount := range []int{4, 1} {
		c.saveSteps(stepCount)
		c.waitUntilReadable(1, 0, c.stepCount-1)
		c.truncateLog(1)
	}
	c.stop(1, 3)
	c.network.wipe(3)
	return c
}

func TestRepair_DamagedCheckpointLosesNoRecordOfTheReplicaThatItReplaces(t *testing.T) {
	for _, isReachable := range []bool{true, false} {
		t.Run(fmt.Sprint("isReachable=", isReachable), func(t *testing.T) {
			t.Parallel()
			c := stopWithLaggingNode(t)
			c.removeFiles(1, blobFiles)
			c.refusesPages.Store(!isReachable)
			c.start(1, 2, 3)
			c.waitUntilReadable(2, 0, 34)
			c.refusesPages.Store(false)
			c.waitUntilReadable(1, 0, 34)
		})
	}
}

func TestRepair_LostTableIsRefilledAsFarAsALaggingReplicaHasIt(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := stopWithLaggingNode(t)
	paths, err := filepath.Glob(filepath.Join(c.network.nodes[1].config.Directory, tableFiles+"*"))
	require.NoError(t, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Size() > 12_000 { // It has the records of several steps.
			require.NoError(t, os.Truncate(path, 0))
		}
	}
	c.start(1, 2, 3)
	c.waitUntilReadable(1, 0, 34)
	c.waitUntilReadable(2, 0, 34)
	require.False(t, c.isReadable(1, 35, 38))
	c.waitUntilDamaged(1)
}

func TestRepair_ShardWithALostRecordReplacesADisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	for id := range c.hosts {
		c.truncateLog(id)
	}
	c.stop(1, 2, 3)
	c.flipBit(1, blobFiles, 1)
	c.flipBit(2, blobFiles, 1)
	c.network.wipe(3)
	c.start(1, 2, 3)
	require.ErrorIs(t, verifyHost(c.hosts[1]), datadir.ErrCorrupt)
	require.ErrorIs(t, verifyHost(c.hosts[2]), datadir.ErrCorrupt)
	require.Eventually(knownbug.ExpectFailure(t), func() bool { return c.isReadable(3, 20, 29) },
		15*time.Second, 50*time.Millisecond)
}

type recordEdit func(database *pebble.DB, key, value []byte) error

func deleteRecord(database *pebble.DB, key, _ []byte) error {
	return database.Delete(key, pebble.NoSync)
}

func flipRecordBit(database *pebble.DB, key, value []byte) error {
	value[len(value)/2] ^= 1
	return database.Set(key, value, pebble.NoSync)
}

// flipLegacyRecordBit also removes the value's header, which earlier formats lack.
func flipLegacyRecordBit(database *pebble.DB, key, value []byte) error {
	return flipRecordBit(database, key, value[8:])
}

// editFirstRecord changes the store of node 1, which is stopped, under valid block checksums.
func (c *storeCluster) editFirstRecord(edit recordEdit) { c.editRecord((*pebble.Iterator).First, edit) }

func (c *storeCluster) editRecord(seek func(*pebble.Iterator) bool, edit recordEdit) {
	database, err := pebble.Open(filepath.Join(c.network.nodes[1].config.Directory, "shard-0/state-0"),
		&pebble.Options{DisableWAL: true, DisableAutomaticCompactions: true})
	require.NoError(c.t, err)
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte("r"), UpperBound: []byte("s")})
	require.NoError(c.t, err)
	require.True(c.t, seek(iterator))
	require.NoError(c.t, edit(database, iterator.Key(), bytes.Clone(iterator.Value())))
	require.NoError(c.t, errors.Join(iterator.Close(), database.Flush(), database.Close()))
}

// startWithWrongRecord edits node 1's first record. Node 2 lags, and has its only correct copy when it asks node 1 for
// a checkpoint.
func startWithWrongRecord(t *testing.T, edit recordEdit) *storeCluster {
	c := stopWithLaggingNode(t)
	c.editFirstRecord(edit)
	c.start(1, 2, 3)
	return c
}

func TestRepair_CheckpointLosesNoRecordThatOnlyItsReceiverHas(t *testing.T) {
	for name, edit := range map[string]recordEdit{
		"changed": flipRecordBit, "changed without a checksum": flipLegacyRecordBit, "missing": deleteRecord,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startWithWrongRecord(t, edit).requireIntact()
		})
	}
}
