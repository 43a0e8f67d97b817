package consensus

import (
	"fmt"

	"outstep/internal/storage/raftlog"
)

// A replica whose disk is empty, copied or rolled back may have forgotten votes
// and acknowledgments. Each of those was given to one of its two peers, so it
// recovers by asking both:
//
//	suspect  takes no part in Raft until both peers have admitted its boot;
//	learner  has spent its vote in their highest term, and receives the log;
//	voter    holds a log at least as up to date as the ones they reported.
//
// If two or three replicas recover at once, the greatest of the three logs is
// the best that survives. They elect its holder in a new epoch. The founding of
// a shard is the case in which all three logs are empty.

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
	// reminderTicks separates the log messages of a suspect that cannot proceed.
	reminderTicks = 5 * ticksPerSecond
)

type recoveryState struct {
	mayFound bool
}

// SetMayFound tells whether every server of the cluster has reported, and none
// knows that the shard has existed. Otherwise three empty replicas wait.
func (c *Core) SetMayFound(mayFound bool) {
	c.mayFound = mayFound
}

func (c *Core) becomeSuspect() {
	c.stopRaft()
	c.role = roleSuspect
	c.issueWrite(raftlog.Write{})
	c.announceStatus()
}

// getFloor returns a position that every log with all committed entries can
// reach, and at which a log holds all that earlier boots helped to commit.
func (c *Core) getFloor() (floor position, isKnown bool) {
	for _, peer := range c.peers {
		if !peer.isConnected() {
			return position{}, false
		}
		if floor.isBefore(peer.floor) {
			floor = peer.floor
		}
	}
	return floor, true
}

func (c *Core) reachesFloor(last position) bool {
	floor, isKnown := c.getFloor()
	return isKnown && !last.isBefore(floor)
}

func (c *Core) areBothPeersVoters() bool {
	return c.peers[0].isAdmittedVoter() && c.peers[1].isAdmittedVoter()
}

func (c *Core) advanceRecovery() {
	if c.haltError != nil {
		return
	}
	// A new Raft node takes the whole log for durable, so writes must have drained.
	if c.role == roleSuspect && len(c.writes) == 0 {
		c.tryBecomeLearner()
	}
	if c.role == roleLearner && c.reachesFloor(c.log.getPosition()) {
		c.role = roleVoter
		c.issueWrite(raftlog.Write{})
		c.announceStatus()
		if c.log.lastIndex > 0 {
			c.logger.Info("caught up; voting again", "index", c.log.lastIndex)
		}
	}
}

func (c *Core) tryBecomeLearner() {
	floor, isKnown := c.getFloor()
	if !isKnown {
		return
	}
	first, second := c.peers[0].status, c.peers[1].status
	term := max(c.term, first.Term, second.Term)
	if term == 0 && !c.mayFound {
		return
	}
	if first.FoundingTerm != 0 && second.FoundingTerm != 0 && first.FoundingTerm != second.FoundingTerm {
		c.halt(fmt.Errorf("nodes %d and %d hold the data of different clusters; check their --data-dir and --peers", c.peers[0].id, c.peers[1].id))
		return
	}
	if !c.areBothPeersVoters() {
		term = startEpoch(term, c.config.BootID^c.peers[0].boot^c.peers[1].boot)
		if c.commit > 0 || first.CommitIndex > 0 || second.CommitIndex > 0 {
			c.logger.Warn("two or more replicas were empty, copied or restored; adopting the greatest of the three logs",
				"own_index", c.log.lastIndex, "peer_index", floor.index)
		}
	} else if floor.index > 0 {
		c.logger.Info("rejoining as a learner", "own_index", c.log.lastIndex, "peer_index", floor.index)
	}
	c.role, c.term, c.vote = roleLearner, term, c.config.NodeID
	c.sequence = max(c.sequence, first.RememberedSequence, second.RememberedSequence) + sequenceGap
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
		return c.tick >= startupTicks || c.reachesFloor(last)
	}
	// Two voters elect a leader by themselves. Fewer need the learners.
	return !c.areBothPeersVoters() && c.reachesFloor(last)
}

func (c *Core) tickRecovery() {
	if c.role != roleSuspect || c.tick%reminderTicks != 0 {
		return
	}
	for _, peer := range c.peers {
		if !peer.isConnected() {
			c.logger.Warn("the data directory is new, copied or restored; waiting for both peers before joining", "missing_peer", peer.id)
			return
		}
	}
	c.logger.Warn("all three replicas are empty; a shard is created only when every server is reachable and none knows it to have existed")
}
