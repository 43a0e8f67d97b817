package placement

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

const testHealingDelay = 10 * time.Second

var lastBootID atomic.Uint64

// testCluster runs Cores in virtual time, over a model of each shard's Raft group.
type testCluster struct {
	t      *testing.T
	config Config
	nodes  map[uint64]*testNode
	groups []*testGroup
	// stored is the map in the state machine of shard 0.
	stored *pb.ClusterMap
	// copyDuration is how long a learner takes to catch up, and copyCount the number that have.
	copyDuration time.Duration
	copyCount    int
	isCut        func(from, to uint64) bool
}

type testNode struct {
	config Config
	input  Input
	record *pb.NodeRecord
	// core and state are nil while the node is stopped.
	core  *Core
	state *State
	// refusal is the latest error with which a peer has answered the node's report.
	refusal error
}

type testGroup struct {
	voters          []uint64
	leader, learner uint64
	copiedDuration  time.Duration
	electionCount   int
}

func listAddresses(ids ...uint64) map[uint64]string {
	addresses := map[uint64]string{}
	for _, id := range ids {
		addresses[id] = fmt.Sprintf("node-%d:7000", id)
	}
	return addresses
}

func listNodeIDs(count int) (ids []uint64) {
	for id := range uint64(count) {
		ids = append(ids, id+1)
	}
	return ids
}

func startEmptyServers(t *testing.T, nodeCount, shardCount, replicaCount int, zones ...string) *testCluster {
	c := &testCluster{t: t, nodes: map[uint64]*testNode{}, isCut: func(_, _ uint64) bool { return false }}
	c.config = Config{
		Addresses: listAddresses(listNodeIDs(nodeCount)...), ShardCount: shardCount, ReplicaCount: replicaCount,
		HealingDelay: testHealingDelay,
	}
	for range shardCount {
		c.groups = append(c.groups, &testGroup{})
	}
	for index, id := range listNodeIDs(nodeCount) {
		if node := c.createNode(id); len(zones) > 0 {
			node.config.Zone = zones[index]
		}
		c.startNodes(id)
	}
	c.advanceTime(UpdateInterval)
	return c
}

func startCluster(t *testing.T, nodeCount, shardCount, replicaCount int, zones ...string) *testCluster {
	c := startEmptyServers(t, nodeCount, shardCount, replicaCount, zones...)
	require.NoError(t, c.initCluster())
	c.advanceTime(stableUptime)
	return c
}

// startGrownCluster returns a cluster that nodes 1 to 3 have created, and to which addedID was added.
func startGrownCluster(t *testing.T, addedID uint64) *testCluster {
	c := startCluster(t, 3, 1, 0)
	c.addNodes(addedID)
	c.advanceTime(2 * time.Second)
	return c
}

func (c *testCluster) initCluster() error {
	first, err := c.nodes[1].core.BuildFirstMap()
	c.nodes[1].core.AdoptMap(first)
	return err
}

func (c *testCluster) createNode(id uint64) *testNode {
	node := &testNode{config: c.config}
	node.input = Input{FreeDiskBytes: 100 << 30, TotalDiskBytes: 200 << 30, MaxReplicaCount: 256}
	node.config.NodeID, node.config.Addresses = id, listAddresses(id)
	maps.Copy(node.config.Addresses, c.config.Addresses)
	c.nodes[id] = node
	return node
}

func (c *testCluster) startNodes(ids ...uint64) {
	for _, id := range ids {
		c.nodes[id].config.BootID = lastBootID.Add(1)
		core, err := New(c.nodes[id].config, c.nodes[id].record)
		require.NoError(c.t, err)
		c.nodes[id].core, c.nodes[id].state = core, core.Update(Input{})
	}
}

func (c *testCluster) restartEmpty(ids ...uint64) {
	for _, id := range ids {
		c.nodes[id].record = nil
	}
	c.startNodes(ids...)
}

func (c *testCluster) stopNodes(ids ...uint64) {
	for _, id := range ids {
		c.nodes[id].core, c.nodes[id].state = nil, nil
	}
}

func makeAddition(ids ...uint64) *pb.MembershipChange {
	change := &pb.MembershipChange{}
	for _, id := range ids {
		change.AddedServers = append(change.AddedServers, &pb.Server{Id: id, Address: listAddresses(id)[id]})
	}
	return change
}

func (c *testCluster) addNodes(ids ...uint64) {
	for _, id := range ids {
		c.createNode(id)
	}
	c.startNodes(ids...)
	require.NoError(c.t, c.commitMap(makeAddition(ids...)))
}

func (c *testCluster) listRunningIDs(ids []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return c.nodes[id].core == nil })
}

