package replica

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/placement"
	"outstep/test/fixtures/longtest"
)

// addNodes starts nodes that know only themselves and the first two.
func (c *testCluster) addNodes(ids ...uint64) {
	change := &pb.MembershipChange{}
	for _, id := range ids {
		c.createNode(id, 1, 2, id)
		change.AddedServers = append(change.AddedServers, &pb.Server{Id: id, Address: listAddresses(id)[id]})
	}
	c.start(ids...)
	c.changeMembership(change)
}

func (c *testCluster) changeMembership(change *pb.MembershipChange) {
	c.waitUntil("the change is committed", func() bool {
		leader, _ := c.findLeader(0)
		if leader == 0 {
			return false
		}
		_, err := c.nodes[leader].host.controller.ChangeMembership(c.t.Context(), change)
		return err == nil
	})
}

func (c *testCluster) waitForRefusals(id uint64, peerCount int) {
	links := c.nodes[id].host.links
	c.waitUntil("the peers have refused the node", func() bool {
		links.mutex.Lock()
		defer links.mutex.Unlock()
		return len(links.refusals) == peerCount
	})
}

// writeUntilPlacedOn writes to every shard until each has settled on three of ids.
func (c *testCluster) writeUntilPlacedOn(ids ...uint64) {
	c.t.Helper()
	isElsewhere := func(id uint64) bool { return !slices.Contains(ids, id) }
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(20 * time.Millisecond) {
		for shard := range c.expected {
			c.write(shard, 5)
		}
		shards := c.nodes[ids[0]].host.getState().Report.Map.GetShards()
		if len(shards) > 0 && !slices.ContainsFunc(shards, func(shard *pb.ShardPlacement) bool {
			isSettled := len(shard.NodeIds) == 3 && len(shard.PreviousNodeIds) == 0
			return !isSettled || slices.ContainsFunc(shard.NodeIds, isElsewhere)
		}) {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "the shards are still placed on %v", shards)
	}
}

func TestHost_HealsAfterEachOfThreeLosses(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runInVirtualTime(t, checkThreeHealings)
}

func checkThreeHealings(t *testing.T) {
	c := createInMemoryCluster(t, 6, 2)
	for _, node := range c.nodes {
		node.config.HealingDelay = 500 * time.Millisecond
	}
	c.startAll()
	c.requireConverged()
	ids := []uint64{1, 2, 3, 4, 5, 6}
	for index, id := range ids[:3] {
		c.stop(id)
		c.writeUntilPlacedOn(ids[index+1:]...)
	}
	c.requireConverged()
}

func TestHost_GrowsAndRetiresItsFirstServers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runInVirtualTime(t, checkGrowthAndRetirement)
}

func checkGrowthAndRetirement(t *testing.T) {
	c := startInMemoryCluster(t, 3, 2)
	c.writeUntilTruncated()
	c.addNodes(4, 5, 6)
	retired := c.nodes[1].host
	c.changeMembership(&pb.MembershipChange{DecommissionedIds: []uint64{1, 2, 3}})
	c.writeUntilPlacedOn(4, 5, 6)
	for id := range uint64(3) {
		require.NoError(t, c.waitForExit(id+1))
	}
	shards, err := retired.directory.ListShards()
	require.NoError(t, err)
	require.Empty(t, shards)
	require.ErrorIs(t, c.tryStart(1), placement.ErrRemoved)

	// The command lines name no server that still exists.
	c.stopAll()
	c.wipe(5)
	c.start(4, 5, 6)
	c.requireConverged()
}

// The cluster must reach node 6 within refusalDelay, which on a real clock depends on the speed of its disks.
func TestHost_NewServersWithDifferentPeersDoNotStopEachOther(t *testing.T) {
	runInVirtualTime(t, checkNewServersWithDifferentPeers)
}

func checkNewServersWithDifferentPeers(t *testing.T) {
	c := startInMemoryCluster(t, 3, 1)
	c.addNodes(4, 5, 6)
	c.stopAll()
	c.wipe(4, 5)
	c.createNode(6, 4, 5, 6)
	c.start(4, 5, 6)
	c.waitForRefusals(6, 2)
	require.NoError(t, c.nodes[6].host.failure.Err())
	c.startAll()
	c.requireConverged()
}

func TestHost_RestoredReplicasContinueAfterTheirShardHasMoved(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runInVirtualTime(t, checkRestoreAfterMove)
}

