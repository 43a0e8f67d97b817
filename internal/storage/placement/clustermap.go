package placement

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

// The supported numbers of replicas of each shard.
const (
	MinReplicaCount = consensus.MinReplicaCount
	MaxReplicaCount = 5
)

// CompareMaps orders the maps of one cluster. nil is the least.
//
// Every server keeps the greatest map that it has seen, and the leader of shard 0 derives each new version from its
// own. So the map outlives a rollback of shard 0, as long as any server remembers it.
func CompareMaps(a, b *pb.ClusterMap) int {
	return cmp.Or(
		compareBools(a != nil, b != nil),
		cmp.Compare(a.GetRecoveryCount(), b.GetRecoveryCount()),
		cmp.Compare(a.GetVersion(), b.GetVersion()),
		cmp.Compare(a.GetTerm(), b.GetTerm()),
	)
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// resolveLayout returns layout with the replica count that a new cluster would have.
func resolveLayout(layout *pb.ClusterLayout) *pb.ClusterLayout {
	defaultCount := int32(MinReplicaCount)
	if len(layout.GetNodeIds()) >= MaxReplicaCount {
		defaultCount = MaxReplicaCount
	}
	return &pb.ClusterLayout{
		NodeIds: layout.GetNodeIds(), ShardCount: layout.GetShardCount(),
		ReplicaCount: cmp.Or(layout.GetReplicaCount(), defaultCount),
	}
}

// newInitialMap returns version 0 of a cluster's map.
func newInitialMap(layout *pb.ClusterLayout, getReport func(nodeID uint64) *pb.ServerReport) *pb.ClusterMap {
	initial := &pb.ClusterMap{InitialLayout: layout, ReplicaCount: layout.ReplicaCount}
	for _, id := range layout.NodeIds {
		report := getReport(id)
		initial.Servers = append(initial.Servers, &pb.Server{
			Id: id, Address: report.GetAddress(), ReportedAddress: report.GetAddress(), Zone: report.GetZone(),
		})
	}
	for shard := range int(layout.ShardCount) {
		initial.Shards = append(initial.Shards, &pb.ShardPlacement{NodeIds: PlaceShard(layout, shard)})
	}
	separateZones(initial)
	return initial
}

// PlaceShard returns the nodes of a shard in a new cluster without zones, the preferred leader first. It spreads
// replicas and leaders evenly. Data directories of format 2 store no placement and rely on this one.
func PlaceShard(layout *pb.ClusterLayout, shard int) []uint64 {
	nodeCount, replicaCount := len(layout.NodeIds), int(layout.ReplicaCount)
	// Replicas take consecutive nodes. If the sets repeat before every node has
	// been first in one, each repetition starts at the next member.
	first, rotation := shard*replicaCount, 0
	if nodeCount%replicaCount == 0 {
		rotation = first / nodeCount
	}
	nodeIDs := make([]uint64, replicaCount)
	for i := range nodeIDs {
		nodeIDs[i] = layout.NodeIds[(first+(i+rotation)%replicaCount)%nodeCount]
	}
	return nodeIDs
}

// newSuccessor returns a mutable copy of current with the next version. Every other map is immutable.
func newSuccessor(current *pb.ClusterMap) *pb.ClusterMap {
	next := proto.CloneOf(current)
	next.Version++
	return next
}

// findServer returns nil for an id that the cluster has never had.
func findServer(clusterMap *pb.ClusterMap, id uint64) *pb.Server {
	servers := clusterMap.GetServers()
	if index, exists := slices.BinarySearchFunc(servers, id, compareServerID); exists {
		return servers[index]
	}
	return nil
}

func compareServerID(server *pb.Server, id uint64) int { return cmp.Compare(server.Id, id) }

func isActive(server *pb.Server) bool {
	return server != nil && server.State == pb.ServerState_SERVER_STATE_ACTIVE
}

func isRemoved(server *pb.Server) bool {
	return server.GetState() == pb.ServerState_SERVER_STATE_REMOVED
}

// IsMember reports whether the server has been added to the cluster and not removed.
func IsMember(clusterMap *pb.ClusterMap, id uint64) bool {
	server := findServer(clusterMap, id)
	return server != nil && !isRemoved(server)
}

// IsPending reports whether the server has been added, but has never shown settings that match the cluster's.
func IsPending(clusterMap *pb.ClusterMap, id uint64) bool {
	server := findServer(clusterMap, id)
	return server != nil && server.ReportedAddress == ""
}

func listMembers(clusterMap *pb.ClusterMap) []*pb.Server {
	return slices.DeleteFunc(slices.Clone(clusterMap.GetServers()), isRemoved)
}

// ListMemberIDs returns the servers that are not removed, in ascending order.
func ListMemberIDs(clusterMap *pb.ClusterMap) (ids []uint64) {
	for _, server := range listMembers(clusterMap) {
		ids = append(ids, server.Id)
	}
	return ids
}

func listFormerAddresses(clusterMap *pb.ClusterMap) (addresses []string) {
	for _, server := range clusterMap.GetServers() {
		if isRemoved(server) && server.Address != "" {
			addresses = append(addresses, server.Address)
		}
	}
	return addresses
}

func countActiveServers(clusterMap *pb.ClusterMap) (count int) {
	for _, server := range clusterMap.GetServers() {
		if isActive(server) {
			count++
		}
	}
	return count
}

func isMoving(shard *pb.ShardPlacement) bool { return len(shard.PreviousNodeIds) > 0 }

// getMinVoterCount returns the size of the shard's group before or after its move, whichever is less.
func getMinVoterCount(shard *pb.ShardPlacement) int {
	if isMoving(shard) {
		return min(len(shard.NodeIds), len(shard.PreviousNodeIds))
	}
	return len(shard.NodeIds)
}

// isJoining reports whether a replica of the shard is moving to the node.
func isJoining(shard *pb.ShardPlacement, id uint64) bool {
	return isMoving(shard) && slices.Contains(shard.NodeIds, id) && !slices.Contains(shard.PreviousNodeIds, id)
}

// involvesNode reports whether the shard's Raft group may need the node.
func involvesNode(shard *pb.ShardPlacement, id uint64) bool {
	return slices.Contains(shard.NodeIds, id) || slices.Contains(shard.PreviousNodeIds, id)
}

// startMove makes nodeIDs the desired nodes of a shard, in the map of this version.
func startMove(shard *pb.ShardPlacement, nodeIDs []uint64, version uint64) {
	if !isMoving(shard) {
		shard.PreviousNodeIds = shard.NodeIds
	}
	shard.NodeIds, shard.Version = nodeIDs, version
}

// replaceNode returns a copy of nodeIDs with target instead of source. Either may be 0, as in a move.
func replaceNode(nodeIDs []uint64, source, target uint64) []uint64 {
	replaced := append(slices.Clone(nodeIDs), 0)
	replaced[slices.Index(replaced, source)] = target
	return slices.DeleteFunc(replaced, func(id uint64) bool { return id == 0 })
}

// sortUnion returns the distinct elements of lists in ascending order.
func sortUnion[T cmp.Ordered](lists ...[]T) []T {
	union := slices.Concat(lists...)
	slices.Sort(union)
	return slices.Compact(union)
}
