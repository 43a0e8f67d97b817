package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// SavedStep is the part of a record that scheduling needs. It owns its bytes, except Attributes, Send and ID.
type SavedStep struct {
	world.AgentStep
	Position        world.Position
	Public, Private world.Value
	IdleStepCount   world.Step
	Idle            world.IdlePeriod
	Attributes      world.Attributes
	Send            world.SentMessages
	InboxBacklog    world.MessageKey
	InputBacklog    world.InputCursor
	// Latency is 0 if unknown.
	Latency time.Duration
	// Only a run with births has these.
	ID                 []byte
	IsBirth, IsRemoved bool
}

func (saved *SavedStep) getLastStep() world.Step { return saved.Step + max(saved.IdleStepCount-1, 0) }

// AppendSteps decodes the records of a pb.FollowResponse. It needs no Core, so feeds can call it concurrently.
// The caller may reuse steps after Mirror.ApplySteps, or at StepsReceived.Release.
func AppendSteps(steps []SavedStep, batch []byte) (_ []SavedStep, err error) {
	for record := new(world.Record); len(batch) > 0; {
		batch, err = world.DecodeRecord(batch, record)
		if err != nil {
			return nil, err
		}
		// The copies keep one small value from pinning the whole batch.
		public, private := record.Public, record.Private
		public.Bytes, private.Bytes = bytes.Clone(public.Bytes), bytes.Clone(private.Bytes)
		record.Idle.Path = bytes.Clone(record.Idle.Path)
		steps = append(steps, SavedStep{
			record.AgentStep, record.Position, public, private, record.IdleStepCount, record.Idle,
			record.Attributes, record.Send, record.InboxBacklog, record.Inputs.Backlog, record.Latency,
			record.ID, record.IsBirth(), record.IsRemoved,
		})
	}
	return steps, nil
}

// boardUpdate is what a scoreboard needs of a saved record. AgentStep is its last step.
type boardUpdate struct {
	world.AgentStep
	state   world.State
	latency time.Duration
	isSpan  bool
	idle    *world.IdlePeriod
	// attributes is nil unless the room or follows change.
	attributes *world.Attributes
	// id is set in a run with births, if the scoreboard lacks the agent.
	id        string
	isRemoved bool
}

// clone returns an update that does not point into its SavedStep.
func (update *boardUpdate) clone() boardUpdate {
	cloned := *update
	if update.idle != nil {
		cloned.idle = new(*update.idle)
	}
	if update.attributes != nil {
		cloned.attributes = new(*update.attributes)
	}
	return cloned
}

// board is a scoreboard, or the dispatch.Run that owns one.
type board interface {
	GetClock(agent world.AgentIndex) world.Step
	Advance(agent world.AgentIndex, state world.State)
	AdvanceIdle(saved world.AgentStep) bool
	SetAttributes(agent world.AgentIndex, attributes world.Attributes)
	SetIdlePeriod(agent world.AgentIndex, period world.IdlePeriod)
	IsLiving(agent world.AgentIndex) bool
	AddChild(first world.AgentStep, id string, state world.State) bool
	RemoveAgent(agent world.AgentIndex)
}

// applyTo advances target. It returns "" unless the update contradicts a step that target has derived.
func (update *boardUpdate) applyTo(target board) (mismatch string) {
	switch {
	case update.id != "" && target.AddChild(update.AgentStep, update.id, update.state):
		update.completeState(target)
	case update.id != "" || !target.IsLiving(update.Agent):
		return fmt.Sprintf("disagrees on whether agent %d exists at step %d", update.Agent, update.Step)
	case update.isSpan && target.AdvanceIdle(update.AgentStep):
	case !update.isSpan && target.GetClock(update.Agent) < update.Step:
		if run, isRun := target.(*dispatch.Run); isRun {
			run.AdvanceWithLatency(update.Agent, update.state, update.latency)
		} else {
			target.Advance(update.Agent, update.state)
		}
		update.completeState(target)
	default:
		return fmt.Sprintf("disagrees on whether step %d of agent %d is idle", update.Step, update.Agent)
	}
	return ""
}

// completeState passes on what update.state lacks, once target has that.
func (update *boardUpdate) completeState(target board) {
	if update.attributes != nil {
		target.SetAttributes(update.Agent, *update.attributes)
	}
	if update.idle != nil {
		target.SetIdlePeriod(update.Agent, *update.idle)
	}
	if update.isRemoved {
		target.RemoveAgent(update.Agent)
	}
}

