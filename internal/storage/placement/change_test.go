package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestCore_ProposeMap_RefusesInvalidChangesAndIgnoresRepeatedOnes(t *testing.T) {
	c := startCluster(t, 4, 1, 0)
	retirement := &pb.MembershipChange{DecommissionedIds: []uint64{4}}
	require.NoError(t, c.commitMap(retirement))
	c.advanceTime(time.Second)
	before := c.stored
	for expected, change := range map[string]*pb.MembershipChange{
		"there would be 2":       {DecommissionedIds: []uint64{1}},
		"there would be 3":       {ReplicaCount: 5},
		"must be 3 or 5, got -1": {ReplicaCount: -1},
		"node 9 is not a member": {DecommissionedIds: []uint64{9}},
		"node 4 was removed":     makeAddition(5, 4),
		"from 1 to 2^53 - 1":     makeAddition(1 << 53),
		"belongs to node 1":      {AddedServers: []*pb.Server{{Id: 5, Address: "node-1:7000"}}},
		"already a member":       {AddedServers: []*pb.Server{{Id: 1, Address: "other:1"}}},
		"1 to 300 bytes, got 0":  {AddedServers: []*pb.Server{{Id: 5}}},
	} {
		require.ErrorContains(t, c.commitMap(change), expected)
	}
	require.NoError(t, c.commitMap(retirement))
	require.NoError(t, c.commitMap(makeAddition(1)))
	require.Same(t, before, c.stored)
}

func TestCore_RecoverCluster_NeedsEverySurvivorAndFencesTheLost(t *testing.T) {
	c := startCluster(t, 6, 2, 3)
	recoverCluster := func(isDryRun bool, lostIDs ...uint64) error {
		response, err := c.nodes[6].core.RecoverCluster(&pb.RecoveryRequest{LostIds: lostIDs, DryRun: isDryRun})
		if err == nil {
			require.Equal(t, []int32{0}, response.Shards)
		}
		c.advanceTime(time.Second)
		return err
	}
	for index, expected := range []string{"no recovery is needed", "", "no remaining server has the data of shard 0"} {
		c.stopNodes(uint64(index + 1))
		c.advanceTime(2 * time.Second)
		if err := recoverCluster(true, listNodeIDs(index+1)...); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
	c.startNodes(3)
	c.advanceTime(time.Second)
	require.ErrorContains(t, recoverCluster(false, 1), "node 2 is down")
	require.ErrorContains(t, recoverCluster(false, 1, 2, 3), "node 3 is up")
	require.Empty(t, c.nodes[3].state.Placements[0].AbandonedNodes)

	require.NoError(t, recoverCluster(false, 1, 2))
	require.Equal(t, []uint64{1, 2}, c.nodes[3].state.Placements[0].AbandonedNodes)
	require.NotContains(t, c.nodes[3].state.Placements[0].Nodes, uint64(1))

	// The lost servers had committed later versions than the survivors know.
	c.nodes[1].record.Map = newSuccessor(newSuccessor(c.stored))
	c.startNodes(1)
	c.advanceTime(time.Second)
	require.ErrorIs(t, c.nodes[1].refusal, ErrRemoved)
	c.nodes[1].core.AdoptMap(c.nodes[3].core.GetMap())
	require.ErrorIs(t, c.nodes[1].core.Update(Input{}).Err, ErrRemoved)
}

// The leader is lost with a proposal in its log, which may commit after the recovery, or may have committed before it.
func TestCore_RecoverCluster_AssignsNoReplicaToAServerWhoseRemovalWasProposed(t *testing.T) {
	for _, hasExchangedReports := range []bool{false, true} {
		c := startCluster(t, 5, 1, 3)
		require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{4}}))
		if hasExchangedReports {
			for _, id := range []uint64{1, 2, 3, 4, 5, 1} {
				c.updateNode(id, listNodeIDs(5))
			}
		}
		proposed, err := c.nodes[1].core.ProposeMap(c.groups[0].getStatus(1), c.stored, nil)
		require.NoError(t, err)
		c.stopNodes(1, 2)
		c.advanceTime(2 * time.Second)
		_, err = c.nodes[3].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{1, 2}})
		require.NoError(t, err)

		isRemovalProposed := isRemoved(findServer(proposed, 4))
		if isRemovalProposed {
			require.NotContains(t, c.nodes[3].core.GetMap().Shards[0].NodeIds, uint64(4))
		}
		require.Equal(t, hasExchangedReports, isRemovalProposed)
	}
}

func TestAnAbandonedChangeCannotFollowALaterRequestThatChangedNothing(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	abandoned, later := &pb.MembershipChange{DecommissionedIds: []uint64{4}}, makeAddition(4)
	abandoned.ExpectedRequestCount, later.ExpectedRequestCount = new(uint64(0)), new(uint64(0))
	require.NoError(t, c.commitMap(later))
	require.ErrorIs(t, c.commitMap(abandoned), ErrConflict)
}
