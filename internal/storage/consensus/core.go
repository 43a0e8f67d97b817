// Package consensus is the protocol of one replica of one shard: etcd Raft, the changes of its membership, and the
// guards that keep it safe when a disk is lost or rolled back.
//
// Raft assumes that a member never forgets a vote or an acknowledgment. So a member is a disk, not a server: a disk
// that is empty, copied or rolled back takes a new random Raft id, and to Raft the old one has crashed forever. The
// leader then replaces it like any member that is no longer desired (reconfigure.go). Only the loss of a majority
// needs a step outside Raft (recovery.go), and that of its logs needs an operator (majority.go).
//
// A Core has no goroutine, clock, file or socket. Its driver passes in events, calls
// TakeOutput, performs the I/O that the output lists and reports its completion.
// Equal configurations and events give equal outputs.
package consensus

import (
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// TickInterval is the period at which the driver calls Tick. Timeouts count
// ticks, so a process that was paused or starved does not take its peers for failed.
const TickInterval = 25 * time.Millisecond

const (
	ticksPerSecond = int(time.Second / TickInterval)
	heartbeatTicks = ticksPerSecond / 10
	// peerTimeoutTicks without a message mean that a peer is unreachable.
	peerTimeoutTicks = ticksPerSecond
	// haltTicks is how long a replica keeps sending its status before it stops.
	haltTicks = ticksPerSecond
)

// Core is one replica. It owns the Raft node and passes events to its parts, each of which uses only parts that are
// listed before it. It is not safe for concurrent use.
type Core struct {
	self         *localReplica
	sessions     *sessionTable
	sender       *sender
	writer       *logWriter
	applier      *applier
	proposals    *proposalQueue
	reads        *readQueue
	fetcher      *checkpointFetcher
	memberView   *memberView
	handover     *handoverPolicy
	election     *electionTimer
	reconfigurer *reconfigurer
	recovery     *quorumRecovery

	// isReviewDue is set by the events that can affect the membership, so that appends skip reviewMembership.
	isReviewDue bool
	// isRestartDue holds if an issued entry has a configuration that no single change leads to.
	isRestartDue bool
	isRemoved    bool
	isSuperseded bool
	relayTimer   relayTimer
	// haltError, unless nil, stops the replica at haltTick.
	haltError error
	haltTick  int
}

// New returns a replica in the state that config.Log describes.
func New(config Config) (*Core, error) {
	contents := migrateLog(config.Log, config.NodeID)
	state := contents.State
	if config.AppliedIndex < state.TruncatedIndex || config.AppliedIndex > state.LastIndex {
		return nil, fmt.Errorf("the applied index %d is outside the Raft log, which covers %d to %d",
			config.AppliedIndex, state.TruncatedIndex, state.LastIndex)
	}
	self := &localReplica{
		nodeID: config.NodeID, bootID: config.BootID, limits: config.Limits, logger: config.Logger,
		random: rand.New(rand.NewPCG(config.BootID, config.NodeID)),
		raftID: state.RaftId, term: state.Term, vote: state.Vote, commit: max(state.Commit, config.AppliedIndex),
		log: newLogView(contents), durableSequence: state.Sequence, retiredIDs: state.RetiredIds,
		unlogged: position{term: config.Unlogged.Term, index: config.Unlogged.Index},
	}
	// An id that the log does not list may have been added and removed since, if the disk was rolled back.
	hasInheritedID := self.isMember()
	if !hasInheritedID {
		if self.raftID != 0 {
			self.addRetiredID(state.Sequence)
		}
		self.raftID = self.drawRaftID()
	}
	c := &Core{self: self, sessions: newSessionTable(self, state), isReviewDue: true}
	c.sender = &sender{self: self, sessions: c.sessions}
	c.writer = &logWriter{
		self: self, sender: c.sender, watermarks: c.sessions.watermarks,
		saved: state, savedHistory: config.Log.History, sequence: state.Sequence, stateNumber: state.StateNumber,
	}
	c.applier = newApplier(self, config.AppliedIndex)
	c.proposals = &proposalQueue{self: self, applier: c.applier}
	c.reads = &readQueue{self: self, applier: c.applier, lastID: config.BootID}
	c.fetcher = &checkpointFetcher{self: self, sessions: c.sessions, writer: c.writer, applier: c.applier}
	c.memberView = &memberView{self: self, sessions: c.sessions}
	c.handover = &handoverPolicy{self: self, sessions: c.sessions, isRebalancing: config.Rebalance}
	c.election = newElectionTimer(self, c.sessions, c.writer, c.handover, hasInheritedID)
	c.reconfigurer = &reconfigurer{
		self: self, sessions: c.sessions, memberView: c.memberView, handover: c.handover, isHeld: config.IsChangeHeld,
		isVerified: config.IsVerified,
	}
	c.recovery = &quorumRecovery{self: self, sessions: c.sessions, memberView: c.memberView, fetcher: c.fetcher}
	c.memberView.refresh()
	c.startRaft()
	return c, nil
}

// Close fails every proposal and read barrier, now and from now on. Other events
// may still be passed in, but TakeOutput must not be called.
func (c *Core) Close() {
	c.self.node = nil
	c.leaveGroup()
}

// SetTime gives the monotonic time of the events that follow. It is used only
// to measure the delay of storage.
func (c *Core) SetTime(now time.Duration) {
	c.self.now = now
}

// SetSchedulingDelay gives the time for which a goroutine now waits for a CPU. It takes effect at the next Tick.
func (c *Core) SetSchedulingDelay(delay time.Duration) {
	c.handover.schedulingDelay = delay
}

// SetPlacement gives the nodes toward which the shard moves.
func (c *Core) SetPlacement(placement Placement) {
	isFirst := !c.self.placement.isKnown() && placement.isKnown()
	c.recovery.observePlacement(placement)
	c.self.placement, c.isReviewDue = placement, true
	if isFirst {
		c.election.scheduleCampaign()
	}
}

// SetLimits replaces Config.Limits. Raft keeps its own bounds on messages until it restarts.
func (c *Core) SetLimits(limits Limits) {
	c.self.limits = limits
}

// Propose queues a proposal. The caller bounds the size of its unfinished proposals.
func (c *Core) Propose(proposal Proposal) {
	c.proposals.add(proposal)
}

// RequestRead calls done with nil once every entry that was committed before
// this call has been applied here, or with ErrUnavailable. done must not call the Core.
func (c *Core) RequestRead(done func(error)) {
	c.reads.add(done)
}

// Drain makes the replica hand over its leadership and never campaign again.
func (c *Core) Drain() {
	c.drainReady()
	c.self.isDraining = true
	c.sessions.announceStatus()
	if c.self.isLeader() {
		c.handover.considerHandover()
	}
}

// HandleWritten reports that the next writeCount writes are durable.
func (c *Core) HandleWritten(writeCount int) {
	if checkpointIndex := c.writer.completeWrites(writeCount); checkpointIndex != 0 {
		c.applier.issueTask(Task{Kind: InstallCheckpoint}, checkpointIndex, nil)
	}
}

// HandleLogRead reports the result of read. entries is empty if the log no longer holds them. The append
// is then dropped, as the network might drop it.
func (c *Core) HandleLogRead(read LogRead, entries []*raftpb.Entry) {
	c.sender.resumeAppends(read, entries)
}

// HandleTasksDone reports that the next taskCount tasks have run, and the state
// machine's durable index after them.
func (c *Core) HandleTasksDone(taskCount int, durableIndex uint64) {
	c.applier.completeTasks(taskCount, durableIndex)
	if c.isLeading() {
		c.reads.startServing()
	}
	c.proposals.completeApplied()
	c.reads.completeApplied()
}

// HandleFlushed reports the end of the requested flush.
func (c *Core) HandleFlushed(durableIndex uint64) {
	c.applier.completeFlush(durableIndex)
}

// Tick advances every timeout by TickInterval.
func (c *Core) Tick() {
	c.drainReady()
	c.self.tick++
	c.isReviewDue = true
	c.sender.sendCommitNotices()
	c.sessions.tick()
	c.reads.expireReads()
	c.cancelBlockedFetch()
	c.updateRelayTimer()
	if c.haltError != nil && c.self.tick >= c.haltTick {
		c.self.output.Err = c.haltError
	}
	if c.self.node == nil {
		return
	}
	c.applier.flushIfDue()
	c.writer.releaseEntries(c.sessions.getReplicatedIndex(), c.applier.issuedIndex, c.applier.flushedIndex)
	c.writer.saveStateIfDue()
	c.fetcher.discardIfObsolete()
	c.recovery.logWaitReason()
	c.handover.observeDelays(c.writer.getDelay(), c.applier.getDelay())
	c.tickRaft()
	c.replaceLostStateMachine()
}

// TakeOutput acts on the events since the previous call. Calling it once for
// many events batches their proposals, reads, writes and messages.
func (c *Core) TakeOutput() Output {
	c.drainReady()
	if c.isReviewDue && c.isActive() {
		c.isReviewDue = false
		c.reviewMembership()
	}
	c.restartRaftIfDue()
	if c.self.node != nil {
		if c.writer.isIdle() {
			c.election.campaignIfDue()
		}
		c.proposals.submitQueued()
		c.reads.submitQueued()
		c.drainReady()
	}
	if !c.isRemoved {
		c.sessions.sendStatuses(c.describeReplica)
	}
	output := c.self.output
	if output.Err != nil {
		return Output{Err: output.Err}
	}
	c.self.output = Output{}
	return output
}

// GetStatus returns the state as of the latest TakeOutput.
func (c *Core) GetStatus() Status {
	groupID := getGroupID(c.self.log.history, c.self.commit)
	status := Status{Membership: c.memberView.membership, Role: Role{
		Term:           c.self.term,
		Leader:         c.self.leaderNodeID,
		GroupID:        groupID,
		IsLeading:      c.isLeading(),
		IsServing:      c.reads.isServing,
		IsReady:        c.reads.isCaughtUp,
		IsBootstrapped: groupID != 0,
		IsDrained:      c.handover.isDrained(),
		IsShrinking:    c.reconfigurer.isShrinking(),
		IsRemoved:      c.isRemoved,
		IsSuperseded:   c.isSuperseded,
		WaitReason:     c.recovery.waitReason,
	}}
	c.recovery.describeLog(&status.Role)
	return status
}

func (c *Core) isActive() bool {
	return c.haltError == nil && !c.isRemoved
}

func (c *Core) isLeading() bool {
	return c.self.isLeader() && c.self.log.getTerm(c.applier.appliedIndex) == c.self.term
}

// reviewMembership takes the next step, if any, toward a group on the desired nodes.
func (c *Core) reviewMembership() {
	c.memberView.refresh()
	c.self.dropUnlistedIDs()
	c.updateSuspension()
	switch {
	case c.memberView.isObsolete():
		c.self.logger.Info("this replica was removed from the shard")
		c.leaveGroup()
		c.isRemoved = true
		return
	case c.memberView.isRaftIDRemoved():
		c.retireRaftID()
	case c.isLeading() && c.self.log.getLastConfiguration().GetIndex() <= c.applier.appliedIndex:
		c.reconfigurer.proposeNextChange()
		c.drainReady()
	}
	switch step, epochID := c.recovery.chooseStep(); step {
	case giveUpLog:
		c.giveUpLog()
	case installCheckpoint:
		c.installCheckpointWithoutLeader()
	case acceptProposal:
		c.retireRaftID()
		c.recovery.acceptedEpochID = epochID
	case appendEpochEntry:
		c.foundEpoch(epochID)
	}
}

// retireRaftID gives the replica a new Raft id. It keeps its log, which is safe because a new learner could have
// received the same entries. Raft restarts only once the new id is durable.
func (c *Core) retireRaftID() {
	c.leaveGroup()
	c.self.addRetiredID(c.writer.sequence)
	c.replaceRaftID()
}

// discardRaftID is retireRaftID for a log that has lost writes.
func (c *Core) discardRaftID() {
	c.leaveGroup()
	c.self.retiredIDs = nil
	c.replaceRaftID()
}

func (c *Core) replaceRaftID() {
	c.self.raftID = c.self.drawRaftID()
	c.election.endRollbackCheck()
	c.recovery.reset()
	c.writer.issueWrite(nil)
	c.sessions.announceStatus()
}

// foundEpoch appends an entry that is committed by definition, as the configuration of a new Raft group is.
func (c *Core) foundEpoch(epochID uint64) {
	c.retireRaftID()
	entry, err := c.recovery.makeEntry(epochID)
	c.self.failOnError(err)
	c.self.term, c.self.vote, c.self.commit = entry.GetTerm(), c.self.raftID, entry.GetIndex()
	c.writer.issueSequencedWrite([]*raftpb.Entry{entry})
	c.election.campaignNow()
}

func (c *Core) halt(err error) {
	if c.haltError == nil {
		c.leaveGroup()
		c.haltError, c.haltTick = err, c.self.tick+haltTicks
		c.sessions.announceStatus()
	}
}

// leaveGroup stops Raft and the serving of reads.
func (c *Core) leaveGroup() {
	c.stopRaft()
	c.self.configuration = nil
	c.reads.stopServing()
}
