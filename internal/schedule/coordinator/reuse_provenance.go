package coordinator

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/provenance"
)

// A fork learns its service version from a probe: an ordinary call of one withheld step, whose result every worker
// holds. The step is then withheld again, so that it repeats its origin's even if the model is not deterministic.

// setProbing tells the workers, with the run's next tasks, whether they must hold every result.
func (run *activeRun) setProbing(isProbing bool) {
	if run.description.GetProvenance().GetIsProbing() == isProbing {
		return
	}
	if !isProbing {
		run.endProbe()
	}
	run.description = proto.CloneOf(run.description)
	if run.description.Provenance == nil {
		run.description.Provenance = &pb.Provenance{}
	}
	run.description.Provenance.IsProbing = isProbing
}

// After maxReplacedProbeCount steps have failed, the settings are a likelier cause, and the last one pauses the run.
const maxReplacedProbeCount = 3

// startProbe reports whether it has released a step. A probe whose step was skipped or has failed is replaced.
func (run *activeRun) startProbe() (hasStarted bool) {
	state := run.reuse
	if state.probe.Step != 0 && state.replacedProbeCount < maxReplacedProbeCount &&
		run.schedule.IsDelayed(state.probe) {
		state.replacedProbeCount++
		run.endProbe()
	}
	if len(run.heldResults) == 0 && (state.probe.Step == 0 || !run.schedule.IsUnsaved(state.probe)) {
		run.schedule.TakeLookups(world.MaxStep, func(step world.AgentStep) bool {
			state.probe, hasStarted = step, true
			return false
		})
		if hasStarted {
			run.schedule.ReleaseWithheldStep(state.probe.Agent)
		}
	}
	return hasStarted
}

// endProbe follows any response, since each names the service version.
func (run *activeRun) endProbe() {
	if run.reuse != nil && run.reuse.probe.Step != 0 {
		run.schedule.WithholdStep(run.reuse.probe)
		run.reuse.probe = world.AgentStep{}
	}
}

// checkHits turns each hit that the fork must not copy into a miss, or into a lookup to repeat.
func (core *Core) checkHits(run *activeRun, origin *pb.Run, lookups []Lookup, answers []Answer) {
	var decision provenance.ReuseDecision
	var decidedStep world.Step
	for index, answer := range answers {
		if answer.Record == nil {
			continue
		}
		if step := lookups[index].Step; step != decidedStep {
			decision, decidedStep = core.decideReuse(run, origin, int32(step)), step
		}
		// A paused fork looks up the steps of announced calls, which would wait for their recheck forever.
		if decision == provenance.CallModel ||
			decision == provenance.PauseFork && run.schedule.HasCall(lookups[index].Agent) {
			answers[index].Record = nil
		} else if decision != provenance.CopyStep {
			answers[index] = Answer{}
		}
	}
}

// decideReuse reads the fork's description, which is durable, and starts what its decision needs.
func (core *Core) decideReuse(run *activeRun, origin *pb.Run, step int32) provenance.ReuseDecision {
	includesStep := func(steps provenance.StepRange) bool { return steps.FirstStep <= step && step <= steps.LastStep }
	if !slices.ContainsFunc(run.reuse.ranges, includesStep) {
		return provenance.CallModel
	}
	decision := provenance.DecideReuse(run.description, origin, step)
	if decision == provenance.RecordCopy && !run.isUpdating {
		core.updateProvenance(run, func(entry *pb.Run, progress *pb.Progress) {
			provenance.RecordCopiedVersions(entry, origin, step, progress)
		})
	}
	if decision == provenance.PauseFork {
		core.pauseForConsent(run, func(entry *pb.Run) { provenance.PauseForReuse(entry, origin, step) })
	}
	return decision
}
