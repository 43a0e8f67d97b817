// Package consensus is the protocol of one replica of one shard: etcd Raft, and
// the guard that keeps it safe when a disk is lost or rolled back.
//
// A Core has no goroutine, clock, file or socket. Its driver passes in events, calls
// TakeOutput, performs the I/O that the output lists and reports its completion.
// Equal configurations and events give equal outputs.
package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

// ReplicaCount is the number of replicas of every shard.
const ReplicaCount = 3

// TickInterval is the period at which the driver calls Tick. Timeouts count
// ticks, so a process that was paused or starved does not blame its peers.
const TickInterval = 25 * time.Millisecond

const (
	ticksPerSecond = int(time.Second / TickInterval)
	heartbeatTicks = ticksPerSecond / 10
	// silenceTicks without a message mean that a peer is unreachable.
	silenceTicks = ticksPerSecond
)

const (
	roleRecovering = pb.ReplicaRole_REPLICA_ROLE_RECOVERING
	roleLearner    = pb.ReplicaRole_REPLICA_ROLE_LEARNER
	roleVoter      = pb.ReplicaRole_REPLICA_ROLE_VOTER
)

var (
	// ErrNotLeader ends a proposal, which a later leader may still commit.
	ErrNotLeader = errors.New("this replica is not the leader of the shard")
	// ErrUnavailable ends a read barrier.
	ErrUnavailable = errors.New("this replica is not caught up with a quorum of the shard")
)

// Limits bounds the memory and disk space of a replica, in bytes.
type Limits struct {
	// MessageBytes bounds the entries of a message that has more than one.
	MessageBytes uint64
	// InflightBytes bounds the entries that a follower has not acknowledged,
	// and also those that the leader has accepted and not applied.
	InflightBytes uint64
	// BacklogBytes of committed, unapplied entries make a follower refuse more.
	BacklogBytes uint64
	// CacheBytes bounds the recent entries that are kept in memory.
	CacheBytes uint64
	// UnflushedBytes of applied entries cause a flush, which bounds replay at restart.
	UnflushedBytes uint64
	// RetainedBytes bounds the log that is kept for a peer that is behind.
	RetainedBytes uint64
	// SegmentBytes is the size at which a file of the log is full.
	SegmentBytes uint64
}

// Config describes a replica at the start of its process.
type Config struct {
	NodeID uint64
	// Replicas lists the shard's nodes, the preferred leader first.
	Replicas [ReplicaCount]uint64
	// Rebalance returns leadership to the preferred leader when that is healthy.
	Rebalance bool
	// BootID is random, not 0, and new at each start. It also seeds the timeouts.
	BootID uint64
	Limits Limits
	Logger *slog.Logger

	Log raftlog.Contents
	// AppliedIndex is the state machine's, and is durable.
	AppliedIndex uint64
}

// Output lists the I/O that the driver must start.
type Output struct {
	// Messages may be lost, duplicated and reordered.
	Messages []*pb.ReplicaMessage
	// Writes are made durable in order, and reported to HandleWritten.
	Writes []raftlog.Write
	// LogReads are performed in any order, and reported to HandleLogRead.
	LogReads []LogRead
	// Tasks are run in order, and reported to HandleTasksDone.
	Tasks []Task
	// Flush requests a flush of the state machine, reported to HandleFlushed.
	Flush bool
	// Fetch, unless nil, requests a checkpoint, reported to HandleFetched.
	Fetch *Fetch
	// Err, unless nil, stops the replica. The other fields are then empty.
	Err error
}

// TaskKind selects the operation of a Task.
type TaskKind int

const (
	// ApplyEntries applies Task.Entries, after Task.LoadEntries.
	ApplyEntries TaskKind = iota
	// InstallCheckpoint replaces the state machine with the fetched one.
	InstallCheckpoint
	// DiscardCheckpoint deletes the fetched state machine.
	DiscardCheckpoint
)

// Task is an operation on the state machine.
type Task struct {
	Kind    TaskKind
	Entries []*raftpb.Entry
}

// Status is the externally visible state of a replica.
type Status struct {
	Term uint64
	// Leader is 0 while unknown.
	Leader uint64
	// IsLeading holds once this replica is the leader and has applied an entry of Term.
	IsLeading bool
	// IsServing holds once this replica votes and has caught up. It outlasts the quorum.
	IsServing bool
	// IsReady holds while this replica votes and has caught up with the current leader.
	IsReady bool
	// IsBootstrapped holds once an entry is known to be committed.
	IsBootstrapped bool
	// IsDrained holds after Drain, once stopping this replica interrupts no handover.
	IsDrained bool
	// IsVoter is parallel to Config.Replicas.
	IsVoter [ReplicaCount]bool
}

// Core is one replica. It is not safe for concurrent use.
type Core struct {
	config Config
	logger *slog.Logger
	random *rand.Rand
	output Output

	tick int
	now  time.Duration

	role pb.ReplicaRole
	// node is nil while the replica is recovering or halting.
	node *raft.RawNode
	// These fields and log mirror node as of its latest Ready.
	term, vote, commit uint64
	leader             uint64
	raftState          raft.StateType
	log                *logView

	peers [ReplicaCount - 1]*peer

	storageState
	sessionState
	recoveryState
	electionState
	handoverState
	proposalState
	readState
	checkpointState
}

