package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

func TestCore_RecoverCluster_WaitsForAServerThatTheMapLacks(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.stopNodes(1, 2)
	c.nodes[4].config.Addresses = listAddresses(1, 2, 3, 4, 5)
	c.startNodes(4)
	c.advanceTime(stableUptime)
	_, err := c.nodes[3].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{1, 2}})
	require.ErrorContains(t, err, "node 5 is in a server's --peers")
	_, err = c.nodes[3].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{1, 2, 5}})
	require.NoError(t, err)
}

func TestEveryMemberSendsRemovalNotices(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{4}}))
	c.advanceTime(2 * time.Second)
	for _, id := range listNodeIDs(3) {
		require.Equal(t, listAddresses(4), c.nodes[id].state.RemovedAddresses)
	}
}

// decommissionUnheard decommissions server 4 of five while only servers 1 and 2 run.
func decommissionUnheard(t *testing.T) *testCluster {
	c := startCluster(t, 5, 1, 3)
	c.stopNodes(3, 4, 5)
	c.advanceTime(2 * time.Second)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{4}}))
	c.advanceTime(5 * time.Second)
	return c
}

func TestCore_RecoverCluster_KeepsARemovalAfterTheLossOfAMinorityOfTheServers(t *testing.T) {
	c := decommissionUnheard(t)
	require.True(t, IsMember(c.stored, 4), "a removal that only two of five servers have stored")
	c.startNodes(5)
	c.advanceTime(5 * time.Second)
	require.False(t, IsMember(c.stored, 4))

	c.stopNodes(1, 2)
	c.startNodes(3, 4, 5)
	c.advanceTime(stableUptime)
	_, err := c.nodes[3].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{1, 2}})
	require.NoError(t, err)
	require.NotContains(t, c.nodes[3].core.GetMap().Shards[0].NodeIds, uint64(4))
	require.False(t, IsMember(c.nodes[3].core.GetMap(), 4))
}

func TestPlanner_RemovesDeadServersOnceMostOfTheRemainingOnesRun(t *testing.T) {
	c := decommissionUnheard(t)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{5}}))
	c.advanceTime(time.Second)
	require.Len(t, listMembers(c.stored), 3)
}

// loseEveryWitnessOfARemoval removes server 4 of four while it and server 3 are down. Then only those two run.
func loseEveryWitnessOfARemoval(t *testing.T) *testCluster {
	c := startCluster(t, 4, 1, 3)
	c.stopNodes(3, 4)
	c.advanceTime(2 * time.Second)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{4}}))
	c.advanceTime(5 * time.Second)
	require.False(t, IsMember(c.stored, 4))
	c.stopNodes(1, 2)
	c.startNodes(3, 4)
	c.advanceTime(stableUptime)
	return c
}

func TestCore_RecoverCluster_RefusesAServerWhoseRemovalAWorkerRemembers(t *testing.T) {
	c := loseEveryWitnessOfARemoval(t)
	core, request := c.nodes[3].core, &pb.RecoveryRequest{LostIds: []uint64{1, 2}, DryRun: true}
	evidence := &pb.ClusterEvidence{ClusterId: c.stored.ClusterId, ServerIds: listNodeIDs(3)}
	core.HandleEvidence(evidence)
	_, err := core.RecoverCluster(request)
	require.NoError(t, err, "the worker has never heard of server 4")

	evidence.FormerAddresses = listFormerAddresses(c.stored)
	core.HandleEvidence(evidence)
	c.advanceTime(time.Minute)
	_, err = core.RecoverCluster(request)
	require.ErrorContains(t, err, "a worker reports that node 4 was removed")
}

func TestPlanner_AServerThatNeverStartedDelaysNoRemoval(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	require.NoError(t, c.commitMap(makeAddition(4, 5, 6, 7)))
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{4}}))
	c.advanceTime(stableUptime)
	require.False(t, IsMember(c.stored, 4))
}

// No survivor knows of the removal, so only the operator can notice that node 4 is a member again.
func TestCore_RecoverCluster_ListsAMemberWhoseDecommissionTheSurvivorsMissed(t *testing.T) {
	core := loseEveryWitnessOfARemoval(t).nodes[3].core
	response, err := core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{1, 2}, DryRun: true})
	require.NoError(t, err)
	require.Equal(t, []uint64{3, 4}, response.MemberIds)
	require.True(t, IsMember(core.GetMap(), 1))
}

// setWaitingLog gives the node a replica of shard 0 outside the model of its group.
func (c *testCluster) setWaitingLog(id, lastIndex uint64) {
	role := consensus.Role{IsWaiting: true, LastTerm: min(lastIndex, 1), LastIndex: lastIndex}
	c.nodes[id].input.Replicas = map[int]Replica{0: {Status: consensus.Status{Role: role}}}
}

func TestCore_RecoverCluster_RefusesAShardWhoseRemainingReplicaIsEmpty(t *testing.T) {
	c := startCluster(t, 5, 1, 3)
	c.stopNodes(1, 2, 3)
	c.groups[0] = &testGroup{}
	c.setWaitingLog(1, 0)
	c.restartEmpty(1)
	c.advanceTime(stableUptime)
	_, err := c.nodes[4].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{2, 3}})
	require.ErrorContains(t, err, "no remaining server has the data of shard 0")
	require.True(t, IsMember(c.nodes[4].core.GetMap(), 2))
}

func TestCore_RecoverCluster_ChoosesTheGreatestLogForTheLifeOfItsProcess(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	response, err := c.nodes[1].core.RecoverCluster(&pb.RecoveryRequest{})
	require.NoError(t, err)
	require.Empty(t, response.Shards)
	require.Zero(t, c.nodes[1].core.GetMap().RecoveryCount)

	c.groups[0] = &testGroup{}
	for id, lastIndex := range map[uint64]uint64{1: 0, 2: 0, 3: 7, 4: 8} { // The map has no replica on node 4.
		c.setWaitingLog(id, lastIndex)
	}
	c.advanceTime(2 * time.Second)
	response, err = c.nodes[1].core.RecoverCluster(&pb.RecoveryRequest{})
	require.NoError(t, err)
	require.Equal(t, []uint64{4}, response.SourceIds)
	require.Equal(t, listNodeIDs(4), response.MemberIds)
	c.advanceTime(time.Second)
	for id, node := range c.nodes {
		require.Equal(t, id == 4, node.state.Placements[0].IsRecoverySource)
	}
	c.startNodes(4)
	c.advanceTime(time.Second)
	require.False(t, c.nodes[4].state.Placements[0].IsRecoverySource)
}

func TestCore_RecoverCluster_WaitsForALeaderWhoseFollowersAreEmpty(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	c.restartEmpty(2, 3)
	for _, id := range []uint64{2, 3} {
		require.NoError(t, c.nodes[1].core.HandleReport(id, c.nodes[id].state.Report))
	}
	_, err := c.nodes[1].core.RecoverCluster(&pb.RecoveryRequest{})
	require.ErrorIs(t, err, ErrPending)
}

func TestCore_RecoverCluster_CoversAShardWithALeaderThatMovesToLostServers(t *testing.T) {
	c := startCluster(t, 5, 1, 3)
	c.copyDuration = time.Hour
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{2}}))
	c.advanceTime(stableUptime)
	require.ElementsMatch(t, []uint64{1, 3, 4}, c.stored.Shards[0].NodeIds)
	c.stopNodes(3, 4)
	c.advanceTime(2 * time.Second)
	response, err := c.nodes[1].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{3, 4}})
	require.NoError(t, err)
	require.Equal(t, []int32{0}, response.Shards)
}
