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

// founding starts a new Raft group, an epoch, from the greatest surviving log. That is the only way forward once a
// majority of the voters' Raft ids is retired, as after a copy of all directories. A new shard is the case in which
// all logs are empty. The participants are all desired nodes, members and possible holders, except abandoned ones:
//
//  1. A replica that hears every participant, knows no leader and cannot be elected names a founder: the holder of
//     the greatest log. If it has fetched a checkpoint that is beyond every log, it installs that first. It names
//     none while a committed entry may be missing, unless an operator has accepted that (majority.go).
//  2. A replica that all participants name proposes a random epoch id.
//  3. Each participant that still names it retires its Raft id, durably, and then reports that it has accepted.
//  4. Once all have, the founder retires its own id and appends a founding entry, in a term above all of theirs. The
//     entry lists the new ids as voters, and counts as committed.
//
// Step 1 reads statuses that may be stale, so it only avoids needless foundings. Safety follows from the other steps.
// The founder repeats step 1 just before step 4, on the statuses that report the acceptances.
//
// The old group has ended: each of its ids is retired, lost or abandoned, so it can neither elect nor commit. A new id
// receives no entries, so the logs that the founder compares in step 4 are final.
//
// No entry is lost that a quorum acknowledged and one of them still holds. That replica's log ends at or after the
// entry. So does the greatest log, which therefore contains it, by the argument that shows it for Raft's leaders.
//
// The new group keeps the founder's log: a replica campaigns only once it has applied a configuration with its id,
// and the first such entry follows that log. It serves nothing before an election and a commit by a new quorum.
//
// Foundings do not compete: accepting a later proposal retires the ids of the earlier one. If its entry was written,
// its founder takes part again, with the greatest log.
//
// What remains is a group that has moved on, unknown to stale replicas and to old copies of their peers. Therefore all
// participants must agree on the desired nodes, and include the possible holders, which come from outside the shard.
type founding struct {
	self       *localReplica
	sessions   *sessionTable
	memberView *memberView
	fetcher    *checkpointFetcher

	// These are 0 or as in pb.ReplicaStatus.
	founder, proposedEpochID, acceptedEpochID uint64
	// Before earliestTick, a live peer's status may date from before the last leader's election.
	earliestTick int
	// waitReason is Role.WaitReason as of the latest chooseStep.
	waitReason string
	// isRecoverySource holds from a recovery that has chosen this log until the replica has a leader.
	isRecoverySource bool
	// isLossAccepted holds from a recovery until the replica has a leader or a state machine; see loststate.go.
	isLossAccepted bool
	// replacementCountAtRecovery is the fetcher's replacementCount when isLossAccepted was set.
	replacementCountAtRecovery int
}

type foundingStep int

const (
	noFoundingStep foundingStep = iota
	giveUpLog
	installCheckpoint
	acceptProposal
	appendFoundingEntry
)

func (f *founding) reset() {
	f.proposedEpochID, f.acceptedEpochID = 0, 0
}

func (f *founding) observeLossOfLeader() {
	f.earliestTick = f.self.tick + peerTimeoutTicks/2
}

func (f *founding) describeState(status *pb.ReplicaStatus) {
	status.Founder, status.ProposedEpochId = f.founder, f.proposedEpochID
	status.RetiredIds, status.IsRecoverySource = f.self.retiredIDs, f.isRecoverySource
	if f.self.node != nil { // Raft has restarted, so the new id is durable.
		status.AcceptedEpochId = f.acceptedEpochID
	}
}

