package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

func TestCore_NewClusterDefaultsToFiveReplicasFromFiveServers(t *testing.T) {
	for nodeCount, expected := range map[int]int{3: 3, 4: 3, 5: 5, 7: 5} {
		require.Len(t, startCluster(t, nodeCount, 1, 0).groups[0].voters, expected)
	}
}

func TestCore_MigratedClusterKeepsItsPlacementAlsoOnAnEmptyDisk(t *testing.T) {
	c := startCluster(t, 5, 4, 3)
	for id, node := range c.nodes {
		node.config.ReplicaCount = 0
		node.record = &pb.NodeRecord{NodeId: id, Layout: &pb.ClusterLayout{NodeIds: listNodeIDs(5), ShardCount: 4}}
	}
	c.stored, c.nodes[2].record = nil, nil
	c.startNodes(listNodeIDs(5)...)
	c.advanceTime(time.Minute)
	require.EqualValues(t, 3, c.nodes[2].record.Map.ReplicaCount)
	for id, node := range c.nodes {
		require.Equal(t, c.groups[0].getStatus(id).GroupID, node.record.Map.ClusterId)
	}
	for shard, expected := range [][]uint64{{1, 2, 3}, {4, 5, 1}, {2, 3, 4}, {5, 1, 2}} {
		require.Equal(t, expected, c.stored.Shards[shard].NodeIds)
	}
}

func TestCore_EmptiedInitialServersRejoinTheGrownCluster(t *testing.T) {
	c := startCluster(t, 3, 1, 0)
	c.addNodes(4)
	c.advanceTime(time.Second)
	c.isCut = func(from, _ uint64) bool { return from == 4 }
	for _, id := range listNodeIDs(3) {
		c.createNode(id)
		c.startNodes(id)
	}
	c.groups[0] = &testGroup{}
	c.advanceTime(time.Minute)
	c.isCut = func(_, _ uint64) bool { return false }
	c.advanceTime(time.Minute)
	require.Len(t, c.nodes[1].state.Addresses, 4)
	require.Empty(t, c.groups[0].voters, "the lost shard was created again")
}

func TestCore_MapOutlivesARollbackOfShardZero(t *testing.T) {
	c := startCluster(t, 3, 1, 0)
	oldMap := c.stored
	c.addNodes(4)
	c.advanceTime(time.Second)
	for _, id := range listNodeIDs(3) {
		c.stored, c.nodes[id].record.Map = oldMap, oldMap
		c.startNodes(id)
	}
	c.advanceTime(time.Second)
	require.True(t, IsMember(c.stored, 4))
}

func TestCore_AcceptsANewServerOnceItIsAdded(t *testing.T) {
	c := startCluster(t, 3, 1, 0)
	node := c.createNode(4)
	c.startNodes(4)
	c.advanceTime(time.Minute)
	require.ErrorIs(t, node.refusal, ErrNotMember)
	require.False(t, node.state.Report.Server.IsReady)

	require.NoError(t, c.commitMap(&pb.MembershipChange{AddedServers: []*pb.Server{{Id: 4, Address: "proxy:1"}}}))
	c.advanceTime(time.Second)
	require.True(t, node.state.Report.Server.IsReady)
	require.Equal(t, "proxy:1", c.nodes[2].state.Addresses[4])

	node.config.Addresses[4], node.config.Addresses[1] = "moved:1", "override:1"
	c.startNodes(4)
	c.advanceTime(time.Second)
	require.Equal(t, "moved:1", c.nodes[2].state.Addresses[4])
	require.Equal(t, "override:1", node.state.Addresses[1])
}

func TestCore_HandleReport_RefusesOtherSettingsAndClusters(t *testing.T) {
	c := startCluster(t, 5, 2, 3)
	for expected, change := range map[string]func(*pb.NodeReport){
		"node 2 has --shards 3":   func(report *pb.NodeReport) { report.Map, report.Layout.ShardCount = nil, 3 },
		"node 2 has --replicas 5": func(report *pb.NodeReport) { report.Map, report.Layout.ReplicaCount = nil, 5 },
		"different cluster":       func(report *pb.NodeReport) { report.Map.ClusterId, report.Map.Version = 5, 99 },
	} {
		report := proto.CloneOf(c.nodes[2].state.Report)
		change(report)
		require.ErrorContains(t, c.nodes[1].core.HandleReport(2, report), expected)
		require.Same(t, c.stored, c.nodes[1].core.GetMap())
	}
}

func TestCore_ACopiedClusterDoesNotPublishTheAddressesOfItsOriginal(t *testing.T) {
	c := startCluster(t, 3, 1, 0)
	for id, node := range c.nodes {
		node.config.Addresses = map[uint64]string{1: "copy:1", 2: "copy:2", 3: "copy:3"}
		c.startNodes(id)
	}
	require.Empty(t, c.nodes[1].state.Routing.Servers)
	c.advanceTime(time.Second)
	require.Equal(t, "copy:2", c.nodes[1].state.Routing.Servers[1].Address)
}

func TestFewerPeersThanReplicasJoinAClusterButCreateNone(t *testing.T) {
	require.ErrorContains(t, startEmptyServers(t, 3, 1, 5).initCluster(), "5 replicas of each shard need")

	c := startCluster(t, 5, 1, 5)
	c.config.Addresses = listAddresses(1, 2)
	c.addNodes(6)
	c.advanceTime(ReportTimeout)
	require.True(t, IsMember(c.nodes[6].core.GetMap(), 6))
}