func (c *testCluster) advanceTime(duration time.Duration) {
	for range duration / UpdateInterval {
		ids := slices.Sorted(maps.Keys(c.nodes))
		for _, id := range c.listRunningIDs(ids) {
			c.updateNode(id, ids)
		}
		for shard := range c.groups {
			c.advanceGroup(shard)
		}
		if c.groups[0].leader != 0 {
			require.NoError(c.t, c.commitMap(nil))
		}
	}
}

func (c *testCluster) updateNode(id uint64, ids []uint64) {
	node := c.nodes[id]
	for _, peerID := range ids {
		if peer := c.nodes[peerID]; peerID == id {
			continue
		} else if peer.core == nil || peer.state.Addresses[id] == "" || c.isCut(peerID, id) {
			node.core.ForgetReport(peerID)
		} else {
			peer.refusal = node.core.HandleReport(peerID, peer.state.Report)
		}
	}
	input := node.input
	input.Elapsed, input.Replicas = UpdateInterval, map[int]Replica{}
	maps.Copy(input.Replicas, node.input.Replicas)
	for shard, group := range c.groups {
		if status := group.getStatus(id); node.record.GetMap() != nil && slices.Contains(status.Members, id) {
			input.Replicas[shard] = Replica{Status: status, SizeBytes: 10 << 30}
		}
	}
	node.state = node.core.Update(input)
	report := node.state.Report
	node.record = &pb.NodeRecord{
		NodeId: id, Map: report.Map, BootstrappedShards: report.BootstrappedShards,
		RelocatedSurvivorIds: report.RelocatedSurvivorIds, CopyRecoveryIds: report.CopyRecoveryIds,
	}
}

func (group *testGroup) getStatus(id uint64) consensus.Status {
	return consensus.Status{
		Role: consensus.Role{
			Term: uint64(group.electionCount), Leader: group.leader, IsLeading: group.leader == id,
			IsReady: group.leader != 0 && id != group.learner, IsBootstrapped: true, GroupID: 77,
			IsWaiting: group.leader == 0, LastTerm: 1, LastIndex: 1,
		},
		Membership: consensus.Membership{
			Voters: group.voters, Members: sortUnion(replaceNode(group.voters, 0, group.learner)),
		},
	}
}

// advanceGroup makes one election or one configuration change.
func (c *testCluster) advanceGroup(shard int) {
	group := c.groups[shard]
	for _, node := range c.nodes {
		if group.voters == nil && node.core != nil && node.state.Placements[shard].MayBootstrap {
			group.voters = sortUnion(node.state.Placements[shard].Nodes)
		}
	}
	running := c.listRunningIDs(group.voters)
	switch {
	case len(running) <= len(group.voters)/2:
		group.leader = 0
	case !slices.Contains(running, group.leader):
		group.leader = running[0]
		group.electionCount++
	default:
		assigned := c.nodes[group.leader].state.Placements[shard]
		linked := subtractIDs(running, assigned.UnlinkedNodes)
		if len(linked) > 0 && !slices.Contains(linked, group.leader) {
			group.leader = linked[0]
			group.electionCount++
			return
		}
		c.changeConfiguration(group, assigned.Nodes)
	}
}

func subtractIDs(ids, excluded []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(excluded, id) })
}

func (c *testCluster) changeConfiguration(group *testGroup, desired []uint64) {
	missing, surplus := subtractIDs(desired, group.voters), subtractIDs(group.voters, desired)
	switch {
	case len(desired) == 0:
	case group.learner != 0 && !slices.Contains(missing, group.learner):
		group.learner = 0
	case group.learner != 0:
		group.copiedDuration += UpdateInterval
		if group.copiedDuration > c.copyDuration &&
			c.nodes[group.learner].core != nil {
			group.voters, group.learner = sortUnion(group.voters, []uint64{group.learner}), 0
			c.copyCount++
		}
	case len(missing) > 0:
		group.learner, group.copiedDuration = missing[0], 0
	case len(surplus) > 0:
		group.voters = replaceNode(group.voters, surplus[0], 0)
	}
}

func (c *testCluster) commitMap(change *pb.MembershipChange) error {
	leader := c.groups[0].leader
	next, err := c.nodes[leader].core.ProposeMap(c.groups[0].getStatus(leader), c.stored, change)
	if next != nil {
		c.stored = next
		c.nodes[leader].core.AdoptMap(next)
	}
	return err
}

// countVoters requires that the map has stopped changing, and returns the number of voters on each node.
func (c *testCluster) countVoters() map[uint64]int {
	c.t.Helper()
	version := c.stored.Version
	c.advanceTime(2 * time.Second)
	require.Equal(c.t, version, c.stored.Version, "the map still changes")
	counts := map[uint64]int{}
	for shard, group := range c.groups {
		require.False(c.t, isMoving(c.stored.Shards[shard]))
		require.ElementsMatch(c.t, c.stored.Shards[shard].NodeIds, group.voters)
		for _, id := range group.voters {
			counts[id]++
		}
	}
	return counts
}