// chooseStep performs steps 1 and 2, and returns any other step for the Core to perform.
func (f *founding) chooseStep() (step foundingStep, epochID uint64) {
	if f.self.leader != raft.None {
		f.reset()
		f.isRecoverySource = false
	} else {
		f.sessions.requireNodes(slices.Concat(f.memberView.listRequiredNodes(), f.self.placement.PossibleHolders))
	}
	f.isLossAccepted = f.isLossAccepted && f.self.isStateLost && f.self.leader == raft.None
	f.waitReason = f.describeWait()
	if f.mustGiveUpLog() {
		return giveUpLog, 0
	}
	// From step 3 on, the log must remain the one that the founder compares.
	if f.acceptedEpochID == 0 && f.fetcher.isBeyondAllLogs() && f.mayNameFounder() {
		return installCheckpoint, 0
	}
	if founder := f.chooseFounder(); founder != f.founder {
		f.founder = founder
		f.sessions.announceStatus()
	}
	if founder := f.sessions.findByNodeID(f.founder); founder != nil {
		if epochID := founder.status.ProposedEpochId; epochID != 0 && epochID != f.acceptedEpochID {
			return acceptProposal, epochID
		}
	}
	if f.founder != f.self.nodeID {
		return noFoundingStep, 0
	}
	isPending := func(p *peer) bool { return p.status.AcceptedEpochId != f.proposedEpochID }
	switch participants := f.listParticipants(); {
	case slices.ContainsFunc(participants, func(p *peer) bool { return p.status.Founder != f.founder }):
	case f.proposedEpochID == 0:
		f.proposedEpochID = max(f.self.random.Uint64(), 1)
		f.sessions.announceStatus()
	case !slices.ContainsFunc(participants, isPending):
		return appendFoundingEntry, f.proposedEpochID
	}
	return noFoundingStep, 0
}

// listParticipants omits this replica.
func (f *founding) listParticipants() (participants []*peer) {
	for _, peer := range f.sessions.peers {
		isAbandoned := slices.Contains(f.self.placement.AbandonedNodes, peer.nodeID)
		if peer.isRequired && (f.sessions.isLive(peer) || !isAbandoned) {
			participants = append(participants, peer)
		}
	}
	return participants
}

