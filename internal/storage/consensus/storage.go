package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

// storageState tracks the writes and tasks that the driver has not completed.
type storageState struct {
	// saved is the state in the latest write.
	saved *pb.ReplicaState
	// durableSequence <= sequence; see pb.ReplicaState.
	sequence, durableSequence uint64
	stateNumber               uint64
	writes                    []pendingWrite

	// flushedIndex <= appliedIndex <= issuedIndex <= commit.
	flushedIndex, appliedIndex, issuedIndex uint64
	isFlushing                              bool
	tasks                                   []pendingTask
}

type pendingWrite struct {
	issuedAt time.Duration
	sequence uint64
	// firstIndex is that of the write's first entry, or 0 if it has none.
	firstIndex uint64
	// checkpointIndex is not 0 if the write switches to a fetched checkpoint.
	checkpointIndex uint64
	// These are delivered once the write is durable.
	localResponses []*raftpb.Message
	messages       []*pb.ReplicaMessage
}

type pendingTask struct {
	issuedAt  time.Duration
	lastIndex uint64
	readsLog  bool
	responses []*raftpb.Message
}

// drainReady brings the mirrored Raft state up to date and issues Raft's I/O.
func (c *Core) drainReady() {
	for c.node != nil && c.node.HasReady() {
		ready := c.node.Ready()
		previousTerm, previousVote := c.term, c.vote
		if !raft.IsEmptyHardState(ready.HardState) {
			c.term, c.vote, c.commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
		}
		if ready.SoftState != nil {
			c.observeLeader(ready.Lead, ready.RaftState)
		} else if c.term != previousTerm {
			c.observeLeader(c.leader, c.raftState)
		}
		if c.vote != raft.None && (c.term != previousTerm || c.vote != previousVote) {
			c.awaitElection()
		}
		// Storage comes first, because a vote request waits for the write of its term.
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				c.appendToLog(message)
			case raft.LocalApplyThread:
				entries := message.Entries
				c.issueTask(Task{Entries: entries}, entries[len(entries)-1].GetIndex(), message.Responses)
			}
		}
		for _, message := range ready.Messages {
			if !raft.IsLocalMsgTarget(message.GetTo()) {
				c.sendRaftMessage(message)
			}
		}
		c.confirmReads(ready.ReadStates)
	}
}

func (c *Core) appendToLog(request *raftpb.Message) {
	write := raftlog.Write{Entries: request.Entries}
	history := c.log.history
	checkpointIndex := request.GetSnapshot().GetMetadata().GetIndex()
	if checkpointIndex != 0 {
		c.log.reset(checkpointIndex, c.fetched.History)
		c.stateNumber++
	}
	if len(write.Entries) > 0 {
		c.log.appendEntries(write.Entries)
		c.log.evict(c.log.findSuffix(c.config.Limits.CacheBytes))
	}
	if c.log.history != history {
		write.History = c.log.history
	}
	// A new commit index alone needs no write: the leader repeats it.
	if checkpointIndex != 0 || len(write.Entries) > 0 || c.term != c.saved.Term || c.vote != c.saved.Vote {
		c.sequence++
		c.issueWrite(write)
		c.writes[len(c.writes)-1].checkpointIndex = checkpointIndex
	}
	for _, response := range request.Responses {
		c.deliverWhenDurable(response)
	}
}

// deliverWhenDurable delivers a message once every write issued so far is durable.
func (c *Core) deliverWhenDurable(message *raftpb.Message) {
	var immediate pendingWrite
	write := &immediate
	if len(c.writes) > 0 {
		write = &c.writes[len(c.writes)-1]
	}
	if message.GetTo() == c.config.NodeID {
		write.localResponses = append(write.localResponses, message)
	} else if encoded := c.encodeRaftMessage(message); encoded != nil {
		write.messages = append(write.messages, encoded)
	}
	c.deliverResponses(immediate)
}

func (c *Core) deliverResponses(write pendingWrite) {
	for _, response := range write.localResponses {
		c.step(response)
	}
	for _, message := range write.messages {
		c.send(message)
	}
}

