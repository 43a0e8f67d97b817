package coordinator

import (
	"bytes"
	"errors"
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// SavedStep is the part of a record that scheduling needs. It owns its bytes.
type SavedStep struct {
	world.AgentStep
	Position        world.Position
	Public, Private world.Value
	IdleStepCount   world.Step
	Idle            world.IdlePeriod
}

func (saved *SavedStep) getLastStep() world.Step { return saved.Step + max(saved.IdleStepCount-1, 0) }

// DecodeSteps decodes the records of a pb.FollowResponse. It needs no Core, so feeds can call it concurrently.
func DecodeSteps(batch []byte) (steps []SavedStep, err error) {
	for record := new(world.Record); len(batch) > 0; {
		if batch, err = world.DecodeRecord(batch, record); err != nil {
			return nil, err
		}
		// The copies keep one small value from pinning the whole batch.
		public, private := record.Public, record.Private
		public.Bytes, private.Bytes = bytes.Clone(public.Bytes), bytes.Clone(private.Bytes)
		record.Idle.Path = bytes.Clone(record.Idle.Path)
		steps = append(steps,
			SavedStep{record.AgentStep, record.Position, public, private, record.IdleStepCount, record.Idle})
	}
	return steps, nil
}

// boardUpdate is what a scoreboard needs of a saved record. AgentStep is its last step.
type boardUpdate struct {
	world.AgentStep
	state  world.State
	isSpan bool
	idle   *world.IdlePeriod
}

// board is a scoreboard, or the dispatch.Run that owns one.
type board interface {
	GetClock(agent world.AgentIndex) world.Step
	Advance(agent world.AgentIndex, state world.State)
	AdvanceIdle(saved world.AgentStep) bool
	SetIdlePeriod(agent world.AgentIndex, period world.IdlePeriod)
}

// applyTo describes any contradiction with the steps that target has derived.
func (update *boardUpdate) applyTo(target board) (finding string) {
	switch {
	case update.isSpan && target.AdvanceIdle(update.AgentStep):
	case !update.isSpan && target.GetClock(update.Agent) < update.Step:
		if target.Advance(update.Agent, update.state); update.idle != nil {
			target.SetIdlePeriod(update.Agent, *update.idle)
		}
	default:
		return fmt.Sprintf("disagrees on whether step %d of agent %d is idle", update.Step, update.Agent)
	}
	return ""
}

// feed is what a load has seen of one shard. A lagging feed only makes agents look slower,
// which blocks more steps and never fewer.
type feed struct {
	progress *pb.Progress
	// savedStepCount is what progress.SavedSteps must be for the steps seen so far.
	savedStepCount int64
	// isCaughtUp is set by the first progress in the load's generation.
	isCaughtUp bool
	reopening  OperationID
	lossChecks []*lossCheck
	spans      spanQueue
}

func (run *activeRun) getLowestKnownClock() world.Step {
	if run.load.phase == phaseLoaded {
		return run.schedule.GetLowestSavedClock()
	}
	return run.load.firstStep
}

func (core *Core) followShard(run *activeRun, shard int) {
	following := &operation{
		Operation: Operation{Kind: Follow, Shard: shard, Run: run.uid, FirstStep: run.load.firstStep}, load: run.load,
	}
	following.onSteps = func(event StepsReceived) {
		if event.Progress != nil {
			following.FailureCount = 0
		}
		feed := &run.load.feeds[shard]
		previousCount := feed.savedStepCount
		if finding := core.applySteps(run, shard, event); finding != "" {
			core.handleRollback(run, shard, finding)
		} else if event.Progress != nil {
			core.finishLossChecks(run, shard, feed.savedStepCount == previousCount)
			core.applyProgress(run, shard, event.Progress)
		}
	}
	following.onEnd = func(result OperationEnded) {
		if errors.Is(result.Err, ErrAbsent) {
			core.handleRollback(run, shard, fmt.Sprintf("has lost step %d", following.FirstStep))
			return
		}
		following.FirstStep = run.getLowestKnownClock()
		core.retryOperation(following)
		// The likely cause is a new leader, which should not wait for the feed to find it sealed.
		core.reopenShard(run, shard, 0)
	}
	core.startOperation(following)
}

// applySteps ignores the steps that a new stream repeats. It describes any contradiction with earlier messages.
func (core *Core) applySteps(run *activeRun, shard int, event StepsReceived) (finding string) {
	load, feed := run.load, &run.load.feeds[shard]
	if event.Progress != nil && event.Progress.GetGeneration() != load.generation.GetId() {
		return "is in another generation"
	}
	if load.phase == phaseLoaded {
		for index := range event.Steps {
			if saved := &event.Steps[index]; saved.Step > load.values.agents[saved.Agent].clock {
				run.schedule.PreloadAgent(saved.Agent)
			}
		}
	}
	for index := range event.Steps {
		saved := &event.Steps[index]
		clock := load.values.agents[saved.Agent].clock
		last := world.AgentStep{Agent: saved.Agent, Step: saved.getLastStep()}
		if last.Step <= clock {
			continue
		} else if saved.Step > clock+1 {
			return fmt.Sprintf("skipped from step %d to step %d of agent %d", clock, saved.Step, saved.Agent)
		}
		feed.savedStepCount += int64(last.Step - clock)
		update := boardUpdate{last, load.values.addStep(saved), saved.IdleStepCount > 0, nil}
		if saved.Idle.IsDeclared() && (!update.isSpan || saved.Step == load.firstStep) {
			update.idle = new(saved.Idle)
		}
		switch {
		case load.phase == phaseLoaded:
			if finding := update.applyTo(run.schedule); finding != "" {
				return finding
			}
			run.schedule.SetFetchesPrivate(saved.Agent, load.values.agents[saved.Agent].private.Bytes == nil)
			run.lastSaveTime = core.now
		case saved.Step == load.firstStep:
			load.initialUpdates[saved.Agent] = update
			feed.savedStepCount += int64(saved.Step) - int64(run.description.GetSpec().GetFirstStep()) - 1
		default:
			load.laterUpdates = append(load.laterUpdates, update)
		}
	}
	if event.Progress != nil && event.Progress.GetSavedSteps() != feed.savedStepCount {
		return fmt.Sprintf("has %d saved steps, but had %d", event.Progress.GetSavedSteps(), feed.savedStepCount)
	}
	return ""
}

func (core *Core) applyProgress(run *activeRun, shard int, progress *pb.Progress) {
	feed := &run.load.feeds[shard]
	wasSealed := feed.progress.GetSealed()
	feed.progress, feed.isCaughtUp = progress, true
	if progress.GetSealed() {
		core.reopenShard(run, shard, 0)
	} else {
		core.continueSpans(run, shard, wasSealed)
	}
	if run.load.phase == phaseLoaded {
		core.observeProgress(run)
	} else {
		core.finishLoadIfCaughtUp(run)
	}
}

// reopenShard has no effect on a shard that lacks a step that the feed has delivered. The steps
// of one generation form a sequence, and a rollback leaves a prefix of it, so a count decides that.
func (core *Core) reopenShard(run *activeRun, shard, failureCount int) {
	feed := &run.load.feeds[shard]
	core.cancelOperation(feed.reopening)
	reopening := &operation{load: run.load, Operation: Operation{
		Kind: Propose, Shard: shard, FailureCount: failureCount,
		Command: run.buildOpenCommand(run.load.generation.GetId(), feed.savedStepCount),
	}}
	reopening.onEnd = func(result OperationEnded) {
		if result.Err != nil {
			core.reopenShard(run, shard, failureCount+1)
		}
	}
	core.startOperation(reopening)
	feed.reopening = reopening.ID
}

func (core *Core) observeProgress(run *activeRun) {
	lowestClock := run.schedule.GetLowestSavedClock()
	run.load.values.releaseReplaced(lowestClock)
	run.schedule.SetProgress(run.load.sumProgress())
	if lowestClock == world.Step(run.description.GetSpec().GetSteps()) {
		core.endRun(run.uid, pb.RunState_RUN_STATE_COMPLETED, ignoreResult)
	}
}
