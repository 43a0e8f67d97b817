package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// logIntervalTicks separates the log messages of a replica that cannot join a group.
const logIntervalTicks = 5 * ticksPerSecond

// staleLeaderTicks bounds how long a recovery outlasts the return of a leader that was reported as lost.
const staleLeaderTicks = 5 * ticksPerSecond

// quorumRecovery starts a new Raft group, an epoch, from the greatest surviving log. That is the only way forward once
// a majority of the voters' Raft ids is retired, as after a copy of all directories. Bootstrap is the case in which all
// logs are empty. The participants are all desired nodes, members and possible holders, except abandoned ones:
//
//  1. A replica that hears every participant, knows no leader and cannot be elected names a proposer: the holder of
//     the greatest log. If it has fetched a checkpoint that is beyond every log, it installs that first. It names
//     none while a committed entry may be missing, unless an operator has accepted that (majority.go).
//  2. A replica that all participants name proposes a random epoch id.
//  3. Each participant that still names it retires its Raft id, durably, and then reports that it has accepted.
//  4. Once all have, the proposer retires its own id and appends an epoch entry, in a term above all of theirs. The
//     entry lists the new ids as voters, and counts as committed.
//
// Step 1 reads statuses that may be stale, so it only avoids needless quorum recoveries. Safety follows from the other
// steps. The proposer repeats step 1 just before step 4, on the statuses that report the acceptances.
//
// The old group has ended: each of its ids is retired, lost or abandoned, so it can neither elect nor commit. A new id
// receives no entries, so the logs that the proposer compares in step 4 are final.
//
// No entry is lost that a quorum acknowledged and one of them still holds. That replica's log ends at or after the
// entry. So does the greatest log, which therefore contains it, by the argument that shows it for Raft's leaders.
//
// The new group keeps the proposer's log: a replica campaigns only once it has applied a configuration with its id,
// and the first such entry follows that log. It serves nothing before an election and a commit by a new quorum.
//
// Quorum recoveries do not compete: accepting a later proposal retires the ids of the earlier one. If its entry was
// written, its proposer takes part again, with the greatest log.
//
// What remains is a group that has moved on, unknown to stale replicas and to old copies of their peers. Therefore all
// participants must agree on the desired nodes, and include the possible holders, which come from outside the shard.
type quorumRecovery struct {
	self       *localReplica
	sessions   *sessionTable
	memberView *memberView
	fetcher    *checkpointFetcher

	// These are 0 or as in pb.ReplicaStatus.
	proposer, proposedEpochID, acceptedEpochID uint64
	// Before earliestTick, a live peer's status may date from before the last leader's election.
	earliestTick int
	// waitReason is Role.WaitReason as of the latest chooseStep.
	waitReason string
	// isRecoverySource holds from a recovery that has chosen this log until the replica has a leader.
	isRecoverySource bool
	// When it chose this log, no member led the term of its last entry, and none can again. Before staleLeaderEndTick,
	// a leader of up to staleLeaderTerm is therefore taken for a delayed message.
	staleLeaderTerm    uint64
	staleLeaderEndTick int
	// isLossAccepted holds from a recovery until the replica has a leader or a state machine; see loststate.go.
	isLossAccepted bool
	// replacementCountAtRecovery is the fetcher's replacementCount when isLossAccepted was set.
	replacementCountAtRecovery int
}

type recoveryStep int

const (
	noRecoveryStep recoveryStep = iota
	giveUpLog
	installCheckpoint
	acceptProposal
	appendEpochEntry
)

func (q *quorumRecovery) reset() {
	q.proposedEpochID, q.acceptedEpochID = 0, 0
}

func (q *quorumRecovery) observeLossOfLeader() {
	q.earliestTick = q.self.tick + peerTimeoutTicks/2
}

func (q *quorumRecovery) describeState(status *pb.ReplicaStatus) {
	status.Proposer, status.ProposedEpochId = q.proposer, q.proposedEpochID
	status.RetiredIds, status.IsRecoverySource = q.self.retiredIDs, q.isRecoverySource
	if q.self.node != nil { // Raft has restarted, so the new id is durable.
		status.AcceptedEpochId = q.acceptedEpochID
	}
}

