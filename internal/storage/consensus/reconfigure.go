package consensus

import (
	"slices"

	"outstep/internal/pb"
)

// reconfigurer moves a leader's configuration toward the desired nodes, one member at a time. The same steps replace a
// disk, heal a shard, move a replica and change the number of replicas.
type reconfigurer struct {
	self       *localReplica
	sessions   *sessionTable
	memberView *memberView
	handover   *handoverPolicy
	// These are Config.IsChangeHeld and Config.IsVerified.
	isHeld     func(memberCount, voterCount int) bool
	isVerified func() bool
}

// memberHealth is ordered from the member that is removed first to the one that is removed last.
type memberHealth int

const (
	memberDown memberHealth = iota
	memberLagging
	memberCurrent
	memberLeading
)

type memberState struct {
	*pb.ShardMember
	health memberHealth
	// isUndesired holds if the node is not desired or the disk is retired.
	isUndesired bool
	// isDamaged holds while the member may need any other's data for a repair.
	isDamaged  bool
	isVerified bool
}

// memberChange has one non-nil field, or none if nothing can change now.
type memberChange struct {
	added, promoted, removed *pb.ShardMember
}

// planChange chooses the next change, given the replicas on desired nodes that are not yet members.
//
// A voter is removed only if desiredCount voters remain, or one less and a learner that is ready for promotion. For an
// odd desiredCount the quorum is the same in both cases, so an entry is never committed on fewer disks than promised.
//
// Between promoting and removing, the order that tolerates one more failure wins. With three live voters that is to
// promote first (3 of 4 instead of 2 of 2). With one of them down it is to remove first (2 of 2 instead of 3 of the 3
// that are up).
func planChange(members []memberState, newReplicas []*pb.ShardMember, desiredCount int) memberChange {
	var outgoing *memberState
	var incoming *pb.ShardMember
	voterCount, currentCount := 0, 0
	for _, member := range members {
		switch {
		case member.IsVoter:
			voterCount++
			if member.health >= memberCurrent {
				currentCount++
			}
			if member.isUndesired && (outgoing == nil || member.health < outgoing.health) {
				outgoing = &member
			}
		case member.isUndesired:
			return memberChange{removed: member.ShardMember}
		case member.health == memberCurrent && !member.isDamaged:
			incoming = member.ShardMember
		}
	}
	if len(newReplicas) > 0 {
		return memberChange{added: newReplicas[0]}
	}
	needsRepair := func(member memberState) bool { return member.isDamaged && !member.isUndesired }
	if outgoing != nil && (outgoing.health == memberDown || !slices.ContainsFunc(members, needsRepair)) {
		if outgoing.health >= memberCurrent {
			currentCount--
		}
		isReplaceable := voterCount == desiredCount && incoming != nil && outgoing.health == memberDown
		if (voterCount > desiredCount || isReplaceable) && currentCount >= getQuorum(voterCount-1) {
			return memberChange{removed: outgoing.ShardMember}
		}
	}
	return memberChange{promoted: incoming}
}

// proposeNextChange requires a leader that has applied an entry of its term and every change in its log. The library
// would otherwise replace the entry with an empty one.
func (r *reconfigurer) proposeNextChange() {
	self, current := r.self, r.self.configuration
	if !self.placement.isKnown() || r.isSettled() || self.isDraining || r.handover.isTransferring() {
		return
	}
	if r.isHeld != nil && r.isHeld(len(current.Members), len(makeConfState(current).Voters)) {
		return
	}
	members := r.assessMembers()
	next := &pb.ShardConfiguration{Members: slices.Clone(current.Members)}
	switch change := planChange(members, r.listNewReplicas(), len(self.placement.Nodes)); {
	case change.added != nil:
		self.logger.Info("adding a learner", "peer", change.added.NodeId)
		next.Members = append(next.Members, change.added)
	case change.promoted != nil:
		self.logger.Info("promoting a learner", "peer", change.promoted.NodeId)
		next.Members[slices.Index(next.Members, change.promoted)] = &pb.ShardMember{
			RaftId: change.promoted.RaftId, NodeId: change.promoted.NodeId, IsVoter: true,
		}
	case change.removed == nil, change.removed.IsVoter && r.isShrinking() && needsVerification(members):
		return
	case change.removed.RaftId == self.raftID:
		r.handover.handOverToDesiredNode()
		return
	default:
		self.logger.Info("removing a member", "peer", change.removed.NodeId)
		next.Members = slices.DeleteFunc(next.Members, func(m *pb.ShardMember) bool { return m == change.removed })
	}
	entry, err := encodeChange(describeChange(current, next), next)
	self.failOnError(err)
	self.proposeEntries(entry)
}

