package consensus

import (
	"fmt"

	"outstep/internal/storage/raftlog"
)

// Recovery lets a replica whose disk is empty, copied or rolled back rejoin under its old id, as in
// Viewstamped Replication.
//
// Raft's safety follows from two promises that a replica keeps on its disk:
//
//  1. It votes at most once in a term, so a term has at most one leader.
//  2. It votes only for a log as up to date as every log that it has acknowledged. Any two quorums
//     share a replica, so every leader then holds every committed entry.
//
// A recovering replica R may have forgotten any of its votes and acknowledgments. It cannot get them
// back, but it keeps both promises if it knows an upper bound on them. A quorum is two of three, so an
// election or a commit that counted R also counted one of R's two peers, and R does not know which.
// Therefore it asks both. A peer that has admitted R's new boot ignores the earlier ones (session.go),
// so a forgotten promise to that peer either precedes its answer or has no effect.
//
// Promise 1: a peer that counted a vote of R in term T has a term of at least T. So R adopts the higher
// of its peers' terms, and records a vote for itself in it. Its next real vote is in a later term.
//
// Promise 2: an applied entry that R acknowledged is durable in the leader's log (Core.send), and one
// that R committed as the leader is durable in a follower's. So the more up to date of the two reported
// logs, the recovery target, contains all such entries, as does every log that reaches the target.
// R votes only for those logs. Once its own log is one of them, Raft's usual comparison suffices.
//
// Hence the three roles:
//
//	recovering  takes no part in Raft until both peers have admitted its boot;
//	learner     keeps promise 1, receives the log, and compares candidates with the target;
//	voter       has a log that reaches the target.
//
// If two or three replicas recover at once, a whole quorum may have forgotten an entry, and no bound
// exists. The same rule then elects the greatest of the three logs, the best that survives. They also
// begin a new epoch, so that no forgotten term is used again. Bootstrapping a shard is the case in
// which all three logs are empty.

// A term is epoch number, epoch tag and election count, from high bits to low.
// The random tag makes the terms of an abandoned history, or of another cluster,
// differ from this one's, so term and index identify an entry across all of them.
const (
	electionCountBits = 16
	epochTagBits      = 28
)

const (
	// sequenceGap puts a recovered replica's sequence above that of its lost disk,
	// whose last writes the peers may not have heard of.
	sequenceGap = 1 << 32
	// startupTicks is how long a restarted voter waits for an unreachable peer,
	// which might know that its disk was rolled back, before it votes.
	startupTicks = 3 * ticksPerSecond / 2
	// logIntervalTicks separates the log messages of a recovering replica that cannot proceed.
	logIntervalTicks = 5 * ticksPerSecond
)

type recoveryState struct {
	isBootstrapAllowed bool
}

// SetBootstrapAllowed tells whether every server of the cluster has reported, and none
// knows that the shard has existed. Otherwise three empty replicas wait.
func (c *Core) SetBootstrapAllowed(isAllowed bool) {
	c.isBootstrapAllowed = isAllowed
}

func (c *Core) startRecovery() {
	c.stopRaft()
	c.role = roleRecovering
	c.issueWrite(raftlog.Write{})
	c.announceStatus()
}

// getRecoveryTarget returns a position that every log with all committed entries can
// reach, and at which a log holds all that earlier boots helped to commit.
func (c *Core) getRecoveryTarget() (target position, isKnown bool) {
	for _, peer := range c.peers {
		if !peer.isConnected() {
			return position{}, false
		}
		if target.isBefore(peer.reportedPosition) {
			target = peer.reportedPosition
		}
	}
	return target, true
}

func (c *Core) reachesRecoveryTarget(last position) bool {
	target, isKnown := c.getRecoveryTarget()
	return isKnown && !last.isBefore(target)
}

func (c *Core) areBothPeersVoters() bool {
	return c.peers[0].isAdmittedVoter() && c.peers[1].isAdmittedVoter()
}

func (c *Core) advanceRecovery() {
	if c.haltError != nil {
		return
	}
	// A new Raft node takes the whole log for durable, so writes must have drained.
	if c.role == roleRecovering && len(c.writes) == 0 {
		c.tryBecomeLearner()
	}
	if c.role == roleLearner && c.reachesRecoveryTarget(c.log.getPosition()) {
		c.role = roleVoter
		c.issueWrite(raftlog.Write{})
		c.announceStatus()
		if c.log.lastIndex > 0 {
			c.logger.Info("caught up; voting again", "index", c.log.lastIndex)
		}
	}
}

func (c *Core) tryBecomeLearner() {
	target, isKnown := c.getRecoveryTarget()
	if !isKnown {
		return
	}
	first, second := c.peers[0].status, c.peers[1].status
	term := max(c.term, first.Term, second.Term)
	if term == 0 && !c.isBootstrapAllowed {
		return
	}
	if first.BootstrapTerm != 0 && second.BootstrapTerm != 0 && first.BootstrapTerm != second.BootstrapTerm {
		c.halt(fmt.Errorf("nodes %d and %d hold the data of different clusters; check their --data-dir and --peers",
			c.peers[0].id, c.peers[1].id))
		return
	}
	if !c.areBothPeersVoters() {
		term = startEpoch(term, c.config.BootID^c.peers[0].boot^c.peers[1].boot)
		if c.commit > 0 || first.CommitIndex > 0 || second.CommitIndex > 0 {
			c.logger.Warn("two or more replicas were empty, copied or restored; adopting the greatest log",
				"own_index", c.log.lastIndex, "peer_index", target.index)
		}
	} else if target.index > 0 {
		c.logger.Info("rejoining as a learner", "own_index", c.log.lastIndex, "peer_index", target.index)
	}
	c.role, c.term, c.vote = roleLearner, term, c.config.NodeID
	c.sequence = max(c.sequence, first.SequenceWatermark, second.SequenceWatermark) + sequenceGap
	c.baseSequence = c.sequence
	c.issueWrite(raftlog.Write{})
	c.announceStatus()
	c.startRaft()
}

// GetEpoch returns the number and tag of a term's epoch as one value.
func GetEpoch(term uint64) uint64 {
	return term >> electionCountBits
}

// startEpoch returns the first term of the epoch after term's. All three
// replicas derive the same tag, so the later ones join the epoch of the first.
func startEpoch(term, seed uint64) uint64 {
	const tagMask = 1<<epochTagBits - 1
	epoch, tag := GetEpoch(term), seed&tagMask
	if term != 0 && epoch&tagMask == tag {
		return term
	}
	return ((epoch|tagMask)+1+tag)<<electionCountBits | term%(1<<electionCountBits)
}

// mayVoteFor reports whether Raft may consider a candidate whose log ends at last.
func (c *Core) mayVoteFor(last position) bool {
	if c.role == roleVoter {
		return c.tick >= startupTicks || c.reachesRecoveryTarget(last)
	}
	// Two voters elect a leader by themselves. Fewer need the learners.
	return !c.areBothPeersVoters() && c.reachesRecoveryTarget(last)
}

func (c *Core) tickRecovery() {
	if c.role != roleRecovering || c.tick%logIntervalTicks != 0 {
		return
	}
	for _, peer := range c.peers {
		if !peer.isConnected() {
			c.logger.Warn("the data directory is new, copied or restored; waiting for both peers before joining",
				"missing_peer", peer.id)
			return
		}
	}
	c.logger.Warn("all three replicas are empty; " +
		"a shard is created only when every server is reachable and none knows it to have existed")
}
