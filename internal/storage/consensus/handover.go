package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A leader applies only what its own log holds durably, so its storage limits the
// throughput of the shard. It hands over if its storage delay stays above
// minSlowDelay and slowFactor times that of a quorum of followers for slowTimeoutTicks.
const (
	minSlowDelay     = 15 * time.Millisecond
	slowFactor       = 8
	slowTimeoutTicks = ticksPerSecond
	// applyDelayDivisor discounts the delay of applying, which also grows with CPU load.
	applyDelayDivisor = 16
	// A write waits for a CPU this many times: to start, after its write, after its sync, and to report its end.
	schedulingDelaysPerWrite = 4
	// slowPenaltyTicks is how long the replica then ranks last as a successor, so that leadership cannot oscillate.
	slowPenaltyTicks = 60 * ticksPerSecond
	// With verySlowDelay, a leader hands over even to such a replica, but only once in slowPenaltyTicks.
	verySlowDelay = 100 * time.Millisecond
	// rebalanceTimeoutTicks is how long the preferred leader must keep up before it leads again.
	rebalanceTimeoutTicks = 3 * ticksPerSecond
)

// handoverPolicy decides when a leader hands over, and to whom.
type handoverPolicy struct {
	self          *localReplica
	sessions      *sessionTable
	isRebalancing bool

	// delaySamples has the age of the oldest unfinished operation at each recent
	// tick. storageDelay is their median.
	delaySamples [ticksPerSecond]time.Duration
	storageDelay time.Duration
	// schedulingSamples has the schedulingDelay at the same ticks.
	schedulingSamples [ticksPerSecond]time.Duration
	schedulingDelay   time.Duration
	// slowTicks and rebalanceTicks count for how long each condition has held.
	slowTicks, rebalanceTicks int
	slowUntilTick             int
	// nextOverrideTick is the earliest tick for another handover to a successor that was slow.
	nextOverrideTick int
	// retryTick delays the next handOverToDesiredNode, since a failed handover blocks proposals until it times out.
	retryTick int
	// recentCommit is the commit index of one heartbeat interval ago.
	recentCommit uint64
}

func (h *handoverPolicy) isDrained() bool {
	self := h.self
	hasOtherLeader := self.leader != raft.None && !self.isLeader()
	isStaying := func(peer *peer) bool { return h.sessions.isLiveVoter(peer) && !peer.status.IsDraining }
	return self.isDraining && (hasOtherLeader || !self.isVoter() || !slices.ContainsFunc(h.sessions.peers, isStaying))
}

// canLead requires that the peer has applied the last configuration, which it may do before a slow leader. The library
// ignores a handover to a follower with an unapplied change, and then accepts no proposal for an election timeout.
func (h *handoverPolicy) canLead(peer *peer) bool {
	last := h.self.log.getLastConfiguration()
	return h.sessions.isLive(peer) && peer.status.MayCampaign && (!peer.status.IsDamaged || h.self.isDraining) &&
		peer.status.AppliedIndex >= last.Index && findMember(last, peer.raftID).GetIsVoter() &&
		findMember(h.self.configuration, peer.raftID).GetIsVoter()
}

func (h *handoverPolicy) wasSlow() bool {
	return h.self.tick < h.slowUntilTick
}

func (h *handoverPolicy) resetTimers() {
	h.slowTicks, h.rebalanceTicks = 0, 0
}

func (p *peer) getStorageDelay() time.Duration {
	return time.Duration(p.status.StorageDelayNanoseconds)
}

func isMuchSlower(delay, otherDelay time.Duration) bool {
	return delay > max(minSlowDelay, slowFactor*otherDelay)
}

// observeDelays is called at each tick.
func (h *handoverPolicy) observeDelays(writeDelay, applyDelay time.Duration) {
	h.delaySamples[h.self.tick%len(h.delaySamples)] = max(writeDelay, applyDelay/applyDelayDivisor)
	h.schedulingSamples[h.self.tick%len(h.schedulingSamples)] = h.schedulingDelay
	if h.self.tick%heartbeatTicks != 0 {
		return
	}
	sorted := h.delaySamples
	slices.Sort(sorted[:])
	h.storageDelay = sorted[len(sorted)/2]
	if h.self.isLeader() {
		h.considerHandover()
	}
	h.recentCommit = h.self.commit
}

// listCurrentPeers returns the live members that have acknowledged recentCommit and the leader's configuration.
func (h *handoverPolicy) listCurrentPeers() (peers []*peer) {
	minIndex := max(h.recentCommit, h.self.configuration.Index)
	h.self.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if peer := h.sessions.findByRaftID(raftID); h.sessions.isLive(peer) && progress.Match >= minIndex {
			peers = append(peers, peer)
		}
	})
	return peers
}

