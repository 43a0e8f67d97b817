package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"outstep/internal/world"
)

// A panic in one run's scheduling aborts its load (dispatch/panics.go), and the run is loaded again. A bug may recur
// with each load, so after maxPanicCount panics within panicWindow the run is paused without one, like an inconsistent
// run. A resume loads it again.
//
// A panic that leaves shared state undefined ends the Core, as at a failover. The next Core pauses its run at once.

const (
	maxPanicCount, panicWindow = 3, time.Hour
	// panicRetryDelay bounds the rate of such restarts. A client repeats a request whose coordinator has stopped.
	panicRetryDelay = time.Minute
)

// containPanic must be deferred by code that changes only the run's load and scoreboard.
func (core *Core) containPanic(run *activeRun) {
	if cause := recover(); cause != nil {
		core.abortRun(run, run.schedule.AcceptPanic(cause))
	}
}

// runCallback calls a continuation of a request, which no reload would complete after a panic.
func (run *activeRun) runCallback(callback func()) {
	defer run.uid.TagPanic()
	callback()
}

// loadAfterFailure replaces a load that has ended with cause.
func (core *Core) loadAfterFailure(run *activeRun, cause error, failureCount int) {
	if failure, isPanic := errors.AsType[*world.RunPanic](cause); isPanic {
		isOld := func(panicTime time.Duration) bool { return core.now-panicTime > panicWindow }
		run.panicTimes = append(slices.DeleteFunc(run.panicTimes, isOld), core.now)
		if len(run.panicTimes) >= maxPanicCount {
			core.refuseFailedRun(run, describePanic(failure))
			return
		}
	}
	core.startLoadAfter(run, failureCount)
}

// refuseFailedRun replaces the load of a run that is not loaded.
func (core *Core) refuseFailedRun(run *activeRun, cause string) {
	core.refuseHistory(run, &Inconsistency{Cause: cause, isPanic: true})
	run.load.panicCause, run.load.retryTime = cause, core.now+panicRetryDelay
}

// ListFailedRuns returns Config.FailedRuns for the next Core. latest, unless nil, has ended this one.
func (core *Core) ListFailedRuns(latest *world.RunPanic) map[world.RunUID]string {
	causes := map[world.RunUID]string{}
	for uid, run := range core.runs {
		if run.load != nil && run.load.panicCause != "" {
			causes[uid] = run.load.panicCause
		}
	}
	if latest != nil {
		causes[latest.Run] = describePanic(latest)
	}
	return causes
}

func describePanic(failure *world.RunPanic) string {
	return fmt.Sprintf("a bug in outstep stopped the scheduling of this run: %.200q; the coordinator's log has the "+
		"stack trace, the saved steps are intact, and after a minute a resume tries again", failure.Error())
}
