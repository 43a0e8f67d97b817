// Package calltable makes a worker's decisions: when a task may load its input and
// start its call, what is reported and announced, and which records are saved. It has
// no goroutine, clock or I/O. A driver calls one method for each event, and then
// performs what TakeActions returns.
//
// # Why a saved record belongs to the saved history
//
// A shard accepts a record only with the run's current generation, and the coordinator
// of a generation builds inputs only from that generation's history. So it suffices
// that a record carries a generation only if its call's input equals the one that
// this generation's coordinator built. A call gets a generation in two ways:
//
//  1. from its own task, whose input is that input by definition. A prediction or a
//     guess gets it once the coordinator confirms that the input proved true;
//  2. from a recheck, whose input has been compared with the call's.
//
// The worker cannot see what happens to the cluster between two sessions: it may have
// been restored to any earlier state, one with the same generation included. So the
// end of a session takes the generation from every call, and an acknowledgment counts
// only within the session in which its record was sent.
package calltable

import (
	"cmp"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Limits bounds what a worker holds at once. All fields are positive.
type Limits struct {
	// SlotCount is the number of concurrent calls.
	SlotCount int
	// RequestBytes limits the sum of Task.RequestBytes from ActionLoad until MarkSent.
	RequestBytes int
	// QueuedBytes limits the sum of Task.QueuedBytes before ActionLoad.
	QueuedBytes int
	// UnacknowledgedBytes is the size of one shard's records above which finished calls keep their slots. Above
	// guessedBytesFactor times that in the records of unconfirmed guesses, further guesses are returned.
	// Those of its paced runs count separately.
	UnacknowledgedBytes int
}

// Task describes a pb.Task, and is the handle by which events and actions refer to it.
// After AddTask the table changes only RequestBytes, and the driver only Payload.
type Task struct {
	CallID uint64
	Run    world.RunUID
	world.AgentStep
	Shard                       int
	Generation                  uint64
	Predicted, Guessed, Recheck bool
	URLIndex                    int32
	ModelAddress                string
	// HasBatchedReport is set if the driver waits between its messages, which it does only under a backlog.
	HasBatchedReport bool
	// IsUrgent is that of pb.Task.
	IsUrgent bool

	// PublicStep and PrivateStep are the Value.Step of the agent's own values in the input.
	PublicStep, PrivateStep world.Step
	// ModelDigest is ComputeAnswerDigest of the run's model, and ModelChanges is the run's list.
	ModelDigest  uint64
	ModelChanges []*pb.ModelChange
	// Description is the run's, as the coordinator sent it before the task.
	Description *pb.Run

	// QueuedBytes is the memory of the input as received. RequestBytes is an
	// upper bound of the size of the request, with the values still to be fetched.
	QueuedBytes, RequestBytes int

	// Payload belongs to the driver.
	Payload any

	phase phase
	lane  *lane
	call  *call // while it is in Table.calls
}

// phase only advances, possibly skipping phases. A recheck goes from phaseLoading to phaseReported.
type phase uint8

const (
	phaseNew        phase = iota
	phaseRefused          // the input did not fit in the queue; the task is returned once it would
	phaseQueued           // waiting for Limits.RequestBytes
	phaseLoading          // ActionLoad was issued
	phaseLoaded           // waiting for a slot
	phaseEncoding         // ActionCall was issued
	phaseConnecting       // BeginCall has agreed: from here on the call may be billed
	phaseConnected        // the request is about to be written
	phaseWriting          // the model service may have seen the request
	phaseRunning          // waiting for the response
	phaseWithheld         // the report waits for Limits.UnacknowledgedBytes
	phaseFinished         // the report waits for TakeMessage
	phaseReported
)

// ActionKind says what the driver must do.
type ActionKind uint8

const (
	// ActionLoad fetches the values of Task's input, and then calls FinishLoad or FailLoad.
	// For a recheck, FinishRecheck takes the place of FinishLoad.
	ActionLoad ActionKind = iota
	// ActionCall encodes Task's request and calls BeginCall. If that agrees, it makes the
	// attempt, with MarkConnected, MarkStarted and MarkSent on the way. It always ends with FinishCall.
	ActionCall
	// ActionRelease aborts whatever runs for Task and frees its memory. It is issued at least once for each task.
	ActionRelease
	// ActionExtend restarts the timeout of Task's attempt.
	ActionExtend
	// ActionSave means that TakeRecords has records for Shard.
	ActionSave
	// ActionSavePaced means that TakePacedRecords has.
	ActionSavePaced
	// ActionSendMessage means that TakeMessage has something new.
	ActionSendMessage
	// ActionCheckNames looks up the children of Check, and then calls FinishNameCheck. Task has no Payload.
	ActionCheckNames
)

// Action is one instruction to the driver.
type Action struct {
	Kind  ActionKind
	Task  *Task
	Shard int
	Check *NameCheck
}

// Table is the state of a worker that outlives sessions. It is not safe for concurrent
// use. An event for a task that has ended meanwhile is ignored.
type Table struct {
	limits Limits
	// calls holds each call until it has been reported and has no record.
	calls    map[uint64]*call
	actions  []Action
	counts   callCounts
	draining bool
	// sessionNumber counts announcements.
	sessionNumber uint64

	// waiting holds the calls without a slot in the order of addWaitingCall, and may hold ended ones.
	waiting       queue[*call]
	freeSlotCount int

	lanes                     []*lane
	queuedBytes, requestBytes int
	// guessedBytes is the sum of call.guessedBytes.
	guessedBytes int

	shards map[int]*shard

	// finished holds the calls in phaseFinished.
	finished                         []*call
	discardedIDs, returnedRecheckIDs []uint64
	undecidedResults                 []*pb.UndecidedResult
	heldResults                      []*pb.HeldResult
	// barrier is the newest barrier not yet echoed, or 0. barrierCallCount calls block it.
	barrier          uint64
	barrierCallCount int
}

// New returns an empty table.
func New(limits Limits) *Table {
	return &Table{
		limits: limits, freeSlotCount: limits.SlotCount,
		calls: map[uint64]*call{}, shards: map[int]*shard{}, counts: callCounts{byRun: map[uint64]int64{}},
	}
}

// TakeActions returns the actions since its last call, in order. The table reuses
// buffer, which may be nil or an earlier result that is no longer needed.
func (table *Table) TakeActions(buffer []Action) []Action {
	table.grantSlots()
	table.admitTasks()
	clear(buffer)
	actions := table.actions
	table.actions = buffer[:0]
	return actions
}

func (table *Table) addAction(kind ActionKind, task *Task) {
	table.actions = append(table.actions, Action{Kind: kind, Task: task})
}

// CountUnfinished returns the number of calls that may be billed and have
// not returned, and the number of results that are not known to be saved.
func (table *Table) CountUnfinished() (runningCount, unsavedCount int) {
	for _, call := range table.calls {
		if call.record != nil {
			unsavedCount++
		} else if call.isRunning() {
			runningCount++
		}
	}
	return runningCount, unsavedCount
}

// listCalls returns the calls that match, ordered by id so that decisions are deterministic.
func (table *Table) listCalls(matches func(*call) bool) (calls []*call) {
	for _, call := range table.calls {
		if matches(call) {
			calls = append(calls, call)
		}
	}
	slices.SortFunc(calls, func(left, right *call) int { return cmp.Compare(left.CallID, right.CallID) })
	return calls
}

// queue is a FIFO queue that does not retain removed elements.
type queue[Element any] []Element

func (queue *queue[Element]) pop() Element {
	first := (*queue)[0]
	clear((*queue)[:1])
	if len(*queue) == 1 {
		*queue = (*queue)[:0] // Keeps the capacity, or each append to an empty queue would allocate.
	} else {
		*queue = (*queue)[1:]
	}
	return first
}