// shardView is the state of one shard as of the last applied message of its stream.
type shardView struct {
	progress *pb.Progress
	// savedStepCount is what progress.SavedSteps must be for the steps seen so far.
	savedStepCount int64
}

// feed is what a load has seen of one shard. A lagging feed only makes agents look slower,
// which blocks more steps and never fewer.
type feed struct {
	shardView
	// buffered has the messages of the current stream that are not applied yet, merged into one.
	buffered   StepsReceived
	reopening  reopeningState
	lossChecks []*lossCheck
	spans      spanQueue
	reuseStep  reuseStepState
}

func (core *Core) followShard(run *activeRun, shard int, knownClocks []byte) {
	following := &operation{load: run.load, Operation: Operation{
		Kind: Follow, Shard: shard, Run: run.uid,
		FirstStep: run.schedule.GetLowestSavedClock(), KnownClocks: knownClocks,
	}}
	feed := &run.load.feeds[shard]
	following.onSteps = func(event StepsReceived) {
		if event.Progress != nil {
			following.FailureCount = 0
		}
		core.receiveSteps(run, shard, event)
	}
	following.onEnd = func(result OperationEnded) {
		if errors.Is(result.Err, ErrAbsent) {
			core.handleRollback(run, shard, fmt.Sprintf("has lost step %d", following.FirstStep))
			return
		}
		following.FirstStep, feed.buffered = run.schedule.GetLowestSavedClock(), StepsReceived{}
		following.KnownClocks = run.load.values.encodeClocks(shard, core.shardCount, following.FirstStep)
		core.retryOperation(following)
		// The likely cause is a new leader, which should not wait for the feed to find it sealed.
		core.reopenShard(run, shard, 0)
	}
	core.startOperation(following)
}

// receiveSteps buffers steps until a progress message shows that they belong to the load's history.
func (core *Core) receiveSteps(run *activeRun, shard int, event StepsReceived) {
	feed, progress := &run.load.feeds[shard], event.Progress
	if progress == nil {
		feed.bufferSteps(event)
		return
	}
	if mismatch := run.load.describeRollback(shard, progress); mismatch != "" {
		core.handleRollback(run, shard, mismatch)
		return
	}
	if feed.buffered.Steps == nil && feed.reopening.isCurrent(progress) {
		feed.buffered = event // It is applied at once, so it needs no copy.
	} else {
		feed.bufferSteps(event)
	}
	if core.applyBufferedSteps(run, shard); !run.isAborted() {
		core.continueReopening(run, shard, progress)
	}
}

func (feed *feed) bufferSteps(event StepsReceived) {
	feed.buffered.Steps, feed.buffered.Progress = append(feed.buffered.Steps, event.Steps...), event.Progress
}

func (core *Core) applyBufferedSteps(run *activeRun, shard int) {
	feed := &run.load.feeds[shard]
	event, previousCount := feed.buffered, feed.savedStepCount
	if event.Progress == nil || !feed.reopening.isCurrent(event.Progress) {
		return
	}
	feed.buffered = StepsReceived{}
	if mismatch := core.applySteps(run, shard, event); mismatch != "" {
		core.handleRollback(run, shard, mismatch)
		return
	}
	core.finishLossChecks(run, shard, feed.savedStepCount == previousCount)
	core.applyProgress(run, shard, event.Progress)
}

const otherGenerationText = "is in another generation"

func describeStepCount(progress *pb.Progress, expectedCount int64) string {
	return fmt.Sprintf("has %d saved steps, but had %d", progress.GetSavedSteps(), expectedCount)
}

func checkGeneration(progress *pb.Progress, expected uint64) (mismatch string) {
	if progress != nil && progress.GetGeneration() != expected {
		return otherGenerationText
	}
	return ""
}