func (c *Core) dropResponses() {
	for i := range c.writes {
		c.writes[i].localResponses, c.writes[i].messages = nil, nil
	}
	for i := range c.tasks {
		c.tasks[i].responses = nil
	}
}

// issueWrite completes write with the current state and hands it to the driver.
func (c *Core) issueWrite(write raftlog.Write) {
	c.saved = &pb.ReplicaState{
		Term: c.term, Vote: c.vote, Commit: c.commit,
		TruncatedIndex: c.log.truncatedIndex, LastIndex: c.log.lastIndex,
		IsVoter:     c.role == roleVoter,
		Sequence:    c.sequence,
		StateNumber: c.stateNumber,
		Peers:       []*pb.PeerWatermark{c.peers[0].encodeWatermark(), c.peers[1].encodeWatermark()},
	}
	c.hasUnsavedWatermark = false
	write.State = c.saved
	c.output.Writes = append(c.output.Writes, write)
	pending := pendingWrite{issuedAt: c.now, sequence: c.sequence}
	if len(write.Entries) > 0 {
		pending.firstIndex = write.Entries[0].GetIndex()
	}
	c.writes = append(c.writes, pending)
}

// getSyncedIndex returns the last durable index of a leader, whose writes only append.
func (c *Core) getSyncedIndex() uint64 {
	for _, write := range c.writes {
		if write.firstIndex != 0 {
			return write.firstIndex - 1
		}
	}
	return c.log.lastIndex
}

// HandleWritten reports that the next writeCount writes are durable.
func (c *Core) HandleWritten(writeCount int) {
	for _, write := range c.writes[:writeCount] {
		c.durableSequence = write.sequence
		if write.checkpointIndex != 0 {
			c.issueTask(Task{Kind: InstallCheckpoint}, write.checkpointIndex, nil)
		}
		c.deliverResponses(write)
	}
	c.writes = dropFront(c.writes, writeCount)
}

func (c *Core) issueTask(task Task, lastIndex uint64, responses []*raftpb.Message) {
	c.issuedIndex = lastIndex
	c.output.Tasks = append(c.output.Tasks, task)
	c.tasks = append(c.tasks, pendingTask{
		issuedAt: c.now, lastIndex: lastIndex, readsLog: countPlaceholders(task.Entries) > 0, responses: responses,
	})
}

// HandleTasksDone reports that the next taskCount tasks have run, and the state
// machine's durable index after them.
func (c *Core) HandleTasksDone(taskCount int, durableIndex uint64) {
	for _, task := range c.tasks[:taskCount] {
		c.appliedIndex = task.lastIndex
		for _, response := range task.responses {
			c.step(response)
		}
	}
	c.tasks = dropFront(c.tasks, taskCount)
	c.observeDurableIndex(durableIndex)
	if c.isLeading() {
		c.isServing, c.isCaughtUp = true, true
	}
	c.completeProposals()
	c.completeReads()
}

// HandleFlushed reports the end of the requested flush.
func (c *Core) HandleFlushed(durableIndex uint64) {
	c.isFlushing = false
	c.observeDurableIndex(durableIndex)
}

func (c *Core) observeDurableIndex(durableIndex uint64) {
	c.flushedIndex = max(c.flushedIndex, min(durableIndex, c.appliedIndex))
}

// tickStorage releases the entries that are no longer needed. Followers retain
// as much as the leader, so a peer can still catch up after a failover.
func (c *Core) tickStorage() {
	limits := c.config.Limits
	replicatedIndex := min(c.peers[0].status.GetCommitIndex(), c.peers[1].status.GetCommitIndex())
	c.log.evict(min(replicatedIndex, c.issuedIndex))

	if !c.isFlushing && c.log.getSize(c.flushedIndex, c.appliedIndex) > limits.UnflushedBytes {
		c.isFlushing, c.output.Flush = true, true
	}
	index := min(c.flushedIndex, max(replicatedIndex, c.log.findSuffix(limits.RetainedBytes)))
	if index > c.log.truncatedIndex {
		c.log.truncate(index) // The next write records it.
	}
	if c.tick%ticksPerSecond == 0 && (c.hasUnsavedWatermark || c.commit != c.saved.Commit) {
		c.issueWrite(raftlog.Write{})
	}
}