// New returns a replica in the state that config.Log describes.
func New(config Config) (*Core, error) {
	state := config.Log.State
	if config.AppliedIndex < state.TruncatedIndex || config.AppliedIndex > state.LastIndex {
		return nil, fmt.Errorf("the store is at index %d but the Raft log covers %d to %d, "+
			"so the data directory is corrupt, was copied while in use, or was restored over newer files; %s",
			config.AppliedIndex, state.TruncatedIndex, state.LastIndex, RebuildAdvice)
	}
	c := &Core{
		config: config,
		logger: config.Logger,
		random: rand.New(rand.NewPCG(config.BootID, config.NodeID)),
		term:   state.Term,
		vote:   state.Vote,
		commit: max(state.Commit, config.AppliedIndex),
		log:    newLogView(config),
	}
	c.saved, c.stateNumber = state, state.StateNumber
	c.sequence, c.durableSequence, c.baseSequence = state.Sequence, state.Sequence, state.Sequence
	c.issuedIndex, c.appliedIndex, c.flushedIndex = config.AppliedIndex, config.AppliedIndex, config.AppliedIndex
	c.lastReadID = config.BootID
	c.createPeers(state.Peers)
	if state.IsVoter {
		c.role = roleVoter
		c.startRaft()
	}
	return c, nil
}

// RebuildAdvice ends the message of an error that concerns one server's data.
const RebuildAdvice = "move the directory away and restart the server to rebuild it from its peers"

func (c *Core) startRaft() {
	c.log.initialState = &raftpb.HardState{Term: new(c.term), Vote: new(c.vote), Commit: new(c.commit)}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.config.NodeID,
		ElectionTick:              silenceTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   c.log,
		Applied:                   c.issuedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             c.config.Limits.MessageBytes,
		MaxCommittedSizePerReady:  c.config.Limits.InflightBytes,
		MaxInflightMsgs:           1024,
		MaxInflightBytes:          c.config.Limits.InflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    quietLogger,
	})
	c.node = node
	c.output.Err = errors.Join(c.output.Err, err)
	c.scheduleCampaign()
}

// stopRaft abandons the Raft node. Writes and tasks that were issued still complete.
func (c *Core) stopRaft() {
	c.drainReady()
	c.node = nil
	c.dropResponses()
	c.isServing = false
	c.observeLeader(raft.None, raft.StateFollower)
}

// Close fails every proposal and read barrier, now and from now on. Other events
// may still be passed in, but TakeOutput must not be called.
func (c *Core) Close() {
	c.node, c.role = nil, roleRecovering
	c.stopRaft()
	c.finishReads(len(c.reads), ErrUnavailable)
}

// SetTime gives the monotonic time of the events that follow. It is used only
// to measure the delay of storage.
func (c *Core) SetTime(now time.Duration) {
	c.now = now
}

// Tick advances every timeout by TickInterval.
func (c *Core) Tick() {
	c.drainReady()
	c.tick++
	c.tickSessions()
	c.tickRecovery()
	c.tickReads()
	if c.node != nil {
		c.tickStorage()
		c.tickHandover()
		c.tickElection()
	}
}

// TakeOutput acts on the events since the previous call. Calling it once for
// many events batches their proposals, reads, writes and messages.
func (c *Core) TakeOutput() Output {
	c.drainReady()
	c.advanceRecovery()
	if c.node != nil {
		c.offerCheckpoint()
		c.campaignIfDue()
		c.submitProposals()
		c.submitReads()
		c.drainReady()
	}
	c.sendStatuses()
	if c.output.Err != nil {
		return Output{Err: c.output.Err}
	}
	output := c.output
	c.output = Output{}
	return output
}

// GetStatus returns the state as of the latest TakeOutput.
func (c *Core) GetStatus() Status {
	status := Status{
		Term:           c.term,
		Leader:         c.leader,
		IsLeading:      c.isLeading(),
		IsServing:      c.isServing,
		IsReady:        c.isServing && c.isCaughtUp,
		IsBootstrapped: c.commit > 0,
		IsDrained:      c.isDrained(),
	}
	for i, id := range c.config.Replicas {
		if peer := c.findPeer(id); peer != nil {
			status.IsVoter[i] = peer.status == nil || peer.isAdmittedVoter()
		} else {
			status.IsVoter[i] = c.role == roleVoter
		}
	}
	return status
}

func (c *Core) isLeader() bool {
	return c.raftState == raft.StateLeader
}

func (c *Core) isLeading() bool {
	return c.isLeader() && c.log.getTerm(c.appliedIndex) == c.term
}

// step passes a message to Raft, whose only errors say that it ignored the message.
func (c *Core) step(message *raftpb.Message) {
	_ = c.node.Step(message)
}
