package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/consensus"
)

// stopWithStepsInOneStore leaves the last steps only in the record store of node 2, whose log is gone.
func stopWithStepsInOneStore(t *testing.T) *storeCluster {
	c := startStoreCluster(t, consensus.Limits{})
	c.stop(3)
	c.saveSteps(5)
	c.requireIntact()
	c.stop(1, 2)
	c.network.wipe(1)
	c.removeFiles(2, "shard-0/log")
	return c
}

func TestQuorumRecovery_ContinuesFromAStoreWhoseLogIsLost(t *testing.T) {
	t.Parallel()
	c := stopWithStepsInOneStore(t)
	c.start(1, 2, 3)
	recoverShards(t, c.hosts[1])
	c.requireIntact()
	c.saveSteps(1)
	c.requireIntact()
}

func TestQuorumRecovery_NamesAStoreFromWhichItCannotContinue(t *testing.T) {
	t.Parallel()
	c := stopWithStepsInOneStore(t)
	c.removeFiles(2, "shard-0/state-*/HISTORY")
	for range 2 {
		c.start(1, 2, 3)
		c.network.waitUntil("the report names the only copy", func() bool {
			return strings.Contains(c.hosts[2].GetServerReport().WaitReasons[0], "only the damaged replica on server 2")
		})
		require.Zero(t, c.hosts[3].GetGroup(0).view.Load().Leader)
		c.stop(1, 2, 3)
	}
}

func TestReport_NamesALogEntryThatNoServerCanRead(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	c.stop(1, 2, 3)
	c.removeFiles(1, "shard-0/state-0")
	c.flipBit(1, logFiles, 50)
	c.start(1)
	c.network.waitUntil("the report names the entry", func() bool {
		return strings.Contains(c.hosts[1].GetServerReport().WaitReasons[0], "damaged log entry of server 1")
	})
	c.start(2, 3)
	c.requireIntact()
}
