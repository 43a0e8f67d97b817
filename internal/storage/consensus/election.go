package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Only a leader's Raft node is ticked. The core times elections itself, because
// the library's timeouts cannot be seeded or cut short when a connection closes.
// A follower ignores candidates for as long as it knows a leader.

const (
	// staggerTicks separates the campaigns of the replicas, to avoid split votes.
	staggerTicks = 2
	// retryTicks separates pre-votes, which change no state and can be frequent.
	retryTicks = 4
	// An election that does not end gets twice the time, up to maxElectionTicks,
	// since it takes two consecutive fsyncs however slow the disks are.
	maxElectionTicks = 16 * ticksPerSecond
)

type electionState struct {
	campaignTick  int
	electionTicks int
	// leaderTick is when a leader was last known.
	leaderTick int
}

// HandleDisconnect reports that a peer's connection has closed, as it does at
// once when the peer's process dies. A false report costs at most a pre-vote.
func (c *Core) HandleDisconnect(nodeID uint64) {
	c.drainReady()
	if peer := c.findPeer(nodeID); peer != nil {
		peer.statusTick = c.tick - silenceTicks
		if nodeID == c.leader {
			c.forgetLeader()
		}
	}
}

func (c *Core) forgetLeader() {
	c.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

// observeLeader is called when the term, the leader or the Raft state has changed.
func (c *Core) observeLeader(leader uint64, state raft.StateType) {
	if c.isLeader() {
		c.announceStatus()
	}
	if leader != raft.None {
		c.electionTicks, c.leaderTick = 0, c.tick
		c.logger.Info("leader is known", "leader", leader, "term", c.term)
	} else if c.leader != raft.None {
		c.scheduleCampaign()
	}
	c.leader, c.raftState = leader, state
	c.isCaughtUp, c.slowTicks, c.rebalanceTicks = false, 0, 0
	c.failProposals()
	c.resendReads()
}

// scheduleCampaign orders the replicas by preference, without the lost leader.
func (c *Core) scheduleCampaign() {
	rank := slices.Index(c.config.Replicas[:], c.config.NodeID)
	if slices.Contains(c.config.Replicas[:rank], c.leader) {
		rank--
	}
	if c.wasSlow() || c.isLeader() {
		rank += ReplicaCount
	}
	c.campaignTick = c.tick + 1 + rank*staggerTicks
}

// awaitElection leaves time for the election in which this replica has voted.
func (c *Core) awaitElection() {
	c.electionTicks = min(max(2*c.electionTicks, silenceTicks/2, int(4*c.storageDelay/TickInterval)), maxElectionTicks)
	c.campaignTick = c.tick + c.electionTicks + c.random.IntN(c.electionTicks)
}

func (c *Core) mayCampaign() bool {
	return c.role == roleVoter && !c.isDraining && c.mayVoteFor(c.log.getPosition())
}

func (c *Core) campaignIfDue() {
	if c.leader == raft.None && c.tick >= c.campaignTick && len(c.writes) == 0 && c.mayCampaign() {
		c.campaignTick = c.tick + retryTicks + c.random.IntN(retryTicks)
		_ = c.node.Campaign() // It never fails.
	}
}

func (c *Core) tickElection() {
	if c.leader == raft.None {
		return
	}
	c.leaderTick = c.tick
	switch {
	case !c.isLeader():
		if c.tick-c.findPeer(c.leader).raftTick > silenceTicks {
			c.logger.Warn("the leader is silent", "leader", c.leader)
			c.forgetLeader()
		}
	case c.tick-max(c.peers[0].raftTick, c.peers[1].raftTick) > silenceTicks:
		// The library's own check takes up to two periods: one to clear the peers'
		// activity flags, and one to find them clear.
		c.logger.Warn("both followers are silent; giving up leadership")
		for range 2 {
			c.step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
		}
	default:
		if c.tick%heartbeatTicks == 0 {
			c.releaseHeldResponses()
		}
		c.node.Tick()
	}
}