// chooseStep performs steps 1 and 2, and returns any other step for the Core to perform.
func (q *quorumRecovery) chooseStep() (step recoveryStep, epochID uint64) {
	if q.self.leader != raft.None {
		q.reset()
		isStale := q.self.term <= q.staleLeaderTerm && q.self.tick < q.staleLeaderEndTick
		q.isRecoverySource = q.isRecoverySource && isStale
	} else {
		q.sessions.requireNodes(slices.Concat(q.memberView.listRequiredNodes(), q.self.placement.PossibleHolders))
	}
	q.isLossAccepted = q.isLossAccepted && q.self.isStateLost && q.self.leader == raft.None
	q.waitReason = q.describeWait()
	if q.mustGiveUpLog() {
		return giveUpLog, 0
	}
	// From step 3 on, the log must remain the one that the proposer compares.
	if q.acceptedEpochID == 0 && q.fetcher.isBeyondAllLogs() && q.mayNameProposer() {
		return installCheckpoint, 0
	}
	if proposer := q.chooseProposer(); proposer != q.proposer {
		q.proposer = proposer
		q.sessions.announceStatus()
	}
	if proposer := q.sessions.findByNodeID(q.proposer); proposer != nil {
		if epochID := proposer.status.ProposedEpochId; epochID != 0 && epochID != q.acceptedEpochID {
			return acceptProposal, epochID
		}
	}
	if q.proposer != q.self.nodeID {
		return noRecoveryStep, 0
	}
	isPending := func(p *peer) bool { return p.status.AcceptedEpochId != q.proposedEpochID }
	switch participants := q.listParticipants(); {
	case slices.ContainsFunc(participants, func(p *peer) bool { return p.status.Proposer != q.proposer }):
	case q.proposedEpochID == 0:
		q.proposedEpochID = max(q.self.random.Uint64(), 1)
		q.sessions.announceStatus()
	case !slices.ContainsFunc(participants, isPending):
		return appendEpochEntry, q.proposedEpochID
	}
	return noRecoveryStep, 0
}

// listParticipants omits this replica.
func (q *quorumRecovery) listParticipants() (participants []*peer) {
	for _, peer := range q.sessions.peers {
		isAbandoned := slices.Contains(q.self.placement.AbandonedNodes, peer.nodeID)
		if peer.isRequired && (q.sessions.isLive(peer) || !isAbandoned) {
			participants = append(participants, peer)
		}
	}
	return participants
}

