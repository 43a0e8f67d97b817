package dispatch

import (
	"errors"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Most code that works on one run changes only state that Unload discards. It defers ContainPanic, so its panic aborts
// that run and the others continue. Code that changes a ledger, or the counters and lists that all runs share, defers
// TagPanic instead. ContainPanic passes such a panic on, and the caller then discards the Dispatcher.

// ContainPanic must be deferred. It writes only to the run.
func (run *Run) ContainPanic() {
	if cause := recover(); cause != nil {
		run.Abort(run.AcceptPanic(cause))
	}
}

// AcceptPanic takes the result of recover, within the deferred function. It returns only if Abort contains the panic.
func (run *Run) AcceptPanic(cause any) *world.RunPanic {
	err, _ := cause.(error)
	if _, isTagged := errors.AsType[*world.RunPanic](err); isTagged || !run.dispatcher.ContainsPanics {
		panic(run.uid.WrapPanic(cause))
	}
	return run.uid.WrapPanic(cause)
}

// Abort stops all decisions for a run whose scoreboard may be wrong, until Unload. It keeps the first cause.
func (run *Run) Abort(cause error) {
	if run.abortCause == nil {
		run.abortCause, run.started = cause, false
	}
}

// GetAbortCause returns nil unless the run is aborted.
func (run *Run) GetAbortCause() error { return run.abortCause }

// WithdrawStart takes back a Start of the latest decision, which the caller has not sent. It precedes Unload.
func (run *Run) WithdrawStart(now time.Duration, start *Start) {
	if call := run.dispatcher.findCall(start.Worker, start.Call); call != nil && !start.Recheck {
		run.dispatcher.setCallState(call, callCanceled)
		run.dispatcher.FinishCall(now, start.Worker,
			&pb.CallReport{CallId: uint64(start.Call), Outcome: pb.Outcome_OUTCOME_CANCELED, Unbilled: true})
	}
}
