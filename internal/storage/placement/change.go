package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

const (
	// MaxNodeID is exact in JSON.
	MaxNodeID = 1<<53 - 1
	// maxServerCount, which includes removed servers, and maxAddressBytes bound the size of a map.
	maxServerCount  = 1024
	maxAddressBytes = 300
)

// ErrConflict refuses a change whose ExpectedRequestCount is outdated.
var ErrConflict = errors.New("another membership change was saved first")

// ProposeMap returns the next map for the leader of shard 0 to commit, or nil if there is nothing to change. stored is
// the map in its state machine. The driver proposes one map at a time, and passes each committed one to AdoptMap.
//
// The map has an operator's change, or with a nil change the automatic ones. An error refuses the change.
func (c *Core) ProposeMap(
	leader consensus.Status, stored *pb.ClusterMap, change *pb.MembershipChange,
) (*pb.ClusterMap, error) {
	c.AdoptMap(stored)
	next := newSuccessor(c.clusterMap)
	if change == nil {
		newPlanner(c, next).planChanges()
	} else if err := applyChange(next, change); err != nil {
		return nil, err
	}
	if CompareMaps(stored, c.clusterMap) == 0 && proto.Equal(next, newSuccessor(c.clusterMap)) {
		return nil, nil
	}
	next.Term = leader.Term
	if next.ClusterId == 0 {
		next.ClusterId = leader.GroupID
	}
	return next, nil
}

func applyChange(next *pb.ClusterMap, change *pb.MembershipChange) error {
	if change.ExpectedRequestCount != nil {
		if *change.ExpectedRequestCount != next.RequestCount {
			return ErrConflict
		}
		next.RequestCount++
	}
	for _, added := range change.AddedServers {
		if err := addServer(next, added.Id, added.Address); err != nil {
			return err
		}
	}
	needsServers := change.ReplicaCount != 0 && change.ReplicaCount != next.ReplicaCount
	for _, id := range change.DecommissionedIds {
		switch server := findServer(next, id); {
		case server == nil:
			return fmt.Errorf("node %d %w", id, ErrNotMember)
		case isActive(server):
			server.State, needsServers = pb.ServerState_SERVER_STATE_DECOMMISSIONING, true
		}
	}
	next.ReplicaCount = cmp.Or(change.ReplicaCount, next.ReplicaCount)
	if needsServers {
		return CheckReplicaCount(int(next.ReplicaCount), countActiveServers(next))
	}
	return nil
}

// CheckReplicaCount accepts 0, and a supported count for which there are enough active servers.
func CheckReplicaCount(replicaCount, serverCount int) error {
	switch {
	case !slices.Contains([]int{0, MinReplicaCount, MaxReplicaCount}, replicaCount):
		return fmt.Errorf("the replica count must be %d or %d, got %d", MinReplicaCount, MaxReplicaCount, replicaCount)
	case replicaCount > serverCount:
		return fmt.Errorf("%d replicas of each shard need as many active servers, but there would be %d",
			replicaCount, serverCount)
	}
	return nil
}

func addServer(next *pb.ClusterMap, id uint64, address string) error {
	for _, other := range listMembers(next) {
		if other.Id != id && other.Address == address {
			return fmt.Errorf("address %q belongs to node %d", address, other.Id)
		}
	}
	switch server := findServer(next, id); {
	case id == 0 || id > MaxNodeID:
		return fmt.Errorf("a node id must be from 1 to 2^53 - 1, got %d", id)
	case address == "" || len(address) > maxAddressBytes:
		return fmt.Errorf("the address of node %d must have 1 to %d bytes, got %d", id, maxAddressBytes, len(address))
	case isRemoved(server):
		return newRemovalError(id)
	case server != nil && cmp.Or(server.Address, address) != address:
		return fmt.Errorf("node %d is already a member, with address %q", id, server.Address)
	case server != nil:
		server.Address, server.State = address, pb.ServerState_SERVER_STATE_ACTIVE
	default:
		return insertServer(next, &pb.Server{Id: id, Address: address})
	}
	return nil
}

func insertServer(next *pb.ClusterMap, server *pb.Server) error {
	if len(next.Servers) >= maxServerCount {
		return fmt.Errorf("a cluster can have at most %d servers, removed ones included", maxServerCount)
	}
	index, _ := slices.BinarySearchFunc(next.Servers, server.Id, compareServerID)
	next.Servers = slices.Insert(next.Servers, index, server)
	return nil
}
