package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
)

// verifyAfterDamage verifies an idle node. Its core still saves the last commit index up to a second later, which
// overwrites END, so the damage is applied again if it is gone after such a Save.
func (c *storeCluster) verifyAfterDamage(id uint64, damage func()) error {
	log := c.hosts[id].GetGroup(0).log
	for {
		state := log.GetState()
		require.NoError(c.t, log.VerifyMetadata()) // This waits for the end of the Save that set state.
		damage()
		if err := verifyHost(c.hosts[id]); err != nil || log.GetState() == state {
			return err
		}
	}
}

func TestVerifyFiles_RewritesTheFilesThatDescribeTheLog(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	raftIDs := c.listRaftIDs()
	c.stop(2, 3) // An election would rewrite HISTORY.
	for _, damage := range []func(){
		func() { c.flipBit(1, "shard-0/log/END", 10) },
		func() { c.flipBit(1, "shard-0/state-*/HISTORY", 50) },
		func() { c.removeFiles(1, "shard-0/state-*/HISTORY") },
		func() { c.removeFiles(1, "shard-0/log/identity-*") },
		func() { c.removeFiles(1, "shard-0/log/END") },
	} {
		require.ErrorIs(t, c.verifyAfterDamage(1, damage), datadir.ErrCorrupt)
		c.network.waitUntil("the repair ends", func() bool { return c.hosts[1].GetGroup(0).firstDamage.Load() == nil })
		require.NoError(t, verifyHost(c.hosts[1]))
	}
	c.start(2, 3)
	c.saveSteps(1)
	c.stop(1)
	c.start(1)
	c.requireIntact()
	require.Equal(t, raftIDs, c.listRaftIDs())
}
