package coordinator

import (
	"errors"
	"fmt"

	"outstep/internal/world"
)

// A loaded run is loaded again, in a new generation, if its last step or highest max_skew rises, its tables lack a
// path or a state, its list of reopenings is full, or a rollback or panic aborts it. No other run notices, and no call
// is repeated:
//
//  1. The dispatcher keeps the run's calls, as calls that need a recheck, and starts no other.
//  2. Every worker takes the generation from those calls, as at the end of a session. A shard acknowledges a record of
//     another generation without saving it, so a worker that still sent one would forget its result.
//  3. A barrier shows that each has done so, or can no longer save. Only then does the load open the shards.
//
// load.go needs none of this for its invariant, since a new generation fences the old one in any case.

// requestReload takes effect at the end of the next Decide, which may still use the load.
func (core *Core) requestReload(run *activeRun, cause error) {
	if run.load.phase == phaseLoaded && run.load.reloadCause == nil {
		run.load.reloadCause, core.reloadingRuns = cause, append(core.reloadingRuns, run)
	}
}

// reloadIfExtended follows each change of the description, and each load.
func (core *Core) reloadIfExtended(run *activeRun) {
	if steps := run.description.GetSpec().GetSteps(); steps > run.load.spec.GetSteps() {
		core.removeStandby(run.uid)
		core.requestReload(run, fmt.Errorf("it was extended to step %d", steps))
	} else if !hasEqualLimits(run.description.GetSpec(), run.load.spec) {
		core.removeStandby(run.uid)
		core.requestReload(run, fmt.Errorf("its max_skew was raised to %d", run.description.GetSpec().GetMaxSkew()))
	}
}

// startReloads follows the execution of the dispatcher's decisions, some of which need the load.
func (core *Core) startReloads() {
	for _, run := range core.reloadingRuns {
		if core.runs[run.uid] == run && run.load.reloadCause != nil {
			core.logger.Info("reloading run", "run", run.description.GetName(), "cause", run.load.reloadCause)
			core.unloadRun(run, run.load.reloadCause)
		}
	}
	core.reloadingRuns = nil
}

func (run *activeRun) isAborted() bool { return run.schedule.GetAbortCause() != nil }

// abortRun follows the discovery that the run's load may be wrong.
func (core *Core) abortRun(run *activeRun, cause error) {
	run.schedule.Abort(cause)
	core.abortedRuns, core.needsDecision = append(core.abortedRuns, run), true
}

// unloadAbortedRuns precedes the next event, so that none uses an aborted load.
func (core *Core) unloadAbortedRuns() {
	for index := 0; index < len(core.abortedRuns); index++ {
		run := core.abortedRuns[index]
		cause := run.schedule.GetAbortCause()
		if cause == nil {
			continue
		}
		if failure, isPanic := errors.AsType[*world.RunPanic](cause); isPanic {
			core.logger.Error("the scheduling of a run has panicked", "run", run.description.GetName(),
				"cause", failure.Cause, "stack", string(failure.Stack))
		} else {
			core.output.Rollbacks = errors.Join(core.output.Rollbacks,
				fmt.Errorf("run %q: %w", run.description.GetName(), cause))
		}
		if core.runs[run.uid] == run {
			core.unloadRun(run, cause)
		}
	}
	core.abortedRuns = nil
}

func (core *Core) unloadRun(run *activeRun, cause error) {
	defer run.uid.TagPanic()
	previous := run.load
	if previous.board != nil { // A report can panic during a load.
		run.highestSentStep = max(run.highestSentStep, run.schedule.FindHighestStartedStep())
	}
	core.revokeRegions(run, "the run is loaded again")
	core.endLoad(previous)
	waiting := &load{
		spec: previous.spec, feeds: make([]feed, core.shardCount),
		keepsHistories: previous.keepsHistories || previous.board != nil && previous.board.KeepsHistories(),
	}
	run.load, run.heldResults = waiting, run.heldResults[:0]
	run.schedule.Unload(previous.spec)
	if run.reuse != nil {
		run.reuse = &reuseState{}
	}
	for shard, feed := range previous.feeds {
		waiting.feeds[shard].progress = feed.progress
		for _, check := range feed.lossChecks {
			for _, lost := range check.calls {
				core.dispatcher.RequeueCall(lost) // The load brings every saved step.
			}
		}
		for _, callback := range feed.reopening.callbacks {
			callback() // The new generation takes the place of that reopening.
		}
	}
	core.output.RevokedRuns, core.needsDecision = append(core.output.RevokedRuns, core.notifyWorkers(run)), true
	core.getUnsentBarrier(run).revokesGeneration = true
	core.afterBarrier(run, func() {
		if waiting.phase != phaseEnded {
			core.loadAfterFailure(run, cause, 0)
		}
	})
}
