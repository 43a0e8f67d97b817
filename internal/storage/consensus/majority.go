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
// A Raft id does not tell who has a voter's log, because a copy and an interrupted quorum recovery retire it. So a log
// lists its retired ids, and drops them when it finds that it has lost a write.
//
// A copy is a moved directory or an older one, and only the logs that saw its later entries can tell which. So copies
// count only while no voter's log is missing. An entry is then lost only if a majority have returned to older copies.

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

// logCondition tells what a live replica has of the entries that a voter has acknowledged.
type logCondition int

const (
	// logMissing includes a copy that a watermark shows to be old.
	logMissing logCondition = iota
	logCopied
	logOriginal
)

func (q *quorumRecovery) classifyLog(voter *pb.ShardMember) logCondition {
	retiredIDs := q.self.retiredIDs
	if peer := q.sessions.findByNodeID(voter.NodeId); q.sessions.isLive(peer) {
		retiredIDs = peer.status.RetiredIds
	} else if voter.NodeId != q.self.nodeID {
		return logMissing
	}
	known := q.sessions.watermarks.find(voter.RaftId)
	index := slices.IndexFunc(retiredIDs, func(id *pb.RetiredID) bool {
		return cmp.Or(id.RaftId, voter.NodeId) == voter.RaftId && (known == nil || known.sequence <= id.Sequence)
	})
	switch {
	case q.findRaftID(voter.NodeId) == voter.RaftId, index >= 0 && !retiredIDs[index].IsCopied:
		return logOriginal
	case index >= 0:
		return logCopied
	}
	return logMissing
}

func (q *quorumRecovery) listVoters(condition logCondition) []uint64 {
	return listNodes(q.memberView.newest.GetMembers(), func(member *pb.ShardMember) bool {
		return member.IsVoter && q.classifyLog(member) == condition
	})
}

// describeMissingLogs returns "" if the present logs have every committed entry.
func (q *quorumRecovery) describeMissingLogs() string {
	isOriginal := func(voter *pb.ShardMember) bool { return q.classifyLog(voter) == logOriginal }
	missingIDs, copiedIDs := q.listVoters(logMissing), q.listVoters(logCopied)
	if hasQuorum(q.memberView.newest, isOriginal) || len(missingIDs) == 0 && len(copiedIDs) > 0 {
		return ""
	}
	reason := fmt.Sprintf("the logs of servers %v are missing, damaged or outdated", missingIDs)
	if len(copiedIDs) > 0 {
		reason += fmt.Sprintf(", and those of servers %v are copies that may be older", copiedIDs)
	}
	return reason + ", which leaves no majority"
}

// describeLoss returns "" if an epoch may continue from a log that ends at greatest.
func (q *quorumRecovery) describeLoss(greatest position) string {
	const remedy = "; restart the servers on their current data directories, or only if those are lost, give up the " +
		"steps that the remaining replicas lack with `outstep cluster recover`"
	isSource := func(peer *peer) bool { return q.sessions.isLive(peer) && peer.status.IsRecoverySource }
	switch missingLogs := q.describeMissingLogs(); {
	case greatest.index == 0 && !q.self.placement.MayBootstrap:
		return "every replica is empty, and waits for a server that has the shard's data directory"
	case greatest.index == 0, q.isRecoverySource, slices.ContainsFunc(q.sessions.peers, isSource):
		return ""
	case missingLogs != "":
		return missingLogs + remedy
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
