package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A leader applies only what its own log holds durably, so its storage sets the
// pace of the shard. It hands over if its storage delay stays above
// minSlowDelay and slowFactor times that of each follower for slowTimeoutTicks.
const (
	minSlowDelay     = 15 * time.Millisecond
	slowFactor       = 8
	slowTimeoutTicks = ticksPerSecond
	// applyDelayDivisor discounts the delay of applying, which also grows with CPU load.
	applyDelayDivisor = 16
	// slowPenaltyTicks is how long leadership then stays away, so that it cannot oscillate.
	slowPenaltyTicks = 60 * ticksPerSecond
	// rebalanceTimeoutTicks is how long the preferred leader must keep up before it leads again.
	rebalanceTimeoutTicks = 3 * ticksPerSecond
)

type handoverState struct {
	isDraining bool
	// delaySamples has the age of the oldest unfinished operation at each recent
	// tick. storageDelay is their median.
	delaySamples [ticksPerSecond]time.Duration
	storageDelay time.Duration
	// slowTicks and rebalanceTicks count for how long each condition has held.
	slowTicks, rebalanceTicks int
	slowUntilTick             int
	// recentCommit is the commit index of one heartbeat interval ago.
	recentCommit uint64
}

// Drain makes the replica give up leadership and never seek it again.
func (c *Core) Drain() {
	c.drainReady()
	c.isDraining = true
	c.announceStatus()
	if c.isLeader() {
		c.considerHandover()
	}
}

func (c *Core) isDrained() bool {
	hasOtherLeader := c.leader != raft.None && !c.isLeader()
	return c.isDraining && (hasOtherLeader || c.role != roleVoter || !slices.ContainsFunc(c.peers[:], c.canLead))
}

func (c *Core) canLead(peer *peer) bool {
	return c.isLiveVoter(peer) && !peer.status.IsDraining
}

func (c *Core) wasSlow() bool {
	return c.tick < c.slowUntilTick
}

func (p *peer) getStorageDelay() time.Duration {
	return time.Duration(p.status.StorageDelayNanoseconds)
}

func isMuchSlower(delay, otherDelay time.Duration) bool {
	return delay > max(minSlowDelay, slowFactor*otherDelay)
}

func (c *Core) tickHandover() {
	var delay time.Duration
	if len(c.writes) > 0 {
		delay = c.now - c.writes[0].issuedAt
	}
	if len(c.tasks) > 0 {
		delay = max(delay, (c.now-c.tasks[0].issuedAt)/applyDelayDivisor)
	}
	c.delaySamples[c.tick%len(c.delaySamples)] = delay
	if c.tick%heartbeatTicks != 0 {
		return
	}
	sorted := c.delaySamples
	slices.Sort(sorted[:])
	c.storageDelay = sorted[len(sorted)/2]
	if c.isLeader() {
		c.considerHandover()
	}
	c.recentCommit = c.commit
}

// listSuccessors returns the followers that could take over at once, best first.
func (c *Core) listSuccessors() []*peer {
	var successors []*peer
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if peer := c.findPeer(id); peer != nil && c.canLead(peer) && progress.Match >= c.recentCommit {
			successors = append(successors, peer)
		}
	})
	if len(successors) == 2 && (successors[0].status.WasSlow ||
		isMuchSlower(successors[0].getStorageDelay(), successors[1].getStorageDelay())) {
		slices.Reverse(successors)
	}
	return successors
}

func (c *Core) considerHandover() {
	successors := c.listSuccessors()
	isSlow := len(successors) > 0 && !successors[0].status.WasSlow
	for _, peer := range successors {
		isSlow = isSlow && isMuchSlower(c.storageDelay, peer.getStorageDelay())
	}
	preferred := c.findPeer(c.config.Replicas[0])
	isMisplaced := c.config.Rebalance && slices.Contains(successors, preferred) &&
		!preferred.status.WasSlow && !isMuchSlower(preferred.getStorageDelay(), c.storageDelay)
	c.slowTicks, c.rebalanceTicks = extendStreak(c.slowTicks, isSlow), extendStreak(c.rebalanceTicks, isMisplaced)

	switch {
	case len(successors) == 0 || c.isTransferring():
	case c.isDraining:
		c.transferLeadership(successors[0], "the server is stopping")
	case c.slowTicks >= slowTimeoutTicks:
		c.slowUntilTick = c.tick + slowPenaltyTicks
		c.transferLeadership(successors[0], "storage is slow")
	case c.rebalanceTicks >= rebalanceTimeoutTicks:
		c.transferLeadership(preferred, "the preferred leader is back")
	}
}

func extendStreak(ticks int, holds bool) int {
	if !holds {
		return 0
	}
	return ticks + heartbeatTicks
}

func (c *Core) isTransferring() bool {
	return c.node.BasicStatus().LeadTransferee != raft.None
}

func (c *Core) transferLeadership(successor *peer, reason string) {
	c.logger.Info("handing over leadership",
		"successor", successor.id, "reason", reason, "storage_delay", c.storageDelay)
	c.slowTicks, c.rebalanceTicks = 0, 0
	c.node.TransferLeader(successor.id)
}
