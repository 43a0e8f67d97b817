package coordinatorserver

import (
	"log/slog"

	"outstep/internal/world"
)

// catchPanic must be deferred, and stores any panic in err as a *world.RunPanic. uid is 0 if the code serves all runs.
// Scheduling has only soft state, whereas the end of the process would also stop its replicas, on each server in turn.
func catchPanic(uid world.RunUID, err *error) {
	if cause := recover(); cause != nil {
		failure := uid.WrapPanic(cause)
		slog.Error("the coordinator has panicked", "run_uid", failure.Run, "cause", failure.Cause,
			"stack", string(failure.Stack))
		*err = failure
	}
}
