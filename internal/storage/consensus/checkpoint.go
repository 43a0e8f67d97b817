package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// Fetch asks the driver to copy a peer's state machine durably into the
// directory of StateNumber. The current state machine stays in use.
type Fetch struct {
	// Source is a node id. It is 0 if no peer can replace a lost state machine. The driver may replace that with a
	// repaired checkpoint of itself in any case.
	Source      uint64
	StateNumber uint64
	// IsUrgent holds for a voter, without which the shard may have no quorum.
	IsUrgent bool
}

// Checkpoint describes a fetched state machine.
type Checkpoint struct {
	AppliedIndex uint64
	// SourceTerm and History are the results of the source's DescribeLog, called
	// after the checkpoint was created.
	SourceTerm uint64
	History    *pb.LogHistory
}

// checkpointFetcher supplies the data of the leader's snapshot messages.
//
// The leader sends only a notice that its log begins after some index, and repeats it with every probe. The follower
// fetches a checkpoint at its own pace and attaches it to a later notice. The library allows for that: its leader
// accepts whichever index the follower then acknowledges.
type checkpointFetcher struct {
	self     *localReplica
	sessions *sessionTable
	writer   *logWriter
	applier  *applier

	// isFetching holds from the request until the checkpoint is installed or discarded.
	isFetching bool
	// source is kept across attempts, because only its files can be resumed.
	source  *peer
	fetched *Checkpoint
	// hasReplacementFailed holds if the latest fetch has failed to repair or replace a lost state machine.
	hasReplacementFailed bool
	// replacementCount counts the attempts at that, and failedReplacementNumber is its value at the latest failure.
	replacementCount, failedReplacementNumber int
}

// DescribeLog returns the current term and the immutable history of the log.
func (c *Core) DescribeLog() (term uint64, history *pb.LogHistory) {
	return c.self.term, c.self.log.history
}

// HandleFetched reports the end of the requested fetch; checkpoint is nil if it
// failed. A fetched checkpoint is later named by exactly one Task.
func (c *Core) HandleFetched(checkpoint *Checkpoint) {
	c.fetcher.fetched, c.fetcher.isFetching = checkpoint, checkpoint != nil
	c.fetcher.hasReplacementFailed = checkpoint == nil && c.self.isStateLost
	if c.fetcher.hasReplacementFailed {
		c.fetcher.failedReplacementNumber = c.fetcher.replacementCount
	}
}

func (c *Core) handleSnapshotNotice(leader *peer, notice *raftpb.Message) {
	c.drainReady()
	switch fetched := c.fetcher.fetched; {
	case notice.GetIndex() <= c.self.commit:
		// The acknowledgment of a checkpoint was lost. Raft answers with the commit index.
		notice.Snapshot = makeSnapshot(c.self.log.history, notice.GetIndex())
		c.self.step(notice)
	case notice.GetTerm() < c.self.term:
	case fetched == nil:
		c.reads.stopServing()
		c.fetcher.requestFetch(leader, notice.GetIndex())
	case c.self.isStateLost && c.fetcher.isWithinLog(): // See replaceLostStateMachine.
	case notice.GetTerm() < fetched.SourceTerm:
		// Only a leader from the source's term on surely holds the entries that the checkpoint covers. That term may
		// never get one, and this leader may need the replica for its quorum.
		c.fetcher.discard()
		c.fetcher.source = leader
	case !c.applier.isReadingLog(): // The checkpoint must not truncate entries that a task has yet to read.
		notice.Snapshot = makeSnapshot(fetched.History, fetched.AppliedIndex)
		c.self.step(notice)
		c.drainReady()
		if c.fetcher.fetched != nil {
			c.fetcher.discard()
		}
	}
}

func (f *checkpointFetcher) requestFetch(leader *peer, truncatedIndex uint64) {
	// Unfinished writes and tasks may still refer to the previous checkpoint.
	if f.isFetching || !f.writer.isIdle() || !f.applier.isIdle() {
		return
	}
	if !f.sessions.isLiveVoter(f.source) || f.source.status.AppliedIndex < truncatedIndex ||
		f.source.status.IsDamaged || findMember(f.source.status.Configuration, f.self.raftID) == nil {
		f.source = leader
	}
	f.isFetching = true
	f.self.output.Fetch = &Fetch{
		Source: f.source.nodeID, StateNumber: f.writer.stateNumber + 1,
		IsUrgent: findMember(leader.status.Configuration, f.self.raftID).GetIsVoter(),
	}
}

// replaceLostStateMachine fetches a checkpoint, and installs it once the log has reached it. Unlike a snapshot, that
// keeps the log, whose entries the replica has acknowledged. Raft restarts, and applies them from the checkpoint on.
func (c *Core) replaceLostStateMachine() {
	if !c.self.isStateLost || c.self.unlogged.index != 0 {
		return
	}
	c.drainReady()
	switch fetched := c.fetcher.fetched; {
	case fetched == nil:
		c.fetcher.requestReplacement()
	case fetched.AppliedIndex < max(c.self.log.truncatedIndex, 1), c.fetcher.hasMissedQuorumRecovery():
		c.fetcher.discard()
	case c.fetcher.isWithinLog() && !c.applier.isFlushing:
		c.stopRaft()
		c.fetcher.takeHistory()
		c.fetcher.source = nil // If the log cannot be read from this checkpoint on, another peer may have a later one.
		c.self.commit = max(c.self.commit, fetched.AppliedIndex)
		c.applier.flushedIndex = min(c.applier.flushedIndex, fetched.AppliedIndex)
		c.writer.switchStateMachine(fetched.AppliedIndex)
	}
}

