package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// activeRun is a running or paused run.
type activeRun struct {
	uid world.RunUID
	// description is the part of the entry that workers need. It is replaced, never modified.
	description *pb.Run
	schedule    *dispatch.Run
	load        *load
	// loadCallbacks wait until the load has a result or the run ends.
	loadCallbacks []func()
	// hasTotals is set once the dispatcher has the usage of the saved steps.
	hasTotals bool
	// barriers have not completed. Only the last may be unsent.
	barriers []*barrier
	// reuse is nil unless the run is in Core.reusingRuns.
	reuse *reuseState
	regionState
	provenanceState
	stepCapState
	cache cacheMonitor
	round roundSteps
	// panicTimes has the recent panics of its loads.
	panicTimes []time.Duration

	// holdCount is the number of unfinished state changes. No call starts during one.
	holdCount    int
	isPaused     bool
	lastSaveTime time.Duration
	// pendingStopCount is the number of calls of pauseRun and stopRun that have not finished.
	pendingStopCount int
	// stepLimitCount is the number of calls of limitSteps that are in effect.
	stepLimitCount int
	// highestSentStep bounds the steps of all tasks so far. hasNoEarlierCalls is set if this coordinator has activated
	// the run, so that no other has sent a step above Run.ClosedStep.
	highestSentStep   world.Step
	hasNoEarlierCalls bool
}

func describeRun(entry *pb.Run) *pb.Run {
	return &pb.Run{
		Uid: entry.GetUid(), Name: entry.GetName(), Spec: entry.GetSpec(), ModelChanges: entry.GetModelChanges(),
		Provenance: entry.GetProvenance(),
	}
}

func (core *Core) listActiveUIDs() []world.RunUID { return slices.Sorted(maps.Keys(core.runs)) }

func (core *Core) activateRun(entry *pb.Run) {
	run := &activeRun{
		uid: world.RunUID(entry.GetUid()), description: describeRun(entry),
		schedule: core.dispatcher.AddRun(core.attachWorkerList(entry)),
	}
	core.runs[run.uid] = run
	if entry.GetSpec().GetReusedRun() != "" {
		run.reuse, core.reusingRuns = &reuseState{}, append(core.reusingRuns, run)
	}
	if int(entry.GetSpec().GetAgentCount()) >= 2*core.regionPolicy.MinAgentCount && !entry.GetSpec().HasBirths() {
		core.largeRuns = append(core.largeRuns, run)
	}
	core.addHold(run, 0)
	core.startLoad(run)
}

func (core *Core) deactivateRun(run *activeRun) {
	delete(core.runs, run.uid)
	delete(core.loadingRuns, run)
	isEnded := func(other *activeRun) bool { return other == run }
	core.reusingRuns = slices.DeleteFunc(core.reusingRuns, isEnded)
	core.largeRuns = slices.DeleteFunc(core.largeRuns, isEnded)
	core.endLoad(run.load)
	core.removeStandby(run.uid)
	core.dispatcher.RemoveRun(run.schedule)
	core.output.EndedRuns = append(core.output.EndedRuns, core.notifyWorkers(run))
	core.runLoadCallbacks(run)
}

// addHold adds count to holdCount. The dispatcher is then paused unless holdCount is 0 and the catalog entry is
// running, so a count of 0 applies a change of that entry.
func (core *Core) addHold(run *activeRun, count int) {
	run.holdCount += count
	run.isPaused = run.holdCount > 0 || core.catalog.Get(run.uid).GetState() != pb.RunState_RUN_STATE_RUNNING
	run.lastSaveTime = core.now
	if run.isPaused {
		run.schedule.Pause()
	} else {
		run.schedule.Resume()
	}
}

// startRunIfReady allows calls once every step that has been paid for is known, as saved or as announced.
func (core *Core) startRunIfReady(run *activeRun) {
	if run.load.phase == phaseLoaded && core.haveWorkersAnnounced() {
		run.schedule.Start()
	}
}

func (run *activeRun) formatPauseReason(pause dispatch.Pause) string {
	if pause.Step == nil || run.load.ids == nil {
		return pause.Cause
	}
	return fmt.Sprintf("agent %q, step %d: %s", run.load.getID(pause.Step.Agent), pause.Step.Step, pause.Cause)
}
