package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
)

func (c *storeCluster) hasUncomparedMarker(id uint64) bool {
	_, err := os.Stat(filepath.Join(c.hosts[id].GetGroup(0).machines.current.Load().directory, uncomparedName))
	return err == nil
}

// countRecords reads keys. A scan that missed a record would make the replica fetch a checkpoint.
func (c *storeCluster) countRecords(id uint64) int {
	request := &pb.PageRequest{Start: []byte("r"), End: []byte("s")}
	page, err := c.hosts[id].GetGroup(0).machines.getCurrent().ReadPage(request)
	require.NoError(c.t, err)
	return len(page.GetKeys())
}

// startWithLostTable starts some nodes of a cluster in which node 1 lacks the first record, and node 2 has repaired its
// table from node 1. Node 3 sends no pages.
func startWithLostTable(t *testing.T, ids ...uint64) *storeCluster {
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
	c.start(ids...)
	c.waitUntilReady(1)
	_ = verifyHost(c.hosts[2]) // A read may have found the damage already.
	c.waitForRepair(2)
	return c
}

func TestRepair_RestoresARecordOnceTheOnlyPeerWithItIsBack(t *testing.T) {
	for _, test := range []struct {
		startedIDs  []uint64
		isRestarted bool
	}{{[]uint64{1, 2}, false}, {[]uint64{1, 2, 3}, false}, {[]uint64{1, 2, 3}, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := startWithLostTable(t, test.startedIDs...)
			if test.isRestarted {
				c.stop(2)
				c.start(2)
			}
			expectedCount := int(c.stepCount) * storedAgentCount
			require.Equal(t, expectedCount-1, c.countRecords(2))
			require.True(t, c.hasUncomparedMarker(2))

			c.refusingID.Store(0)
			if c.hosts[3] == nil {
				c.start(3)
			}
			c.network.waitUntil("the comparison ends", func() bool { return !c.hasUncomparedMarker(2) })
			require.Equal(t, expectedCount, c.countRecords(2))
		})
	}
}
