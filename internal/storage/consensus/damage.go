package consensus

// A replica with damaged files has forgotten no promise, so it keeps voting and acknowledging. It leads only if no
// intact replica can. If its state machine is lost as well, the driver skips the entries to apply, the log keeps them,
// and they are applied again to a checkpoint (checkpoint.go).

// SetDamaged reports whether the replica is known to have corrupt data.
func (c *Core) SetDamaged(isDamaged bool) {
	c.self.isDamaged = isDamaged
	c.sessions.announceStatus()
}

// HandleStateMachineLoss reports that the state machine applies nothing more. It must precede HandleTasksDone for any
// skipped task. The replica neither serves nor leads until it has fetched and installed a checkpoint.
func (c *Core) HandleStateMachineLoss() {
	c.self.isStateLost = true
	c.Resign()
	c.reads.stopServing()
}

// Resign makes a leader step down, and leaves the next election to the others.
func (c *Core) Resign() {
	c.drainReady()
	if c.self.isLeader() {
		c.stopRaft()
		c.election.postponeCampaign()
	}
}

// TruncateLog takes the next step toward a durable log that begins after index, whatever the peers still need.
// The driver repeats the call until then.
func (c *Core) TruncateLog(index uint64) {
	switch log := c.self.log; {
	case c.self.node == nil || c.applier.appliedIndex < index:
	case c.applier.flushedIndex < index:
		c.applier.requestFlush()
	default:
		log.truncate(max(index, log.truncatedIndex))
		c.writer.issueWrite(nil)
	}
}

// ListRepairSources returns the nodes of the live replicas of this history, and whether any of them is intact and
// recent enough to replace the state machine.
func (c *Core) ListRepairSources() (nodeIDs []uint64, hasIntactSource bool) {
	for _, peer := range c.sessions.peers {
		if c.sessions.isLive(peer) {
			nodeIDs = append(nodeIDs, peer.nodeID)
			isRecent := peer.status.AppliedIndex >= max(c.self.log.truncatedIndex, 1)
			hasIntactSource = hasIntactSource || peer.isVoter() && !peer.status.IsDamaged && isRecent
		}
	}
	return nodeIDs, hasIntactSource
}
