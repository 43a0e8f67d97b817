package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"

	"outstep/internal/pb"
)

// Only a leader's Raft node is ticked. The core times elections itself, because
// the library's timeouts cannot be seeded or cut short when a connection closes.
// A follower ignores candidates for as long as it knows a leader.

const (
	// campaignOffsetTicks separates the campaigns of the replicas, to avoid split votes.
	campaignOffsetTicks = 2
	// retryTicks separates pre-votes, which change no state and can be frequent.
	retryTicks = 4
	// An election that does not end gets twice the time, up to maxElectionTicks,
	// since it takes two consecutive fsyncs however slow the disks are.
	maxElectionTicks = 16 * ticksPerSecond
	// startupTicks is how long a restarted voter waits for an unreachable peer,
	// which might know that its disk was rolled back, before it votes.
	startupTicks = 3 * ticksPerSecond / 2
)

// electionTimer decides when a replica campaigns and whether it may vote.
type electionTimer struct {
	self     *localReplica
	sessions *sessionTable
	writer   *logWriter
	handover *handoverPolicy

	campaignTick  int
	electionTicks int
	// Before rollbackCheckEndTick a peer may still report that this disk was rolled back.
	rollbackCheckEndTick int
	// yieldedTerm is the latest term in which this replica abandoned its campaign for another pre-candidate.
	// isYielding holds from then until its next campaign.
	yieldedTerm uint64
	isYielding  bool
	// awaitedCandidate is the Raft id for whose election the campaign is postponed, or raft.None.
	awaitedCandidate uint64
}

func newElectionTimer(
	self *localReplica, sessions *sessionTable, writer *logWriter, handover *handoverPolicy, hasInheritedID bool,
) *electionTimer {
	timer := &electionTimer{self: self, sessions: sessions, writer: writer, handover: handover}
	if hasInheritedID {
		timer.rollbackCheckEndTick = startupTicks
	}
	timer.scheduleCampaign()
	return timer
}

// endRollbackCheck is called for a new Raft id, which has no vote or acknowledgment that a rollback could lose.
func (e *electionTimer) endRollbackCheck() {
	e.rollbackCheckEndTick = 0
}

// mayVoteFor reports whether Raft may consider a candidate whose log ends at last.
//
// After a start, every other voter must have checked the disk, and the candidate must reach their logs. The second
// condition covers a rollback by one write that no peer has heard of, as a leader's last write can be.
//
// The check has no time limit for a candidate that lacks a witnessed entry. Such a one can win only after a rollback,
// so that never delays a majority that has only crashed.
func (e *electionTimer) mayVoteFor(last position) bool {
	if e.self.tick >= e.rollbackCheckEndTick && !e.self.placement.isContradictedBy(last) {
		return true
	}
	for _, member := range e.self.getCommittedConfiguration().GetMembers() {
		if !member.IsVoter || member.NodeId == e.self.nodeID ||
			slices.Contains(e.self.placement.AbandonedNodes, member.NodeId) {
			continue
		}
		peer := e.sessions.findByNodeID(member.NodeId)
		if !peer.isConnected() || peer.isVoter() && last.isBefore(peer.getPosition()) {
			return false
		}
		if peer.raftID != member.RaftId && e.self.tick < e.rollbackCheckEndTick {
			return false // That peer remembers nothing, and the voter that has replaced it may not have connected yet.
		}
	}
	return true
}

// mayFollow reports whether Raft may hear a leader of term. A disk that has lost its vote in a later term would give
// a deposed leader its quorum back. So the checks of a vote apply, unless the other voters are a quorum in that term.
func (e *electionTimer) mayFollow(term uint64) bool {
	return e.mayVoteFor(position{term: term, index: math.MaxUint64}) || !e.self.isMember() ||
		slices.ContainsFunc(e.sessions.peers, func(leader *peer) bool {
			return leader.status.GetIsLeader() && leader.status.Term == term &&
				hasQuorum(leader.status.Configuration, func(voter *pb.ShardMember) bool {
					peer := e.sessions.findByRaftID(voter.RaftId)
					return e.sessions.isLive(peer) && peer.status.Term == term
				})
		})
}