// isShrinking is false for the one extra voter of a move, whose new replica has verified every file that it copied.
func (r *reconfigurer) isShrinking() bool {
	voterCount := 0
	for _, member := range r.self.getCommittedConfiguration().GetMembers() {
		if member.IsVoter {
			voterCount++
		}
	}
	return r.self.placement.isKnown() && voterCount > len(r.self.placement.Nodes)+1
}

func (r *reconfigurer) hasVerifiedFiles() bool { return r.isVerified == nil || r.isVerified() }

// needsVerification reports whether a live undesired member may have the only intact copy of a block, because a live
// desired one may have undetected damage. planChange handles the damage that is known.
func needsVerification(members []memberState) bool {
	hasLiveUndesired, hasUnverified := false, false
	for _, member := range members {
		switch {
		case member.health == memberDown:
		case member.isUndesired:
			hasLiveUndesired = true
		case member.IsVoter && !member.isVerified && !member.isDamaged:
			hasUnverified = true
		}
	}
	return hasLiveUndesired && hasUnverified
}

func (r *reconfigurer) isUndesired(member *pb.ShardMember) bool {
	return !r.self.placement.includes(member.NodeId) || r.memberView.isRetired(member)
}

func (r *reconfigurer) isSettled() bool {
	members := r.self.configuration.Members
	return len(members) == len(r.self.placement.Nodes) &&
		!slices.ContainsFunc(members, func(m *pb.ShardMember) bool { return !m.IsVoter || r.isUndesired(m) })
}

func (r *reconfigurer) assessMembers() (members []memberState) {
	currentPeers := r.handover.listCurrentPeers()
	for _, member := range r.self.configuration.Members {
		state := memberState{ShardMember: member, isUndesired: r.isUndesired(member)}
		peer := r.sessions.findByRaftID(member.RaftId)
		state.isDamaged = r.sessions.isLive(peer) && peer.status.IsDamaged
		state.isVerified = r.sessions.isLive(peer) && peer.status.IsVerified
		switch {
		case member.RaftId == r.self.raftID:
			state.health, state.isDamaged, state.isVerified = memberLeading, r.self.isDamaged, r.hasVerifiedFiles()
		case !r.sessions.isLive(peer) || peer.status.IsDraining:
			state.health = memberDown
		case slices.Contains(currentPeers, peer):
			state.health = memberCurrent
		default:
			state.health = memberLagging
		}
		members = append(members, state)
	}
	return members
}

// listNewReplicas returns the replicas on desired nodes that can be added. It omits one whose own configuration still
// lists it, because that replica retires its Raft id once it learns of its removal.
func (r *reconfigurer) listNewReplicas() (newReplicas []*pb.ShardMember) {
	for _, nodeID := range r.self.placement.Nodes {
		if peer := r.sessions.findByNodeID(nodeID); r.sessions.isLive(peer) &&
			findMember(r.self.configuration, peer.raftID) == nil &&
			findMember(peer.status.Configuration, peer.raftID) == nil {
			newReplicas = append(newReplicas, &pb.ShardMember{RaftId: peer.raftID, NodeId: nodeID})
		}
	}
	return newReplicas
}
