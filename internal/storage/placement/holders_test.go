package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

func TestEverySilentServerMayHoldAShard(t *testing.T) {
	c := startCluster(t, 5, 1, 3)
	require.Equal(t, []uint64{1, 2, 3}, c.nodes[1].state.Placements[0].PossibleHolders)
	c.stopNodes(5)
	c.advanceTime(time.Second)
	require.Equal(t, []uint64{1, 2, 3, 5}, c.nodes[1].state.Placements[0].PossibleHolders)
}

func TestAServerThatOnlyACommandLineNamesMayHoldAShardUntilItAnswersOrIsRemoved(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	listHolders := func() []uint64 {
		c.advanceTime(stableUptime)
		return sortUnion(c.nodes[1].state.Placements[0].PossibleHolders)
	}
	c.nodes[2].config.Addresses = listAddresses(1, 2, 3, 4)
	c.startNodes(2)
	require.Equal(t, []uint64{1, 2, 3, 4}, listHolders())

	c.createNode(4).config.Addresses = listAddresses(2, 3, 4)
	c.startNodes(4)
	require.Equal(t, []uint64{1, 2, 3}, listHolders())
	c.stopNodes(4)
	require.Equal(t, []uint64{1, 2, 3, 4}, listHolders())

	c.groups[0].voters = []uint64{1, 4}
	c.advanceTime(stableUptime)
	_, err := c.nodes[3].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{4}})
	require.NoError(t, err)
	require.Equal(t, []uint64{1}, listHolders())
}

func TestAnExistingShardIsNotRecoveredBeforeUnknownServersCanMakeContact(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	c.nodes[1].config.QuorumRecoveryDelay = time.Second
	c.startNodes(1)
	require.True(t, c.nodes[1].state.Placements[0].IsRecoveryDelayed)
	c.advanceTime(time.Second)
	require.False(t, c.nodes[1].state.Placements[0].IsRecoveryDelayed)
}

func TestAServerWithoutTheReplicaIsNoVoter(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	leader := c.nodes[1].core
	require.NoError(t, leader.HandleReport(3, c.nodes[3].core.Update(Input{}).Report))
	state := leader.Update(Input{Replicas: map[int]Replica{0: {Status: c.groups[0].getStatus(1)}}})
	require.Equal(t, []uint64{1, 2}, state.Routing.Shards[0].Voters)
}

func TestAReportNamesTheUnreadyReplicasAndWhyTheyWait(t *testing.T) {
	waiting := Replica{Status: consensus.Status{Role: consensus.Role{WaitReason: "a peer is silent"}}}
	report := startCluster(t, 3, 2, 3).nodes[1].core.Update(Input{Replicas: map[int]Replica{1: waiting}}).Report.Server
	require.Equal(t, []int32{1}, report.UnreadyShards)
	require.Equal(t, map[int32]string{1: waiting.WaitReason}, report.WaitReasons)
}

func TestAWorkersEvidenceLastsUntilTheShardHasALeader(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	c.startNodes(1)
	core, commit := c.nodes[1].core, &pb.LogPosition{Term: 2, Index: 9}
	core.HandleEvidence(&pb.ClusterEvidence{
		ClusterId: core.GetMap().ClusterId, ServerIds: listNodeIDs(4), Commits: map[int32]*pb.LogPosition{0: commit},
	})
	assigned := core.Update(Input{}).Placements[0]
	require.Contains(t, assigned.PossibleHolders, uint64(4))
	require.Same(t, commit, assigned.WitnessedCommit)
	require.NoError(t, core.HandleReport(2, c.nodes[2].state.Report))
	require.Same(t, commit, core.Update(Input{}).Placements[0].WitnessedCommit, "a peer's route may be stale")
	c.advanceTime(time.Second)
	assigned = c.nodes[1].state.Placements[0]
	require.NotContains(t, assigned.PossibleHolders, uint64(4))
	require.Nil(t, assigned.WitnessedCommit)
}

func TestAQuorumRecoveryWaitsForAServerThatOnlyAnEmptyOutsiderNames(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	c.createNode(4).config.Addresses = listAddresses(1, 4, 5)
	c.startNodes(4)
	c.advanceTime(ReportTimeout)
	require.ElementsMatch(t, []uint64{1, 2, 3, 5}, c.nodes[1].state.Placements[0].PossibleHolders)
}
