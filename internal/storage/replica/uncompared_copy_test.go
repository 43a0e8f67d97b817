package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/consensus"
	"outstep/test/fixtures/knownbug"
)

func TestRepair_NewReplicaCopiesNoValueWithoutAChecksumWhileThePeersAreDown(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	c.truncateLog(1)
	c.stop(1)
	c.editFirstRecord(flipLegacyRecordBit)
	c.start(1)
	c.waitUntilReady(1)
	c.stop(2, 3)
	group := c.hosts[1].GetGroup(0)
	_, err := group.checkContent(t.Context(), group.machines.current.Load(), false)
	require.Error(knownbug.ExpectFailure(t), err)
}