// listMissingNodes returns the participants that are unresponsive or disagree on the desired nodes, in ascending order.
func (f *founding) listMissingNodes() (nodeIDs []uint64) {
	for _, peer := range f.listParticipants() {
		if !f.sessions.isLive(peer) || !slices.Equal(peer.status.DesiredNodes, f.self.placement.Nodes) {
			nodeIDs = append(nodeIDs, peer.nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// isElectable reports whether a quorum of the live voters would vote for this replica.
func (f *founding) isElectable() bool {
	self, newest := f.self, f.memberView.newest
	return newest == self.getCommittedConfiguration() && findMember(newest, self.raftID).GetIsVoter() &&
		hasQuorum(newest, func(voter *pb.ShardMember) bool {
			peer := f.sessions.findByRaftID(voter.RaftId)
			return voter.RaftId == self.raftID ||
				f.sessions.isLive(peer) && !self.log.getPosition().isBefore(peer.getPosition())
		})
}

// mayNameFounder reports whether the conditions of step 1 hold.
func (f *founding) mayNameFounder() bool {
	self := f.self
	return self.leader == raft.None && self.tick >= f.earliestTick && self.placement.isKnown() &&
		!self.placement.IsFoundingDelayed && len(f.listMissingNodes()) == 0 && !f.isElectable()
}

// findGreatestLog returns the preferred one of the live replicas that have it.
func (f *founding) findGreatestLog() (founder uint64, greatest position) {
	placement := f.self.placement
	founder, greatest = f.self.nodeID, f.self.log.getPosition()
	for _, peer := range f.sessions.peers {
		if !f.sessions.isLive(peer) {
			continue
		}
		isPreferred := cmp.Or(cmp.Compare(placement.getRank(peer.nodeID), placement.getRank(founder)),
			cmp.Compare(peer.nodeID, founder)) < 0
		if last := peer.getPosition(); greatest.isBefore(last) || last == greatest && isPreferred {
			founder, greatest = peer.nodeID, last
		}
	}
	return founder, greatest
}

// chooseFounder returns 0 unless the conditions of step 1 hold.
func (f *founding) chooseFounder() uint64 {
	if !f.mayNameFounder() {
		return 0
	}
	founder, greatest := f.findGreatestLog()
	voterNodes := f.listVoterNodes(founder)
	runningNodes := slices.DeleteFunc(slices.Clone(voterNodes), func(id uint64) bool { return f.findRaftID(id) == 0 })
	if f.describeLoss(greatest) != "" || f.hasOnlyCopy() || len(runningNodes) < getQuorum(len(voterNodes)) {
		return 0
	}
	return founder
}

// hasOnlyCopy reports whether the lost state machine has an entry that no live peer's log reaches.
func (f *founding) hasOnlyCopy() bool {
	return f.self.unlogged.index != 0 && !slices.ContainsFunc(f.sessions.peers, func(peer *peer) bool {
		return f.sessions.isLive(peer) && peer.status.LastIndex >= f.self.unlogged.index &&
			!peer.getPosition().isBefore(f.self.unlogged)
	})
}

func (f *founding) listVoterNodes(founder uint64) []uint64 {
	if f.self.placement.includes(founder) {
		return f.self.placement.Nodes
	}
	return append([]uint64{founder}, f.self.placement.Nodes...)
}

// findRaftID returns 0 if the node has no live replica.
func (f *founding) findRaftID(nodeID uint64) uint64 {
	if peer := f.sessions.findByNodeID(nodeID); f.sessions.isLive(peer) {
		return peer.raftID
	} else if nodeID == f.self.nodeID {
		return f.self.raftID
	}
	return 0
}

// makeEntry gives a desired node that is abandoned a Raft id that no disk has, so that it counts toward the quorum.
func (f *founding) makeEntry(epochID uint64) (*raftpb.Entry, error) {
	self, term, configuration := f.self, f.self.term, &pb.ShardConfiguration{EpochId: epochID}
	for _, peer := range f.listParticipants() {
		term = max(term, peer.status.Term)
	}
	term = max(term, self.placement.WitnessedCommit.GetTerm()) // That entry is given up, and must not be awaited again.
	for _, nodeID := range f.listVoterNodes(self.nodeID) {
		configuration.Members = append(configuration.Members,
			&pb.ShardMember{RaftId: cmp.Or(f.findRaftID(nodeID), self.drawRaftID()), NodeId: nodeID, IsVoter: true})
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
func (f *founding) lacksGroup() bool {
	self := f.self
	return self.leader == raft.None && self.placement.isKnown() && (!self.isMember() || f.isBlockedByLostState() ||
		self.placement.isContradictedBy(self.log.getPosition()) && f.isElectable())
}

func (f *founding) describeWait() string {
	isLeader := func(peer *peer) bool { return f.sessions.isLive(peer) && peer.status.IsLeader }
	if f.self.tick < peerTimeoutTicks || slices.ContainsFunc(f.sessions.peers, isLeader) {
		return ""
	}
	switch lacksGroup := f.lacksGroup(); {
	case lacksGroup && f.isBlockedByLostState():
		return f.describeLostState()
	case lacksGroup && len(f.listMissingNodes()) > 0:
		return fmt.Sprintf("a replica is empty, damaged or restored, and waits for servers %v, which may hold its "+
			"latest steps; start them, or only if their disks are lost, run %s",
			f.listMissingNodes(), formatRecoverCommand(f.listMissingNodes()))
	case lacksGroup && f.hasOnlyCopy():
		return fmt.Sprintf("only the damaged replica on server %d has the latest steps; start a server that has them, "+
			"or to give them up, move that shard's directory away and restart server %[1]d", f.self.nodeID)
	case f.mayNameFounder():
		_, greatest := f.findGreatestLog()
		return f.describeLoss(greatest)
	}
	return ""
}

func formatRecoverCommand(nodeIDs []uint64) string {
	return "`" + strings.TrimSpace("outstep cluster recover "+strings.Trim(fmt.Sprint(nodeIDs), "[]")) + "`"
}

func (f *founding) logWaitReason() {
	if f.self.tick%logIntervalTicks == 0 && f.waitReason != "" {
		f.self.logger.Warn("the shard cannot continue", "reason", f.waitReason)
	}
}
