package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/test/fixtures/knownbug"
)

func TestCore_RecoverCluster_KeepsADecommissionThatTheSurvivorsMissed(t *testing.T) {
	core := loseEveryWitnessOfARemoval(t).nodes[3].core
	_, _ = core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{1, 2}}) // A refusal would be correct.
	require.NotContains(knownbug.ExpectFailure(t), core.GetMap().Shards[0].NodeIds, uint64(4))
}

func TestCore_RecoverCluster_RefusesAShardWhoseRemainingReplicaIsEmpty(t *testing.T) {
	c := startCluster(t, 5, 1, 3)
	c.stopNodes(1, 2, 3)
	c.groups[0] = &testGroup{}
	c.nodes[1].input.Replicas = map[int]Replica{
		0: {Status: consensus.Status{Role: consensus.Role{WaitReason: "waits for servers [2 3]"}}},
	}
	c.restartEmpty(1)
	c.advanceTime(stableUptime)
	_, err := c.nodes[4].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{2, 3}})
	if err != nil {
		require.ErrorContains(t, err, "shard 0")
	}
	require.Error(knownbug.ExpectFailure(t), err)
}
