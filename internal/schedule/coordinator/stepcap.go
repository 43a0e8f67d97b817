package coordinator

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Three things hold a run below the skew limit of its scoreboard: inputs that are not read yet, min_step_duration, and
// a max_skew that has been lowered. The scoreboard keeps the highest max_skew that the run has had, because its saved
// steps are valid only under that. Regions know no cap and no input, so such a run has none.

type stepCapState struct {
	// awaitsInput is set from the first request for an input on, and wasLoaded from the end of the first load.
	awaitsInput, wasLoaded bool
	// isCapWatched is set while the run is in Core.cappedRuns.
	isCapWatched bool
}

// stepPace applies min_step_duration. The zero value belongs to a run without one.
type stepPace struct {
	// allowedStep is the highest step that may begin. It first did at startTime, unless isWaiting.
	allowedStep world.Step
	startTime   time.Duration
	isWaiting   bool
	isActive    bool
}

// hasEqualLimits reports whether a scoreboard that was built for one spec of a run serves the other.
func hasEqualLimits(first, second *pb.RunSpec) bool {
	return first.GetSteps() == second.GetSteps() && first.GetRules().GetSkewLimit() == second.GetRules().GetSkewLimit()
}

func hasOwnStepCap(spec *pb.RunSpec) bool {
	return spec.GetMinStepDuration() != nil || spec.GetMaxSkew() < spec.GetHighestMaxSkew()
}

func (run *activeRun) excludesRegions() bool {
	return run.awaitsInput || run.load.values.inputs.count > 0 || hasOwnStepCap(run.description.GetSpec())
}

// observeSettlement sets hasSettled once the scoreboard has derived every idle step on which an earlier load or a
// region can have relied. A busy scoreboard may never run out of work, but its lowest clock then rises.
func (load *load) observeSettlement() {
	load.hasSettled = load.hasSettled || load.board.IsSettled() || load.board.GetLowestClock() >= load.reliedStep
}

// updateStepCap follows each change of a loaded run's lowest clock, settings or inputs.
func (core *Core) updateStepCap(run *activeRun) {
	load, spec := run.load, run.description.GetSpec()
	if load.phase != phaseLoaded || !run.excludesRegions() && !run.isCapWatched &&
		load.board.GetStepCap() == world.MaxStep {
		return
	}
	core.revokeRegions(run, "the run has inputs, a min_step_duration or a lowered max_skew")
	core.advanceInputTable(run)
	load.observeSettlement()
	step := core.advancePace(run)
	if spec.GetMaxSkew() < spec.GetHighestMaxSkew() {
		step = min(step, load.board.GetLowestSavedClock()+world.Step(spec.GetMaxSkew()))
	}
	idleStep := step
	if !load.hasSettled {
		idleStep = max(step, load.reliedStep)
	}
	if table := &load.values.inputs; table.isIncomplete() {
		step, idleStep = min(step, table.knownStep), min(idleStep, table.knownStep)
	}
	core.needsDecision = run.schedule.SetStepCaps(step, idleStep) || core.needsDecision
	if !run.isCapWatched && (load.pace.isActive || !load.hasSettled) {
		run.isCapWatched, core.cappedRuns = true, append(core.cappedRuns, run)
	}
}

// advancePace returns the highest step that min_step_duration allows. It counts from a step's first call or derivation,
// so a run that has been held up does not make up the time. A new coordinator counts from its load.
func (core *Core) advancePace(run *activeRun) world.Step {
	load, duration := run.load, run.description.GetSpec().GetMinStepDuration().AsDuration()
	pace, highestClock := &load.pace, load.board.GetHighestClock()
	startedStep := max(highestClock, load.highestTaskStep)
	if load.isHeldByPace(load.board.GetLowestClock() + 1) {
		run.lastSaveTime = core.now // The wait is no stall.
	}
	switch {
	case duration == 0:
		*pace = stepPace{}
		return world.MaxStep
	case !pace.isActive && max(highestClock, run.highestSentStep) == world.Step(load.spec.GetFirstStep()):
		*pace = stepPace{allowedStep: startedStep + 1, isWaiting: true, isActive: true}
	case !pace.isActive:
		*pace = stepPace{allowedStep: startedStep, startTime: core.now, isActive: true}
	case pace.isWaiting && startedStep >= pace.allowedStep:
		pace.startTime, pace.isWaiting = core.now, false
	case !pace.isWaiting && core.now >= pace.startTime+duration:
		pace.allowedStep, pace.isWaiting = pace.allowedStep+1, true
	}
	return pace.allowedStep
}

// isHeldByPace reports whether step waits for min_step_duration.
func (load *load) isHeldByPace(step world.Step) bool {
	return load.pace.isActive && !load.pace.isWaiting && step > load.pace.allowedStep
}

// updateWatchedCaps follows each decision of the dispatcher.
func (core *Core) updateWatchedCaps() {
	core.cappedRuns = slices.DeleteFunc(core.cappedRuns, func(run *activeRun) bool {
		core.updateStepCap(run)
		run.isCapWatched = run.load.phase == phaseLoaded && (run.load.pace.isActive || !run.load.hasSettled)
		return !run.isCapWatched
	})
}

// addPaceDeadlines lowers the result of GetDeadline to the next time at which a step is allowed.
func (core *Core) addPaceDeadlines(deadline time.Duration, ok bool) (time.Duration, bool) {
	for _, run := range core.cappedRuns {
		pace := &run.load.pace
		endTime := pace.startTime + run.description.GetSpec().GetMinStepDuration().AsDuration()
		if pace.isActive && !pace.isWaiting && (!ok || endTime < deadline) {
			deadline, ok = endTime, true
		}
	}
	return deadline, ok
}