// listSuccessors returns the followers that could take over at once: those with fast storage first, by preference.
func (h *handoverPolicy) listSuccessors() []*peer {
	successors := slices.DeleteFunc(h.listCurrentPeers(), func(peer *peer) bool { return !h.canLead(peer) })
	slices.SortStableFunc(successors, func(a, b *peer) int {
		return cmp.Compare(h.self.placement.getRank(a.nodeID), h.self.placement.getRank(b.nodeID))
	})
	var fast, slow []*peer
	for _, successor := range successors {
		isFaster := func(other *peer) bool { return isMuchSlower(successor.getStorageDelay(), other.getStorageDelay()) }
		if successor.status.WasSlow || slices.ContainsFunc(successors, isFaster) {
			slow = append(slow, successor)
		} else {
			fast = append(fast, successor)
		}
	}
	return append(fast, slow...)
}

// estimateDiskDelay omits the part of storageDelay that a busy CPU explains. The leader's load causes that part, so it
// would follow the leadership to any successor.
func (h *handoverPolicy) estimateDiskDelay() time.Duration {
	var total time.Duration
	for _, sample := range h.schedulingSamples {
		total += sample
	}
	return h.storageDelay - schedulingDelaysPerWrite*total/time.Duration(len(h.schedulingSamples))
}

// isSlow reports whether the shard would be much faster under the first of successors.
func (h *handoverPolicy) isSlow(successors []*peer) bool {
	diskDelay, fasterCount := h.estimateDiskDelay(), 0
	for _, peer := range successors {
		if isMuchSlower(diskDelay, peer.getStorageDelay()) {
			fasterCount++
		}
	}
	overridesPenalty := h.storageDelay >= verySlowDelay && h.self.tick >= h.nextOverrideTick
	return len(successors) > 0 && (!successors[0].status.WasSlow || overridesPenalty) &&
		fasterCount >= min(len(successors), getQuorum(len(h.self.configuration.Members)))
}

// findLinkedSuccessor returns nil unless this leader blocks a move that one of successors would not.
func (h *handoverPolicy) findLinkedSuccessor(successors []*peer) *peer {
	placement := h.self.placement
	for _, successor := range successors {
		if placement.isUnlinked(h.self.nodeID) && !placement.isUnlinked(successor.nodeID) &&
			placement.includes(successor.nodeID) && !successor.status.WasSlow {
			return successor
		}
	}
	return nil
}

func (h *handoverPolicy) considerHandover() {
	successors := h.listSuccessors()
	linked := h.findLinkedSuccessor(successors)
	shouldRebalance := h.isRebalancing && len(successors) > 0 && h.self.placement.isKnown() &&
		successors[0].nodeID == h.self.placement.Nodes[0] && !h.self.placement.isUnlinked(successors[0].nodeID) &&
		!successors[0].status.WasSlow && !isMuchSlower(successors[0].getStorageDelay(), h.storageDelay)
	h.slowTicks = advanceTimer(h.slowTicks, h.isSlow(successors))
	h.rebalanceTicks = advanceTimer(h.rebalanceTicks, shouldRebalance || linked != nil)

	switch {
	case len(successors) == 0 || h.isTransferring():
	case h.self.isDraining:
		h.transferLeadership(successors[0], "the server is stopping")
	case h.self.isDamaged:
		h.transferLeadership(successors[0], "the replica is corrupt")
	case h.slowTicks >= slowTimeoutTicks:
		h.slowUntilTick = h.self.tick + slowPenaltyTicks
		if successors[0].status.WasSlow {
			h.nextOverrideTick = h.slowUntilTick
		}
		h.transferLeadership(successors[0], "storage is slow")
	case h.rebalanceTicks >= rebalanceTimeoutTicks && linked != nil:
		h.transferLeadership(linked, "there is no link to the target of a move")
	case h.rebalanceTicks >= rebalanceTimeoutTicks:
		h.transferLeadership(successors[0], "the preferred leader is back")
	}
}

// handOverToDesiredNode precedes the removal of the leader, which its successor then proposes.
func (h *handoverPolicy) handOverToDesiredNode() {
	for _, successor := range h.listSuccessors() {
		if h.self.tick >= h.retryTick && h.self.placement.includes(successor.nodeID) {
			h.retryTick = h.self.tick + rebalanceTimeoutTicks
			h.transferLeadership(successor, "the replica is moving to another server")
			return
		}
	}
}

// advanceTimer returns for how many ticks a condition has held without interruption.
func advanceTimer(ticks int, holds bool) int {
	if !holds {
		return 0
	}
	return ticks + heartbeatTicks
}

func (h *handoverPolicy) isTransferring() bool {
	return h.self.node.BasicStatus().LeadTransferee != raft.None
}

func (h *handoverPolicy) transferLeadership(successor *peer, reason string) {
	h.self.logger.Info("handing over leadership",
		"successor", successor.nodeID, "reason", reason, "storage_delay", h.storageDelay)
	h.resetTimers()
	h.self.node.TransferLeader(successor.raftID)
}
