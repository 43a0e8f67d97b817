package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"outstep/internal/pb"
)

// A new epoch continues from the greatest log that is present. That has every committed entry if a majority of the
// voters still have their logs, by the argument for an election. Otherwise the missing logs may have later entries, and
// may return, so only an operator can give them up.
//
// A Raft id does not tell who has a voter's log, because a moved directory and an interrupted founding retire it. So a
// log lists its retired ids, and drops them when it finds that it has lost a write. A copy cannot tell that it is old,
// but a peer's watermark or a worker's commit may.

// maxRetiredCount bounds the retired ids that the committed configuration does not list.
const maxRetiredCount = 32

// addRetiredID precedes a change of raftID.
func (r *localReplica) addRetiredID(sequence uint64) {
	r.retiredIDs = append(slices.Clip(r.retiredIDs), &pb.RetiredID{RaftId: r.raftID, Sequence: sequence})
	r.dropUnlistedIDs()
}

// dropUnlistedIDs keeps the latest ones of a replica that is no member, since a founding entry on a peer may list them.
func (r *localReplica) dropUnlistedIDs() {
	keptIndex := len(r.retiredIDs)
	if !r.isMember() {
		keptIndex -= maxRetiredCount
	}
	var kept []*pb.RetiredID
	for index, retired := range r.retiredIDs {
		if index >= keptIndex || findMember(r.getCommittedConfiguration(), cmp.Or(retired.RaftId, r.nodeID)) != nil {
			kept = append(kept, retired)
		}
	}
	r.retiredIDs = kept
}

// hasLog reports whether a live replica has everything that voter has acknowledged, as far as this one knows.
func (f *founding) hasLog(voter *pb.ShardMember) bool {
	retiredIDs := f.self.retiredIDs
	if peer := f.sessions.findByNodeID(voter.NodeId); f.sessions.isLive(peer) {
		retiredIDs = peer.status.RetiredIds
	} else if voter.NodeId != f.self.nodeID {
		return false
	}
	known := f.sessions.watermarks.find(voter.RaftId)
	return f.findRaftID(voter.NodeId) == voter.RaftId || slices.ContainsFunc(retiredIDs, func(id *pb.RetiredID) bool {
		return cmp.Or(id.RaftId, voter.NodeId) == voter.RaftId && (known == nil || known.sequence <= id.Sequence)
	})
}

// describeLoss returns "" if an epoch may continue from a log that ends at greatest.
func (f *founding) describeLoss(greatest position) string {
	const remedy = "; restart the servers on their current data directories, or only if those are lost, give up the " +
		"steps that the remaining replicas lack with `outstep cluster recover`"
	isSource := func(peer *peer) bool { return f.sessions.isLive(peer) && peer.status.IsRecoverySource }
	switch newest := f.memberView.newest; {
	case greatest.index == 0 && !f.self.placement.MayBootstrap:
		return "every replica is empty, and waits for a server that has the shard's data directory"
	case greatest.index == 0, f.isRecoverySource, slices.ContainsFunc(f.sessions.peers, isSource):
		return ""
	case !hasQuorum(newest, f.hasLog):
		nodeIDs := listNodes(newest.GetMembers(), func(m *pb.ShardMember) bool { return m.IsVoter && !f.hasLog(m) })
		return fmt.Sprintf("the logs of servers %v are missing, damaged or outdated, which leaves no majority%s",
			nodeIDs, remedy)
	case f.self.placement.isContradictedBy(greatest):
		return "a worker has seen later steps than any replica has" + remedy
	}
	return ""
}

// describeLog completes the role of a replica that has had time to find a leader.
func (f *founding) describeLog(role *Role) {
	role.IsWaiting = role.Leader == 0 && f.self.tick >= max(peerTimeoutTicks, f.earliestTick)
	if last := f.self.log.getPosition(); role.IsWaiting && !f.isBlockedByLostState() {
		role.LastTerm, role.LastIndex = last.term, last.index
	}
}