// acceptSteps calls apply for each step that values lacks. It returns "" unless the message contradicts an earlier one.
func (view *shardView) acceptSteps(
	values *valueTable, steps []SavedStep, progress *pb.Progress,
	preload func(steps []SavedStep, index int), apply func(boardUpdate) (mismatch string),
) (mismatch string) {
	for index := range steps {
		preload(steps, index)
		saved := &steps[index]
		clock := values.agents[saved.Agent].clock
		last := world.AgentStep{Agent: saved.Agent, Step: saved.getLastStep()}
		beginsLife := saved.IsBirth || saved.ID != nil && saved.Step == values.firstStep
		switch {
		case last.Step <= clock:
			continue
		case beginsLife:
			values.beginLife(saved)
		case saved.Step > clock+1:
			return fmt.Sprintf("skipped from step %d to step %d of agent %d", clock, saved.Step, saved.Agent)
		default:
			view.savedStepCount += int64(last.Step - clock)
		}
		update := boardUpdate{
			AgentStep: last, state: values.addStep(saved), latency: saved.Latency, isSpan: saved.IdleStepCount > 0,
		}
		values.inputs.addCursor(saved)
		if values.remote.agents != nil || saved.Attributes != nil {
			update.attributes = values.addRemoteEffects(saved)
		}
		if saved.Idle.IsDeclared() && (!update.isSpan || saved.Step == values.firstStep) {
			update.idle = &saved.Idle
		}
		if beginsLife {
			update.id = values.ids[saved.Agent]
		}
		if saved.IsRemoved {
			update.isRemoved = true
			values.endLife(last)
		}
		if mismatch := apply(update); mismatch != "" {
			return mismatch
		}
	}
	if progress != nil && progress.GetSavedSteps() != view.savedStepCount {
		return describeStepCount(progress, view.savedStepCount)
	}
	return ""
}

func (core *Core) applySteps(run *activeRun, shard int, event StepsReceived) (mismatch string) {
	load := run.load
	apply := func(update boardUpdate) string {
		mismatch := update.applyTo(run.schedule)
		if load.values.inputs.count > 0 && mismatch == "" {
			load.values.inputs.wakeAfterStep(load.board, &update)
		}
		run.schedule.SetFetchesPrivate(update.Agent, load.values.agents[update.Agent].private.Bytes == nil)
		run.lastSaveTime = core.now
		return mismatch
	}
	if load.values.hasBirths() {
		count := sortBirthsFirst(event.Steps)
		load.values.reserveAgents(count)
		run.schedule.ReserveAgents(count)
	}
	defer load.values.updateBoard(load.board, run.schedule.WakeAt)
	return load.feeds[shard].acceptSteps(load.values, event.Steps, event.Progress, run.preloadSteps, apply)
}

func (core *Core) applyProgress(run *activeRun, shard int, progress *pb.Progress) {
	feed := &run.load.feeds[shard]
	wasSealed := feed.progress.GetReopeningNumber() != progress.GetReopeningNumber()
	feed.progress = progress
	if !progress.GetSealed() {
		core.continueSpans(run, shard, wasSealed)
	}
	if !run.load.hasNewProgress {
		run.load.hasNewProgress, core.advancedRuns = true, append(core.advancedRuns, run)
	}
}

// observeNewProgress sums the shards' progress once for a batch of feed messages.
// It must precede every event that reads the sum, which feed messages and call reports do not.
func (core *Core) observeNewProgress() {
	for _, run := range core.advancedRuns {
		run.load.hasNewProgress = false
		if run.load.phase == phaseLoaded && !run.isAborted() {
			core.observeProgress(run)
		}
	}
	clear(core.advancedRuns)
	core.advancedRuns = core.advancedRuns[:0]
	core.unloadAbortedRuns()
}

func (core *Core) observeProgress(run *activeRun) {
	defer core.containPanic(run)
	lowestClock := run.schedule.GetLowestSavedClock()
	run.load.values.releaseReplaced(lowestClock)
	if err := run.load.values.checkPathCoverage(lowestClock); err != nil {
		core.requestReload(run, err)
	}
	if run.load.board.NeedsReload() {
		core.requestReload(run, errFollowedStateDiscarded)
	}
	core.updateStepCap(run)
	progress := run.load.sumProgress()
	run.schedule.SetProgress(progress)
	run.cache.observeProgress(progress, int32(run.load.board.CountLiving()))
	core.updateStandby(run, progress)
	if run.load.values.hasBirths() {
		core.observePopulation(run, progress)
	}
	if lowestClock == run.schedule.GetLastStep() || run.hasEnded() {
		run.runCallback(func() { core.stopAtLastStep(run) })
	}
}
