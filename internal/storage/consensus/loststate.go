package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
)

// The greatest log can belong to a replica that has lost its state machine, and begin after the end of every other.
// That replica cannot lead, and no other may. The entries in between are only in the lost state machine and on absent
// disks, either of which may return. So the shard waits until an operator gives those entries up.

// isBlockedByLostState reports whether the shard has no leader, this replica has failed to replace its state machine,
// and each live peer that has one is too old both to supply a checkpoint and to get this replica's vote.
func (q *quorumRecovery) isBlockedByLostState() bool {
	self := q.self
	if !self.isStateLost || self.leader != raft.None || !q.fetcher.hasReplacementFailed || q.fetcher.fetched != nil ||
		q.hasOnlyCopy() {
		return false
	}
	hasStateMachine := func(peer *peer) bool { return q.sessions.isLive(peer) && peer.status.AppliedIndex > 0 }
	isSufficient := func(peer *peer) bool {
		return hasStateMachine(peer) && (peer.status.IsLeader || peer.status.AppliedIndex >= self.log.truncatedIndex ||
			!peer.getPosition().isBefore(self.log.getPosition()))
	}
	return slices.ContainsFunc(q.sessions.peers, hasStateMachine) &&
		!slices.ContainsFunc(q.sessions.peers, isSufficient)
}

func (q *quorumRecovery) describeLostState() string {
	reason := fmt.Sprintf("server %d has the latest log but no usable record store, and the other running replicas "+
		"lag too far to replace it; ", q.self.nodeID)
	missingNodes := q.listMissingNodes()
	if len(missingNodes) > 0 {
		reason += fmt.Sprintf("start servers %v, or only if their disks are lost, ", missingNodes)
	}
	return reason + "give up the steps that the lagging replicas lack with " + formatRecoverCommand(missingNodes)
}

// observePlacement precedes the change to next. A recovery gives up a log only if the replica was reporting its wait at
// that time. The operator of an earlier recovery has not accepted this loss.
func (q *quorumRecovery) observePlacement(next Placement) {
	if next.RecoveryCount <= q.self.placement.RecoveryCount {
		return
	}
	q.isRecoverySource = next.IsRecoverySource && q.self.log.lastIndex > 0
	q.staleLeaderTerm, q.staleLeaderEndTick = q.self.log.getPosition().term, q.self.tick+staleLeaderTicks
	if q.waitReason != "" && q.isBlockedByLostState() {
		q.isLossAccepted, q.replacementCountAtRecovery = true, q.fetcher.replacementCount
	}
}

// mustGiveUpLog excludes a peer whose log reaches this one, since that may yet supply a checkpoint. An attempt
// that began after the recovery must have failed, since the one in progress may be opening the state machine again.
func (q *quorumRecovery) mustGiveUpLog() bool {
	reachesLog := func(peer *peer) bool {
		return q.sessions.isLive(peer) && peer.status.LastIndex >= q.self.log.truncatedIndex
	}
	return q.isLossAccepted && q.isBlockedByLostState() && len(q.listMissingNodes()) == 0 &&
		q.fetcher.failedReplacementNumber > q.replacementCountAtRecovery &&
		!slices.ContainsFunc(q.sessions.peers, reachesLog)
}

// giveUpLog has the effect of a lost disk on the shard, but the driver keeps the files.
func (c *Core) giveUpLog() {
	c.self.logger.Warn("a recovery has given up the entries that the other replicas lack; rebuilding the replica",
		"last_index", c.self.log.lastIndex)
	c.leaveGroup()
	c.isRemoved, c.isSuperseded = true, true
}