func (e *electionTimer) mayCampaign() bool {
	return e.self.isVoter() && !e.self.isDraining && !e.self.isStateLost && e.mayVoteFor(e.self.log.getPosition())
}

func (e *electionTimer) forgetLeader() {
	if e.self.node != nil {
		_ = e.self.node.ForgetLeader() // It never fails.
	}
}

// scheduleCampaign delays each replica by its rank among the desired nodes, not counting the previous leader.
func (e *electionTimer) scheduleCampaign() {
	placement := e.self.placement
	rank := placement.getRank(e.self.nodeID)
	if !placement.includes(e.self.nodeID) {
		rank += e.self.random.IntN(MinReplicaCount)
	}
	if placement.getRank(e.self.leaderNodeID) < rank {
		rank--
	}
	if e.handover.wasSlow() || e.self.isLeader() {
		rank += max(len(placement.Nodes), MinReplicaCount)
	}
	e.campaignTick, e.awaitedCandidate = e.self.tick+1+rank*campaignOffsetTicks, raft.None
}

// postponeCampaign leaves time for an election in progress, or for a leader to be heard again.
func (e *electionTimer) postponeCampaign() {
	storageTicks := max(int(4*e.handover.storageDelay/TickInterval), 2*e.estimateVoteTicks())
	e.electionTicks = min(max(2*e.electionTicks, peerTimeoutTicks/2, storageTicks), maxElectionTicks)
	e.campaignTick = e.self.tick + e.electionTicks + e.self.random.IntN(e.electionTicks)
}

// observeOwnVote is called when this replica has voted, possibly for itself.
func (e *electionTimer) observeOwnVote() {
	e.postponeCampaign()
	e.awaitedCandidate = e.self.vote
}

// abandonSilentCandidate ends the wait for a candidate as soon as that for a leader would end. The wait itself grows
// with the delays of the disks, but a candidate sends its status however slow its disk is.
func (e *electionTimer) abandonSilentCandidate() {
	peer := e.sessions.findByRaftID(e.awaitedCandidate)
	if peer != nil && e.self.tick-peer.statusTick >= peerTimeoutTicks {
		e.scheduleCampaign()
	}
}

// estimateVoteTicks returns how long a peer takes to make a vote durable, which precedes both a candidate's request and
// a grant. That is one fsync, after the one in progress. It assumes a disk like the local one, so a replica with a fast
// disk does not wait for a slow peer.
func (e *electionTimer) estimateVoteTicks() int {
	return min(int(2*e.writer.estimateSyncDuration()/TickInterval), maxElectionTicks)
}

// observeRejectedVote ends a split vote before the election timeout, but leaves time for the grants of other voters.
func (e *electionTimer) observeRejectedVote() {
	e.scheduleCampaign()
	e.campaignTick += e.estimateVoteTicks()
}

// observePreCandidate avoids split votes. Pre-candidates grant each other's requests, so all would become candidates.
// Instead a replica abandons its campaign if other began first, has a greater log, or has an equal log and is
// preferred. It does so once in a term, because other may be unable to win.
func (e *electionTimer) observePreCandidate(other *peer, term uint64, last position) {
	self, own := e.self, e.self.log.getPosition()
	isPreferred := self.placement.getRank(self.nodeID) < self.placement.getRank(other.nodeID)
	if self.leader != raft.None || term <= max(self.term, e.yieldedTerm) || last.isBefore(own) ||
		last == own && isPreferred && self.raftState == raft.StatePreCandidate {
		return
	}
	e.yieldedTerm, e.isYielding = term, true
	e.campaignTick = max(e.campaignTick, e.drawRetryTick()+e.estimateVoteTicks())
}

func (e *electionTimer) drawRetryTick() int {
	return e.self.tick + retryTicks + e.self.random.IntN(retryTicks)
}

func (e *electionTimer) resetBackoff() {
	e.electionTicks = 0
}

func (e *electionTimer) campaignNow() {
	e.campaignTick = e.self.tick
}

func (e *electionTimer) campaignIfDue() {
	if e.self.leader == raft.None && e.self.tick >= e.campaignTick && e.mayCampaign() {
		e.campaignTick, e.isYielding = e.drawRetryTick(), false
		_ = e.self.node.Campaign() // It never fails.
	}
}