// listMissingNodes returns the participants that are unresponsive or disagree on the desired nodes, in ascending order.
func (q *quorumRecovery) listMissingNodes() (nodeIDs []uint64) {
	for _, peer := range q.listParticipants() {
		if !q.sessions.isLive(peer) || !slices.Equal(peer.status.DesiredNodes, q.self.placement.Nodes) {
			nodeIDs = append(nodeIDs, peer.nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// isElectable reports whether a quorum of the live voters would vote for this replica.
func (q *quorumRecovery) isElectable() bool {
	self, newest := q.self, q.memberView.newest
	return newest == self.getCommittedConfiguration() && findMember(newest, self.raftID).GetIsVoter() &&
		hasQuorum(newest, func(voter *pb.ShardMember) bool {
			peer := q.sessions.findByRaftID(voter.RaftId)
			return voter.RaftId == self.raftID ||
				q.sessions.isLive(peer) && !self.log.getPosition().isBefore(peer.getPosition())
		})
}

// mayNameProposer reports whether the conditions of step 1 hold.
func (q *quorumRecovery) mayNameProposer() bool {
	self := q.self
	return self.leader == raft.None && self.tick >= q.earliestTick && self.placement.isKnown() &&
		!self.placement.IsRecoveryDelayed && len(q.listMissingNodes()) == 0 && !q.isElectable()
}

// findGreatestLog returns the preferred one of the live replicas that have it.
func (q *quorumRecovery) findGreatestLog() (proposer uint64, greatest position) {
	placement := q.self.placement
	proposer, greatest = q.self.nodeID, q.self.log.getPosition()
	for _, peer := range q.sessions.peers {
		if !q.sessions.isLive(peer) {
			continue
		}
		isPreferred := cmp.Or(cmp.Compare(placement.getRank(peer.nodeID), placement.getRank(proposer)),
			cmp.Compare(peer.nodeID, proposer)) < 0
		if last := peer.getPosition(); greatest.isBefore(last) || last == greatest && isPreferred {
			proposer, greatest = peer.nodeID, last
		}
	}
	return proposer, greatest
}

// chooseProposer returns 0 unless the conditions of step 1 hold.
func (q *quorumRecovery) chooseProposer() uint64 {
	if !q.mayNameProposer() {
		return 0
	}
	proposer, greatest := q.findGreatestLog()
	voterNodes := q.listVoterNodes(proposer)
	runningNodes := slices.DeleteFunc(slices.Clone(voterNodes), func(id uint64) bool { return q.findRaftID(id) == 0 })
	if q.describeLoss(greatest) != "" || q.hasOnlyCopy() || len(runningNodes) < getQuorum(len(voterNodes)) {
		return 0
	}
	return proposer
}

// hasOnlyCopy reports whether the lost state machine has an entry that no live peer's log reaches.
func (q *quorumRecovery) hasOnlyCopy() bool {
	return q.self.unlogged.index != 0 && !slices.ContainsFunc(q.sessions.peers, func(peer *peer) bool {
		return q.sessions.isLive(peer) && peer.status.LastIndex >= q.self.unlogged.index &&
			!peer.getPosition().isBefore(q.self.unlogged)
	})
}

func (q *quorumRecovery) listVoterNodes(proposer uint64) []uint64 {
	if q.self.placement.includes(proposer) {
		return q.self.placement.Nodes
	}
	return append([]uint64{proposer}, q.self.placement.Nodes...)
}

// findRaftID returns 0 if the node has no live replica.
func (q *quorumRecovery) findRaftID(nodeID uint64) uint64 {
	if peer := q.sessions.findByNodeID(nodeID); q.sessions.isLive(peer) {
		return peer.raftID
	} else if nodeID == q.self.nodeID {
		return q.self.raftID
	}
	return 0
}

// makeEntry gives a desired node that is abandoned a Raft id that no disk has, so that it counts toward the quorum.
func (q *quorumRecovery) makeEntry(epochID uint64) (*raftpb.Entry, error) {
	self, term, configuration := q.self, q.self.term, &pb.ShardConfiguration{EpochId: epochID}
	for _, peer := range q.listParticipants() {
		term = max(term, peer.status.Term)
	}
	term = max(term, self.placement.WitnessedCommit.GetTerm()) // That entry is given up, and must not be awaited again.
	for _, nodeID := range q.listVoterNodes(self.nodeID) {
		configuration.Members = append(configuration.Members,
			&pb.ShardMember{RaftId: cmp.Or(q.findRaftID(nodeID), self.drawRaftID()), NodeId: nodeID, IsVoter: true})
	}
	if getGroupID(self.log.history, self.commit) != 0 {
		self.logger.Warn("a majority of the replicas was moved or given up; continuing from the greatest log",
			"index", self.log.lastIndex)
	}
	entry, err := encodeChange(&raftpb.ConfChange{}, configuration)
	entry.Term, entry.Index = new(term+1), new(self.log.lastIndex+1)
	return entry, err
}

// lacksGroup reports whether the replica can proceed only through a leader, or once its silent peers answer.
func (q *quorumRecovery) lacksGroup() bool {
	self := q.self
	return self.leader == raft.None && self.placement.isKnown() && (!self.isMember() || q.isBlockedByLostState() ||
		self.placement.isContradictedBy(self.log.getPosition()) && q.isElectable())
}

func (q *quorumRecovery) describeWait() string {
	isLeader := func(peer *peer) bool { return q.sessions.isLive(peer) && peer.status.IsLeader }
	if q.self.tick < peerTimeoutTicks || slices.ContainsFunc(q.sessions.peers, isLeader) {
		return ""
	}
	switch lacksGroup := q.lacksGroup(); {
	case lacksGroup && q.isBlockedByLostState():
		return q.describeLostState()
	case lacksGroup && len(q.listMissingNodes()) > 0:
		return fmt.Sprintf("a replica is empty, damaged or restored, and waits for servers %v, which may hold its "+
			"latest steps; start them, or only if their disks are lost, run %s",
			q.listMissingNodes(), formatRecoverCommand(q.listMissingNodes()))
	case lacksGroup && q.hasOnlyCopy():
		return fmt.Sprintf("only the damaged replica on server %d has the latest steps; start a server that has them, "+
			"or to give them up, move that shard's directory away and restart server %[1]d", q.self.nodeID)
	case q.mayNameProposer():
		_, greatest := q.findGreatestLog()
		return q.describeLoss(greatest)
	}
	return ""
}

func formatRecoverCommand(nodeIDs []uint64) string {
	return "`" + strings.TrimSpace("outstep cluster recover "+strings.Trim(fmt.Sprint(nodeIDs), "[]")) + "`"
}

func (q *quorumRecovery) logWaitReason() {
	if q.self.tick%logIntervalTicks == 0 && q.waitReason != "" {
		q.self.logger.Warn("the shard cannot continue", "reason", q.waitReason)
	}
}