func checkRestoreAfterMove(t *testing.T) {
	c := createInMemoryCluster(t, 4, 1)
	c.startAll()
	c.write(0, 10)
	c.requireConverged()
	c.stopAll()
	backups, expected := map[uint64]string{}, c.expected[0]
	for _, id := range []uint64{1, 2, 4} {
		backups[id], c.nodes[id].config.HealingDelay = c.copyDirectory(id), 500*time.Millisecond
		c.start(id)
	}
	c.writeUntilPlacedOn(1, 2, 4)
	// Healing ends while it has no target. Otherwise a node that stalls or stops first would be healed onto node 3.
	c.stopAll()
	for _, node := range c.nodes {
		node.config.HealingDelay = 0
	}
	c.startAll()
	c.waitUntil("node 3 has deleted its replica", func() bool { return c.nodes[3].host.GetGroup(0) == nil })

	c.stop(1, 2, 4)
	for id, backup := range backups {
		c.nodes[id].config.Directory = backup
		c.start(id)
	}
	c.expected[0] = expected
	recoverShards(t, c.nodes[1].host) // The copies list node 3 as a voter, and its log is gone.
	c.writeUntilPlacedOn(1, 2, 4)
	c.waitUntil("node 3 has no replica", func() bool { return c.nodes[3].host.GetGroup(0) == nil })
	c.requireConverged()
}

func TestHost_RecoversFromALostMajorityOnlyOnRequest(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runInVirtualTime(t, checkRecoveryOnRequest)
}

func checkRecoveryOnRequest(t *testing.T) {
	c := startInMemoryCluster(t, 5, 2)
	c.write(0, 20)
	c.requireConverged()
	c.stop(1, 2)
	c.waitUntil("shard 0 has no leader", func() bool { return !c.nodes[3].host.IsReady() })
	c.requireNoLeader(0)
	c.waitUntil("the recovery is accepted", func() bool {
		_, err := c.nodes[5].host.controller.RecoverCluster(t.Context(), &pb.RecoveryRequest{LostIds: []uint64{1, 2}})
		return err == nil
	})
	c.writeUntilPlacedOn(3, 4, 5)
	c.start(1)
	require.ErrorIs(t, c.waitForExit(1), placement.ErrRemoved)
	c.requireConverged()
}

func TestHost_RecoversFromASingleSurvivor(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runInVirtualTime(t, checkRecoveryFromOneSurvivor)
}

func checkRecoveryFromOneSurvivor(t *testing.T) {
	c := startInMemoryCluster(t, 3, 1)
	c.write(0, 20)
	c.requireConverged()
	c.stop(1, 3)
	c.wipe(1)
	c.start(1)
	c.waitUntil("the recovery is accepted", func() bool {
		_, err := c.nodes[2].host.controller.RecoverCluster(t.Context(), &pb.RecoveryRequest{LostIds: []uint64{3}})
		return err == nil
	})
	c.addNodes(4)
	c.writeUntilPlacedOn(2, 1, 4)
	c.requireConverged()
}

func TestHost_MisconfiguredNewServersCannotStopTheCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	change := &pb.MembershipChange{}
	for id := uint64(4); id <= 7; id++ {
		c.createNode(id, 1, 2, 3, 4, 5, 6, 7)
		c.nodes[id].config.ShardCount = 1
		c.start(id)
		change.AddedServers = append(change.AddedServers, &pb.Server{Id: id, Address: listAddresses(id)[id]})
	}
	c.changeMembership(change)
	for id := uint64(1); id <= 3; id++ {
		c.waitForRefusals(id, 4)
	}
	c.stop(4, 5, 6, 7)
	for id := uint64(1); id <= 3; id++ {
		require.NoError(t, context.Cause(c.nodes[id].host.failure))
	}
	c.write(0, 10)
}

func TestHost_ANewServerThatKnowsOnlyOtherNewServersWaitsToBeAdded(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runInVirtualTime(t, checkWaitForAddition)
}

func checkWaitForAddition(t *testing.T) {
	c := startInMemoryCluster(t, 3, 1)
	change := &pb.MembershipChange{}
	for id, peerIDs := range map[uint64][]uint64{4: {1, 2, 4}, 5: {1, 2, 5}, 6: {4, 5, 6}} {
		c.createNode(id, peerIDs...)
		change.AddedServers = append(change.AddedServers, &pb.Server{Id: id, Address: listAddresses(id)[id]})
	}
	c.start(4, 5, 6)
	time.Sleep(refusalDelay + time.Second)
	require.NoError(t, context.Cause(c.nodes[6].host.failure))
	c.changeMembership(change)
	c.requireConverged()
}
