package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

func TestCore_RecoverCluster_KeepsADecommissionThatTheSurvivorsMissed(t *testing.T) {
	core := loseEveryWitnessOfARemoval(t).nodes[3].core
	_, _ = core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{1, 2}}) // A refusal would be correct.
	require.NotContains(knownbug.ExpectFailure(t), core.GetMap().Shards[0].NodeIds, uint64(4))
}

func TestANewClusterIsNotAbsorbedByARunningServerOfItsPredecessor(t *testing.T) {
	c := startGrownCluster(t, 4)
	oldClusterID := c.stored.ClusterId
	for _, node := range c.nodes {
		node.config.FoundingDelay = time.Second
	}
	c.restartEmpty(1, 2, 3)
	c.groups[0], c.stored = &testGroup{}, nil
	c.advanceTime(stableUptime)
	require.NotEqual(knownbug.ExpectFailure(t), oldClusterID, c.nodes[1].core.GetMap().ClusterId)
}
