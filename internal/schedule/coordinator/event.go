package coordinator

import (
	"errors"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Event is one of the types in this file.
type Event interface{ applyTo(*Core) }

// The driver chooses these ids, and never reuses one with the same Core.
type (
	// SessionID identifies one stream of a worker.
	SessionID uint64
	// RequestID identifies a client's request, which gets exactly one Reply unless the Core stops.
	RequestID uint64
)

// Events of workers.
type (
	// SessionOpened carries the first message of a session, which has an announcement.
	SessionOpened struct {
		Session SessionID
		Message *pb.WorkerMessage
	}
	// MessageReceived carries a later message.
	MessageReceived struct {
		Session SessionID
		Message *pb.WorkerMessage
	}
	// SessionClosed reports that a stream has ended, or was silent for SessionTimeout.
	SessionClosed struct {
		Session   SessionID
		WasSilent bool
	}
)

// Events of shards.
type (
	// CommandApplied reports the oldest unreported command of Output.Commands.
	CommandApplied struct{}
	// StepsReceived carries one message of a Follow operation.
	StepsReceived struct {
		Operation OperationID
		Steps     []SavedStep
		Progress  *pb.Progress
		// Release, unless nil, is called when the Core no longer needs Steps. That may be in a later Decide.
		Release func()
	}
	// OperationEnded reports the end of an Operation. A Follow always ends with an error.
	OperationEnded struct {
		Operation OperationID
		Progress  *pb.Progress          // of ReadLineage
		IDs       []string              // of ReadIDs
		Mirror    *Mirror               // of Load
		Lookups   LookupResult          // of LookUp
		Report    *pb.RegionReport      // of UpdateRegion
		Input     *pb.KeptInput         // of ReadInput
		Inputs    *pb.ExternalInputList // of ReadInputs
		Err       error
	}
)

// ErrAbsent ends an operation whose run or step the shard certainly lacks.
var ErrAbsent = errors.New("the shard does not have the requested data")

// Events of clients.
type (
	// PutRequested saves a new entry or replaces a staging one, unless a visible run has its
	// name. The reply has that run, or else the entry.
	PutRequested struct {
		Request RequestID
		Entry   *pb.Run
		// Condition applies only if Entry becomes visible, except for its group. In every event it may be nil.
		Condition *pb.ControlCondition
	}
	// SubmissionEnded removes the run if it is still staging.
	SubmissionEnded struct{ Run world.RunUID }
	// UpdateRequested saves the settings that Edit leaves in a copy of the entry, unless it fails.
	// Edit may call catalog.ExtendRun. Only an update with a Condition is ordered as a control request.
	UpdateRequested struct {
		Request   RequestID
		Run       world.RunUID
		Edit      func(entry *pb.Run) error
		Condition *pb.ControlCondition
	}
	// StateRequested pauses, resumes, cancels or deletes a run.
	StateRequested struct {
		Request RequestID
		Run     world.RunUID
		State   pb.RunState
		// AllowsModelChange applies to a resume.
		AllowsModelChange bool
		Condition         *pb.ControlCondition
		// These apply to a deletion, as in pb.ControlRunRequest.
		PendingDeletion  *pb.PendingDeletion
		FinishesDeletion bool
	}
	// PauseStepRequested sets the step at which every agent stops. A Step of 0 withdraws it.
	PauseStepRequested struct {
		Request   RequestID
		Run       world.RunUID
		Step      world.Step
		Condition *pb.ControlCondition
	}
	// RewindRequested repairs a run whose shards disagree.
	RewindRequested struct {
		Request   RequestID
		Run       world.RunUID
		DryRun    bool
		Condition *pb.ControlCondition
	}
	// RequestAbandoned discards a control request that has not taken effect yet.
	RequestAbandoned struct{ Request RequestID }
)

// DisksMeasured carries the status of each node that answered.
type DisksMeasured struct {
	// EarlierStatuses has the latest status of each node that has ever answered.
	EarlierStatuses map[uint64]*pb.NodeStatus
	// QueueDelay is the time for which this event has waited behind others.
	QueueDelay time.Duration
	Routing    *pb.Routing
	Statuses   map[uint64]*pb.NodeStatus
}
