package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"outstep/internal/pb"
)

// mustAbandonBranch reports whether this replica should undo a founding in favor of the peer's log.
//
// A founding continues from the greatest log that is present. If a majority of the disks was rolled back, the replaced
// disks may hold a greater one, and the operator may put them back. The new epoch and those disks are then two branches
// from one prefix. The replica discards its branch if that loses nothing: it has no user data since the founding, and
// the peer's log, being greater than the founder's, contains every entry that was committed before. It then starts
// empty, like any replica that has lost its disk.
//
// A branch that has user data or a leader stays, and hasDiverged stops the peer, unless hasMissedQuorum holds.
func (c *Core) mustAbandonBranch(peer *peer) bool {
	log := c.self.log
	foundingIndex := findUnsharedFounding(log.history, peer.status)
	if foundingIndex == 0 || peer.admission == admissionWrongCluster ||
		c.self.leader != raft.None && !hasMissedQuorum(log.history, peer.status) {
		return false
	}
	prefix := position{term: log.getTerm(foundingIndex - 1), index: foundingIndex - 1}
	return c.writer.firstDiscardableIndex <= foundingIndex && prefix.isBefore(peer.getPosition())
}

// findUnsharedFounding returns the index of the founding in history that follows the peer's last epoch, or 0.
func findUnsharedFounding(history *pb.LogHistory, peer *pb.ReplicaStatus) uint64 {
	epochs, sharedCount := history.Epochs, int(peer.EpochCount)
	if sharedCount >= len(epochs) || getLast(epochs[:sharedCount]).GetId() != peer.EpochId {
		return 0
	}
	return epochs[sharedCount].Index
}

// hasMissedQuorum reports whether the peer's group had moved a quorum to other nodes, in entries that the founder of
// this log's later epoch lacked. That founding has not ended the group, so it is this replica that must yield.
func hasMissedQuorum(history *pb.LogHistory, peer *pb.ReplicaStatus) bool {
	foundingIndex := findUnsharedFounding(history, peer)
	if foundingIndex == 0 || peer.Configuration.GetIndex() < foundingIndex {
		return false
	}
	founded := findConfiguration(history, foundingIndex)
	return founded != nil && hasQuorum(peer.Configuration, func(voter *pb.ShardMember) bool {
		return !slices.ContainsFunc(founded.Members, func(m *pb.ShardMember) bool { return m.NodeId == voter.NodeId })
	})
}

// abandonBranch ends the statuses too, so the peer never learns that it was refused.
func (c *Core) abandonBranch(peer *peer) {
	c.self.logger.Warn("a returned data directory has entries that this replica lacks; rebuilding the replica",
		"peer", peer.nodeID)
	c.supersedeReplica()
}

func (c *Core) supersedeReplica() {
	c.leaveGroup()
	c.isRemoved, c.isSuperseded = true, true
}
