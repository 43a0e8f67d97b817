package coordinator

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// Output lists what the driver must do. Each session receives its part in the order of the fields.
type Output struct {
	Tasks []Task
	// MaxSaveDelay and ReportInterval accompany Tasks.
	MaxSaveDelay           time.Duration
	ReportInterval         time.Duration
	Confirms, Cancels      []SessionCall
	Extensions             []SessionCall
	EndedRuns, RevokedRuns []RunNotice
	// Barrier goes to BarrierSessions, which include those of RevokedRuns.
	Barrier         uint64
	BarrierSessions []SessionID
	EndedSessions   []EndedSession

	// Commands are applied to shard 0 in order, within the coordinator's term. If one
	// fails its outcome is unknown, and the driver discards the Core.
	Commands   []*pb.Command
	Operations []Operation
	// CanceledOperations may include some of Operations. Their further events are ignored.
	CanceledOperations []OperationID
	Replies            []Reply

	// Rollbacks, unless nil, is for the log. It names the runs that are loaded again because a shard has lost steps.
	Rollbacks error
}

// Task is a call or a recheck, with its input, which the driver
// must pass to CompleteTasks. The driver owns Neighbors, and the other data is immutable.
type Task struct {
	dispatch.Start
	Session SessionID
	// Description is the part of the catalog entry that workers need.
	Description *pb.Run
	Generation  uint64
	// IDs is indexed by agent. A run with births has inputcodec.Input.IDs instead.
	IDs, InputIDs []string
	State         world.State
	Private       world.Value
	Neighbors     []world.Neighbor
	// Remote may be nil.
	Remote *world.RemoteInput
	// These are the fields of pb.Task.
	InputCursor   *pb.InputCursor
	MinInputCount int32
	// list, unless nil, and publics yield Neighbors in CompleteTasks.
	list    scoreboard.NeighborList
	publics publicTable
}

// SessionCall names a call and the session of its worker.
type SessionCall struct {
	Session SessionID
	Call    dispatch.CallID
}

// RunNotice names a run, and the sessions that must hear of it, in any order.
type RunNotice struct {
	Run      world.RunUID
	Sessions []SessionID
}

// EndedSession is a session whose worker is drained, or else has opened a newer one or has not echoed a barrier.
type EndedSession struct {
	Session   SessionID
	IsDrained bool
}

// OperationID identifies one attempt at an Operation.
type OperationID uint64

// OperationKind selects what an Operation does.
type OperationKind int

const (
	// ReadIDs reads the run's agent ids.
	ReadIDs OperationKind = iota
	// ReadLineage reads the shard's progress, with its lineage. It is linearizable.
	ReadLineage
	// Follow streams the shard's steps from FirstStep on. Its beginning is linearizable.
	Follow
	// Propose applies Command through the shard's leader.
	Propose
	// Load returns a Mirror that has caught up with Operation.Mirror.Generation, and is finished.
	Load
	// LookUp answers Batch.
	LookUp
	// UpdateRegion passes Update to Node, once and within RegionTimeout, and validates the report's neighbor lists.
	UpdateRegion
	// ReadInput answers Input with a saved call of Entry, or nil.
	ReadInput
	// ReadInputs passes InputsRequest to shard 0.
	ReadInputs
)

// Operation is one attempt at a request to a shard or a region.
type Operation struct {
	ID            OperationID
	Kind          OperationKind
	Shard         int
	Run           world.RunUID
	FirstStep     world.Step
	KnownClocks   []byte // of pb.FollowRequest
	Command       *pb.Command
	Mirror        MirrorConfig
	IDs           []string
	Batch         *LookupBatch
	Entry         *pb.Run
	Input         dispatch.InputRead
	InputsRequest *pb.ReadInputsRequest
	Node          uint64
	Update        *pb.RegionUpdate
	PauseStep     world.Step // of pb.Run
	// FailureCount is the number of consecutive failed attempts, for which the driver backs off first.
	FailureCount int
}

// Reply answers a request.
type Reply struct {
	Request   RequestID
	Run       *pb.Run
	Rewind    *pb.RewindResponse
	InputStep world.Step
	// Err is a *catalog.Refusal, or the error of UpdateRequested.Edit.
	Err error
}
