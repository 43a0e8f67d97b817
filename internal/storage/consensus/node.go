package consensus

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The Raft node receives only its own storage responses, its peers' messages and calls of its public methods.
// Whatever else must change (its id, a configuration that no single change leads to, a commit index that no leader
// sent, a leader's resignation) is done by a restart from storage, which Raft cannot tell from one of the process.

// raftLogger keeps the library's panics and skips the formatting of its notices.
type raftLogger struct{ raft.Logger }

func (raftLogger) Infof(string, ...any) {}

var quietLogger = raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

func (c *Core) startRaft() {
	self := c.self
	self.configuration = self.log.findConfiguration(c.applier.issuedIndex)
	self.log.initialState = &raftpb.HardState{Term: new(self.term), Vote: new(self.vote), Commit: new(self.commit)}
	self.log.initialConfState = makeConfState(self.configuration)
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        self.raftID,
		ElectionTick:              peerTimeoutTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   self.log,
		Applied:                   c.applier.issuedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             self.limits.MessageBytes,
		MaxCommittedSizePerReady:  self.limits.InflightBytes,
		MaxInflightMsgs:           1024,
		MaxInflightBytes:          self.limits.InflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true, // No leader proposes its own removal, but it can inherit the entry.
		Logger:                    quietLogger,
	})
	self.node = node
	self.failOnError(err)
	c.sessions.announceStatus()
}

// stopRaft abandons the Raft node. Writes and tasks that were issued still complete.
func (c *Core) stopRaft() {
	c.drainReady()
	c.self.node, c.isRestartDue = nil, false
	c.writer.dropResponses()
	c.applier.dropResponses()
	c.observeLeader(raft.None, raft.StateFollower)
}

func (c *Core) restartRaftIfDue() {
	if c.isRestartDue {
		hadLeader := c.self.leader != raft.None
		c.stopRaft()
		if hadLeader {
			c.election.postponeCampaign()
		}
	}
	// A new Raft node takes the whole log for durable.
	if c.self.node == nil && c.writer.isIdle() && c.isActive() && !c.self.isSuspended {
		c.startRaft()
	}
}

func (c *Core) tickRaft() {
	self := c.self
	switch {
	case self.leader == raft.None:
		c.election.abandonSilentCandidate()
	case !self.isLeader():
		if !c.sessions.isResponsive(self.leader) {
			self.logger.Warn("the leader is silent", "leader", self.leaderNodeID)
			c.election.forgetLeader()
		}
	case !c.sessions.hasResponsiveQuorum():
		// The library's own check takes up to two periods: one to clear the peers'
		// activity flags, and one to find them clear.
		self.logger.Warn("no quorum of followers responds; giving up leadership")
		c.stopRaft()
	default:
		if self.tick%heartbeatTicks == 0 {
			c.releaseHeldResponses()
		}
		self.node.Tick()
	}
}

// drainReady brings the mirrored Raft state up to date and issues Raft's I/O.
func (c *Core) drainReady() {
	for c.self.node != nil && c.self.node.HasReady() {
		ready := c.self.node.Ready()
		c.mirrorState(ready)
		// Storage comes first, because a vote request waits for the write of its term.
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				if index := message.GetSnapshot().GetMetadata().GetIndex(); index != 0 {
					c.writer.switchToCheckpoint(index, c.fetcher.takeHistory())
					c.self.configuration = c.self.log.findConfiguration(index)
				}
				c.writer.handleAppend(message)
			case raft.LocalApplyThread:
				c.applyChanges(message.Entries)
				lastIndex := getLast(message.Entries).GetIndex()
				c.applier.issueTask(Task{Entries: message.Entries}, lastIndex, message.Responses)
			}
		}
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgVote {
				// A candidate could otherwise win with its peers' votes alone, send entries,
				// lose its unsynced term in a crash, and lead the same term a second time.
				c.writer.deliverWhenDurable(message)
			} else if !raft.IsLocalMsgTarget(message.GetTo()) {
				c.sender.sendRaftMessage(message)
			}
		}
		c.reads.confirmReads(ready.ReadStates)
	}
}

func (c *Core) mirrorState(ready raft.Ready) {
	self := c.self
	previousTerm, previousVote := self.term, self.vote
	if !raft.IsEmptyHardState(ready.HardState) {
		self.term, self.vote, self.commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
	}
	if ready.SoftState != nil {
		c.observeLeader(ready.Lead, ready.RaftState)
	} else if self.term != previousTerm {
		c.observeLeader(self.leader, self.raftState)
	}
	if self.vote != raft.None && (self.term != previousTerm || self.vote != previousVote) {
		c.election.observeOwnVote()
	}
}

// applyChanges applies the configuration changes among committed entries. They do not wait for the state machine.
func (c *Core) applyChanges(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChange || c.isRestartDue {
			continue
		}
		previous, next := c.self.configuration, c.self.log.findConfiguration(entry.GetIndex())
		c.isRestartDue = previous == nil || next.EpochId != 0 || countChangedMembers(previous, next) != 1
		if !c.isRestartDue {
			c.self.node.ApplyConfChange(describeChange(previous, next))
			c.self.configuration = next
		}
		c.isReviewDue = true
		c.sessions.announceStatus()
	}
}

// observeLeader is called when the term, the leader or the Raft state has changed.
func (c *Core) observeLeader(leader uint64, state raft.StateType) {
	self, leaderNodeID := c.self, c.sessions.getNodeID(leader)
	if self.isLeader() {
		c.sessions.announceStatus()
	}
	if leader != raft.None {
		self.unlogged = position{}
		c.election.resetBackoff()
		self.logger.Info("leader is known", "leader", leaderNodeID, "term", self.term)
	} else if self.leader != raft.None {
		c.election.scheduleCampaign()
		c.recovery.observeLossOfLeader()
	}
	self.leader, self.leaderNodeID, self.raftState = leader, leaderNodeID, state
	c.sessions.recordRelays()
	c.handover.resetTimers()
	c.proposals.failAll()
	c.reads.observeLeader()
}
