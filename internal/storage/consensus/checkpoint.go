package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// Fetch asks the driver to copy a peer's state machine durably into the
// directory of StateNumber. The current state machine stays in use.
type Fetch struct {
	Source      uint64
	StateNumber uint64
}

// Checkpoint describes a fetched state machine.
type Checkpoint struct {
	AppliedIndex uint64
	// SourceTerm and History are the results of the source's DescribeLog, called
	// after the checkpoint was created.
	SourceTerm uint64
	History    *pb.TermHistory
}

type checkpointState struct {
	isFetching bool
	// source is kept across attempts, because only its files can be resumed.
	source  *peer
	fetched *Checkpoint
}

// DescribeLog returns the current term and the immutable history of the log.
func (c *Core) DescribeLog() (term uint64, history *pb.TermHistory) {
	return c.term, c.log.history
}

// requestCheckpoint handles a leader's notice that its log begins after truncatedIndex.
func (c *Core) requestCheckpoint(leader *peer, truncatedIndex uint64) {
	// Unfinished writes and tasks may still refer to the previous checkpoint.
	if c.isFetching || len(c.writes) > 0 || len(c.tasks) > 0 {
		return
	}
	if c.source == nil || !c.isLiveVoter(c.source) || c.source.status.CommitIndex < truncatedIndex {
		c.source = leader
	}
	c.isFetching, c.isServing, c.isCaughtUp = true, false, false
	c.output.Fetch = &Fetch{Source: c.source.id, StateNumber: c.stateNumber + 1}
}

// HandleFetched reports the end of the requested fetch; checkpoint is nil if it
// failed. A fetched checkpoint is later named by exactly one Task.
func (c *Core) HandleFetched(checkpoint *Checkpoint) {
	c.fetched, c.isFetching = checkpoint, checkpoint != nil
}

// offerCheckpoint presents the fetched checkpoint to Raft as a snapshot from the
// leader. Any leader from the source's term on holds the entries that it covers.
func (c *Core) offerCheckpoint() {
	if c.fetched == nil || c.leader == raft.None || c.term < c.fetched.SourceTerm {
		return
	}
	// The checkpoint would truncate the entries that such a task has yet to read.
	if slices.ContainsFunc(c.tasks, func(task pendingTask) bool { return task.readsLog }) {
		return
	}
	stateNumber, index := c.stateNumber, c.fetched.AppliedIndex
	if !c.isLeader() {
		c.step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(c.leader), To: &c.config.NodeID, Term: new(c.term),
			Snapshot: c.log.makeSnapshot(position{term: findTerm(c.fetched.History, index), index: index}),
		})
		c.drainReady()
	}
	if c.stateNumber == stateNumber {
		c.issueTask(Task{Kind: DiscardCheckpoint}, c.issuedIndex, nil)
	}
	c.fetched, c.isFetching = nil, false
}
