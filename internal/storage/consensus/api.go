package consensus

import (
	"errors"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

// MinReplicaCount is the least number of nodes on which a shard can be placed.
const MinReplicaCount = 3

// RebuildAdvice ends the message of an error that concerns one server's data.
const RebuildAdvice = "move the directory away and restart the server to rebuild it from its peers"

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
	// Rebalance returns leadership to the preferred leader when that is healthy.
	Rebalance bool
	// BootID is random, not 0, and new at each start. It also seeds the timeouts and new Raft ids.
	BootID uint64
	Limits Limits
	Logger *slog.Logger
	// IsChangeHeld, unless nil, keeps a leader from changing a configuration of that size. It is for tests.
	IsChangeHeld func(memberCount, voterCount int) bool
	// IsVerified reports whether the driver has verified all files since Role.IsShrinking began. nil means true.
	IsVerified func() bool

	Log raftlog.Contents
	// AppliedIndex is the state machine's, and is durable.
	AppliedIndex uint64
	// Unlogged is the last entry of a state machine that is raftlog.Unlogged, and otherwise zero.
	Unlogged raftlog.Applied
}

// Placement is what the cluster expects of a shard. Its slices are immutable.
type Placement struct {
	// Nodes lists the desired replicas, the preferred leader first. It must keep a majority of the current voters,
	// unless those are abandoned. With fewer than MinReplicaCount the replica changes no configuration.
	Nodes []uint64
	// MayBootstrap lets empty replicas create the shard, which no server must know to have existed.
	MayBootstrap bool
	// AbandonedNodes never run again, so a quorum recovery does not wait for them.
	AbandonedNodes []uint64
	// RecoveryCount grows each time an operator accepts the loss of entries, to continue without a majority.
	RecoveryCount uint64
	// IsRecoverySource holds if the latest recovery has chosen this replica's log, since its process started.
	IsRecoverySource bool
	// PossibleHolders may have a replica, so a quorum recovery waits for them. With Nodes they include every voter.
	PossibleHolders []uint64
	// IsRecoveryDelayed holds until running holders of which the server has never heard have had time to reach it.
	IsRecoveryDelayed bool
	// WitnessedCommit, unless nil, is an entry that a worker knows to be committed.
	WitnessedCommit *pb.LogPosition
	// UnlinkedNodes lack a network link that a leader needs for a pending move, so they hand over to another of Nodes.
	UnlinkedNodes []uint64
}

func (p Placement) isKnown() bool {
	return len(p.Nodes) >= MinReplicaCount
}

// isContradictedBy reports whether a log that ends at last lacks WitnessedCommit.
func (p Placement) isContradictedBy(last position) bool {
	return last.isBefore(position{term: p.WitnessedCommit.GetTerm(), index: p.WitnessedCommit.GetIndex()})
}

func (p Placement) includes(nodeID uint64) bool {
	return slices.Contains(p.Nodes, nodeID)
}

func (p Placement) isUnlinked(nodeID uint64) bool {
	return slices.Contains(p.UnlinkedNodes, nodeID)
}

// getRank orders nodes by their preference as leader, from 0. Those that are not desired come last.
func (p Placement) getRank(nodeID uint64) int {
	if rank := slices.Index(p.Nodes, nodeID); rank >= 0 {
		return rank
	}
	return len(p.Nodes)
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
	// CancelFetch makes an unfinished fetch of an earlier Output fail.
	CancelFetch bool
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
	Role
	Membership
}

// Role describes what a replica can do.
type Role struct {
	Term uint64
	// Leader is a node id, or 0 while unknown.
	Leader uint64
	// GroupID is random and the same on all replicas for the life of the shard. It is 0 until IsBootstrapped.
	GroupID uint64
	// IsLeading holds once this replica is the leader and has applied an entry of Term.
	IsLeading bool
	// IsServing holds once this replica votes and has caught up. It outlasts the quorum.
	IsServing bool
	// IsReady holds while this replica votes and has caught up with the current leader.
	IsReady bool
	// IsBootstrapped holds once a quorum is known to have committed an entry.
	IsBootstrapped bool
	// IsDrained holds after Drain, once stopping this replica interrupts no handover.
	IsDrained bool
	// IsShrinking holds from a reduction of the replica count until the first voter is removed.
	IsShrinking bool
	// IsRemoved is final. The shard no longer needs this replica, so the driver can stop it and delete its data.
	IsRemoved bool
	// IsSuperseded implies IsRemoved. The driver keeps the data aside, and starts an empty replica instead.
	IsSuperseded bool
	// IsWaiting holds once the replica has been without a leader for longer than an election takes. LastTerm and
	// LastIndex then give the end of its log, unless a recovery would give that up, and are otherwise 0.
	IsWaiting           bool
	LastTerm, LastIndex uint64
	// WaitReason, unless empty, tells an operator which data keeps the shard from continuing, and what to do.
	WaitReason string
}

// Membership describes the newest committed configuration that a replica knows. Its lists are ascending, immutable
// node ids.
type Membership struct {
	ConfigurationIndex uint64
	// Unlike the other two, Members has the nodes whose disk is known to be replaced, and one whose addition is in the
	// log but not committed. A quorum recovery waits for a replica on each.
	Members, Voters, Learners []uint64
}

// Equal reports whether all fields are equal.
func (s Status) Equal(other Status) bool {
	return s.Role == other.Role && s.ConfigurationIndex == other.ConfigurationIndex &&
		slices.Equal(s.Members, other.Members) && slices.Equal(s.Voters, other.Voters) &&
		slices.Equal(s.Learners, other.Learners)
}
