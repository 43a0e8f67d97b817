package consensus

import "go.etcd.io/raft/v3"

// mustAbandonBranch reports whether this replica should undo a founding in favor of the peer's log.
//
// A founding continues from the greatest log that is present. If a majority of the disks was rolled back, the replaced
// disks may hold a greater one, and the operator may put them back. The new epoch and those disks are then two branches
// from one prefix. The replica discards its branch if that loses nothing: it has no user data since the founding, and
// the peer's log, being greater than the founder's, contains every entry that was committed before. It then starts
// empty, like any replica that has lost its disk.
//
// A branch that has user data or a leader stays, and hasDiverged stops the peer.
func (c *Core) mustAbandonBranch(peer *peer) bool {
	log, sharedCount := c.self.log, int(peer.status.EpochCount)
	epochs := log.history.Epochs
	if c.self.leader != raft.None || peer.admission == admissionWrongCluster ||
		sharedCount >= len(epochs) || getLast(epochs[:sharedCount]).GetId() != peer.status.EpochId {
		return false
	}
	foundingIndex := epochs[sharedCount].Index
	prefix := position{term: log.getTerm(foundingIndex - 1), index: foundingIndex - 1}
	return c.writer.firstDiscardableIndex <= foundingIndex && prefix.isBefore(peer.getPosition())
}

// abandonBranch ends the statuses too, so the peer never learns that it was refused.
func (c *Core) abandonBranch(peer *peer) {
	c.self.logger.Warn("a returned data directory has entries that this replica lacks; rebuilding the replica",
		"peer", peer.nodeID)
	c.leaveGroup()
	c.isRemoved, c.isSuperseded = true, true
}
