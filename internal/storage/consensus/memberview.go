package consensus

import (
	"slices"

	"outstep/internal/pb"
)

// memberView combines the replica's own log with its peers' statuses into a view of the membership. Raft never uses it.
type memberView struct {
	self     *localReplica
	sessions *sessionTable

	// newest is the newest committed configuration of this replica and its live peers, or nil. That of
	// a silent peer may be the entry of a quorum recovery that a later one has replaced.
	newest     *pb.ShardConfiguration
	membership Membership
	// joinedRaftID is the latest Raft id under which this replica has been a member.
	joinedRaftID uint64
}

func (r *memberView) refresh() {
	self := r.self
	if self.isMember() {
		r.joinedRaftID = self.raftID
	}
	r.newest = self.getCommittedConfiguration()
	for _, peer := range r.sessions.peers {
		reported := peer.status.GetConfiguration()
		if r.sessions.isLive(peer) && (r.newest == nil || reported.GetIndex() > r.newest.Index) {
			r.newest = reported
		}
	}
	members := r.newest.GetMembers()
	r.membership = Membership{
		ConfigurationIndex: r.newest.GetIndex(),
		Members:            r.listMemberNodes(),
		Voters:             listNodes(members, func(m *pb.ShardMember) bool { return m.IsVoter && !r.isRetired(m) }),
		Learners:           listNodes(members, func(m *pb.ShardMember) bool { return !m.IsVoter && !r.isRetired(m) }),
	}
	r.sessions.requireNodes(r.listRequiredNodes())
	r.sessions.watermarks.dropOldest(r.newest)
}

func listNodes(members []*pb.ShardMember, matches func(*pb.ShardMember) bool) (nodeIDs []uint64) {
	for _, member := range members {
		if matches(member) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// listMemberNodes returns the nodes that are members or may have become members.
func (r *memberView) listMemberNodes() []uint64 {
	members := r.newest.GetMembers()
	if last := r.self.log.getLastConfiguration(); last.GetIndex() > r.newest.GetIndex() && r.mayCommit(last) {
		members = slices.Concat(members, last.Members)
	}
	return listNodes(members, func(*pb.ShardMember) bool { return true })
}

// mayCommit requires a configuration above newest, which no live peer's committed log contains. Every later leader
// extends such a log, so the entry can never commit once that log has reached its index or a later term.
func (r *memberView) mayCommit(configuration *pb.ShardConfiguration) bool {
	return !slices.ContainsFunc(r.sessions.peers, func(peer *peer) bool {
		return r.sessions.isLive(peer) &&
			(peer.status.CommitIndex >= configuration.Index || peer.status.CommitTerm > configuration.Term)
	})
}

// listRequiredNodes may repeat a node.
func (r *memberView) listRequiredNodes() []uint64 {
	return slices.Concat(r.self.placement.Nodes, r.membership.Members)
}

// isRetired reports whether the member's node was last seen with another disk, or with this one rolled back.
func (r *memberView) isRetired(member *pb.ShardMember) bool {
	if member.NodeId == r.self.nodeID {
		return member.RaftId != r.self.raftID
	}
	peer := r.sessions.findByNodeID(member.NodeId)
	return peer != nil && peer.status != nil && (peer.raftID != member.RaftId || peer.admission == admissionRolledBack)
}

// isConfirmed reports whether a quorum of other replicas knows that the newest configuration is committed, and has
// applied minAppliedIndex. Until then an election may still need the vote of the member that it removed.
func (r *memberView) isConfirmed(minAppliedIndex uint64) bool {
	return hasQuorum(r.newest, func(voter *pb.ShardMember) bool {
		peer := r.sessions.findByRaftID(voter.RaftId)
		return r.sessions.isLiveVoter(peer) && peer.status.Configuration.Index == r.newest.Index &&
			peer.status.AppliedIndex >= minAppliedIndex
	})
}

// isRaftIDRemoved reports whether this replica's Raft id has been removed. A quorum recovery retires all earlier ids,
// so a disk that returns after one needs no confirmation: with others of its epoch it could elect a second leader.
func (r *memberView) isRaftIDRemoved() bool {
	hasLaterEpoch := func(peer *peer) bool {
		return r.sessions.isLive(peer) && int(peer.status.EpochCount) > len(r.self.log.history.Epochs)
	}
	return r.joinedRaftID == r.self.raftID && findMember(r.newest, r.self.raftID) == nil &&
		(r.isConfirmed(0) || slices.ContainsFunc(r.sessions.peers, hasLaterEpoch))
}

// isObsolete reports whether the shard needs no replica on this node. A peer whose disk hangs can know of a commit
// without having saved its entries, which this replica may hold for the quorum. A peer applies only what it has saved.
func (r *memberView) isObsolete() bool {
	return r.self.placement.isKnown() && !slices.Contains(r.listRequiredNodes(), r.self.nodeID) &&
		r.isConfirmed(r.newest.GetIndex())
}
