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
// A Raft id does not tell who has a voter's log, because a moved directory and an interrupted quorum recovery retire
// it. So a log lists its retired ids, and drops them when it finds that it has lost a write. A copy cannot tell that it
// is old, but a peer's watermark or a worker's commit may.

// maxRetiredCount bounds the retired ids that the committed configuration does not list.
const maxRetiredCount = 32

// addRetiredID precedes a change of raftID.
func (r *localReplica) addRetiredID(sequence uint64) {
	r.retiredIDs = append(slices.Clip(r.retiredIDs), &pb.RetiredID{RaftId: r.raftID, Sequence: sequence})
	r.dropUnlistedIDs()
}

// dropUnlistedIDs keeps the latest ones of a replica that is no member, since an epoch entry on a peer may list them.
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
func (q *quorumRecovery) hasLog(voter *pb.ShardMember) bool {
	retiredIDs := q.self.retiredIDs
	if peer := q.sessions.findByNodeID(voter.NodeId); q.sessions.isLive(peer) {
		retiredIDs = peer.status.RetiredIds
	} else if voter.NodeId != q.self.nodeID {
		return false
	}
	known := q.sessions.watermarks.find(voter.RaftId)
	return q.findRaftID(voter.NodeId) == voter.RaftId || slices.ContainsFunc(retiredIDs, func(id *pb.RetiredID) bool {
		return cmp.Or(id.RaftId, voter.NodeId) == voter.RaftId && (known == nil || known.sequence <= id.Sequence)
	})
}

// describeLoss returns "" if an epoch may continue from a log that ends at greatest.
func (q *quorumRecovery) describeLoss(greatest position) string {
	const remedy = "; restart the servers on their current data directories, or only if those are lost, give up the " +
		"steps that the remaining replicas lack with `outstep cluster recover`"
	isSource := func(peer *peer) bool { return q.sessions.isLive(peer) && peer.status.IsRecoverySource }
	switch newest := q.memberView.newest; {
	case greatest.index == 0 && !q.self.placement.MayBootstrap:
		return "every replica is empty, and waits for a server that has the shard's data directory"
	case greatest.index == 0, q.isRecoverySource, slices.ContainsFunc(q.sessions.peers, isSource):
		return ""
	case !hasQuorum(newest, q.hasLog):
		nodeIDs := listNodes(newest.GetMembers(), func(m *pb.ShardMember) bool { return m.IsVoter && !q.hasLog(m) })
		return fmt.Sprintf("the logs of servers %v are missing, damaged or outdated, which leaves no majority%s",
			nodeIDs, remedy)
	case q.self.placement.isContradictedBy(greatest):
		return "a worker has seen later steps than any replica has" + remedy
	}
	return ""
}

// describeLog completes the role of a replica that has had time to find a leader.
func (q *quorumRecovery) describeLog(role *Role) {
	role.IsWaiting = role.Leader == 0 && q.self.tick >= max(peerTimeoutTicks, q.earliestTick)
	if last := q.self.log.getPosition(); role.IsWaiting && !q.isBlockedByLostState() {
		role.LastTerm, role.LastIndex = last.term, last.index
	}
}