// installCheckpointWithoutLeader continues the log from the fetched checkpoint, as a leader's snapshot would. The
// replica adopts SourceTerm, because a leader of an earlier term may lack entries that the checkpoint covers.
func (c *Core) installCheckpointWithoutLeader() {
	self, fetched := c.self, c.fetcher.fetched
	c.drainReady()
	if c.applier.isReadingLog() {
		return
	}
	self.logger.Warn("no log reaches the fetched checkpoint; installing it", "index", fetched.AppliedIndex)
	c.leaveGroup()
	if self.term < fetched.SourceTerm {
		self.term, self.vote = fetched.SourceTerm, raft.None
	}
	self.commit, c.isReviewDue = fetched.AppliedIndex, true
	c.writer.switchToCheckpoint(fetched.AppliedIndex, c.fetcher.takeHistory())
	c.sessions.announceStatus()
}

// isBeyondAllLogs reports whether a checkpoint is fetched that continues the logs of this replica and all live peers.
// It does not continue the log of a later quorum recovery, which may have replaced its entries in a lower term.
func (f *checkpointFetcher) isBeyondAllLogs() bool {
	if f.fetched == nil || f.self.unlogged.index != 0 {
		return false
	}
	index, history := f.fetched.AppliedIndex, f.fetched.History
	last, epochs := position{term: history.FindTerm(index), index: index}, history.CopyUpTo(index).Epochs
	isContinued := func(end position, commit uint64, epochCount int, epochID uint64) bool {
		return end.isBefore(last) && commit < index &&
			epochCount <= len(epochs) && getLast(epochs[:epochCount]).GetId() == epochID
	}
	ownEpochs := f.self.log.history.Epochs
	return isContinued(f.self.log.getPosition(), f.self.commit, len(ownEpochs), getLast(ownEpochs).GetId()) &&
		!slices.ContainsFunc(f.sessions.peers, func(peer *peer) bool {
			return f.sessions.isLive(peer) && !isContinued(
				peer.getPosition(), peer.status.CommitIndex, int(peer.status.EpochCount), peer.status.EpochId)
		})
}

// isWithinLog reports whether the log has reached the last entry of the fetched checkpoint, which is committed.
func (f *checkpointFetcher) isWithinLog() bool {
	index := f.fetched.AppliedIndex
	return index <= f.self.log.lastIndex && f.self.log.getTerm(index) == f.fetched.History.FindTerm(index)
}

// hasMissedQuorumRecovery reports whether a quorum recovery has replaced entries of the fetched checkpoint, which the
// log then never reaches. Raft itself refuses such a checkpoint as a snapshot, since its configuration lacks the new
// Raft id.
func (f *checkpointFetcher) hasMissedQuorumRecovery() bool {
	index := f.fetched.AppliedIndex
	return pb.CountUpTo(f.self.log.history.Epochs, index) > pb.CountUpTo(f.fetched.History.Epochs, index)
}

func (f *checkpointFetcher) requestReplacement() {
	isSwitch := func(write pendingWrite) bool { return write.checkpointIndex != 0 }
	usesCheckpoint := func(task pendingTask) bool { return task.kind != ApplyEntries }
	if f.isFetching || slices.ContainsFunc(f.writer.writes, isSwitch) ||
		slices.ContainsFunc(f.applier.tasks, usesCheckpoint) {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(f.sessions.peers), func(peer *peer) bool {
		return !f.sessions.isLive(peer) || peer.status.AppliedIndex < max(f.self.log.truncatedIndex, 1)
	})
	fetch := &Fetch{StateNumber: f.writer.stateNumber + 1, IsUrgent: f.self.isVoter()}
	// A damaged peer refuses, unless the damage is in its log.
	if !slices.Contains(sources, f.source) || f.source.status.IsDamaged {
		f.source = nil
	}
	if len(sources) > 0 {
		f.source = cmp.Or(f.source, sources[f.self.random.IntN(len(sources))])
		fetch.Source = f.source.nodeID
	}
	f.isFetching, f.self.output.Fetch = true, fetch
	f.replacementCount++
}

// takeHistory ends the fetch, once the checkpoint is accepted.
func (f *checkpointFetcher) takeHistory() *pb.LogHistory {
	history := f.fetched.History
	f.fetched, f.isFetching = nil, false
	return history
}

// discardIfObsolete covers a fetch that no notice follows, because a new leader still has the entries.
func (f *checkpointFetcher) discardIfObsolete() {
	if f.fetched != nil && f.fetched.AppliedIndex <= f.self.commit && !f.self.isStateLost {
		f.discard()
	}
}

func (f *checkpointFetcher) discard() {
	f.applier.issueTask(Task{Kind: DiscardCheckpoint}, f.applier.issuedIndex, nil)
	f.fetched, f.isFetching = nil, false
}
