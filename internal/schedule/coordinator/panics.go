package coordinator

import (
	"fmt"
	"time"

	"outstep/internal/world"
)

// A bug in one run's scheduling would recur in each coordinator that loads the run. A panic leaves the shared state of
// a Core undefined, so the driver discards it, as at a failover. The next Core pauses the run without loading it, like
// an inconsistent one. A resume loads it again.

// panicRetryDelay bounds the rate of such restarts. A client repeats a request whose coordinator has stopped.
const panicRetryDelay = time.Minute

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
