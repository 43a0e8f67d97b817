package store

import (
	"context"
	"maps"
	"math"
	"sync"
	"unicode/utf8"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// MaxUsageNames is the number of distinct usage names that a shard totals for a run without
// CreateRun.MaxUsageNames. Later names remain in their records, but get no total.
const MaxUsageNames = 256

// AllAgents stands for every agent of the shard in WaitForStep.
const AllAgents world.AgentIndex = -1

// run is the in-memory state of one history of a run on this shard. Its records
// only accumulate: a rewind or an extension replaces it with a new run.
type run struct {
	layout
	uid        world.RunUID
	definition *pb.CreateRun
	// rewindGeneration identifies the rewind that began this history, or is 0.
	rewindGeneration uint64
	rewoundSteps     int64
	discardedSteps   *pb.StepRange
	// lifetime ends, with ErrRunNotFound, ErrRewound, ErrExtended or damage as its cause, before any
	// record is deleted. A read is valid only if lifetime has not ended after it.
	lifetime   context.Context
	invalidate context.CancelCauseFunc
	// clocksLoad initializes pending.table and published.clocks.
	clocksLoad lazyLoad
	// totalMutex lets concurrent reads share one verifyMessageDigests.
	totalMutex sync.Mutex

	// pending includes the unpublished batch. Store.applyMutex guards it.
	pending struct {
		fence
		table        clockTable
		reuse        reusePermit
		digests      openDigests
		savedSteps   int64
		idleSteps    int64
		reusedSteps  int64
		skippedSteps int64
		usage        map[string]float64
		// inputs is immutable, and may be nil.
		inputs *pb.InputProgress
		// steps has the last step of each of the batch's records. summaries is empty without a subscription.
		steps     []world.AgentStep
		summaries []byte
	}

	// published covers only written batches. Store.mutex guards it and the fields below.
	published struct {
		fence
		// progress is immutable, and lacks the fields that derive from fence.
		progress *pb.Progress
		// clocks is nil until they are loaded.
		clocks []world.Step
		slots  []slot
	}
	// fenceChanged is closed and replaced when the generation or the seal may have changed.
	fenceChanged  chan struct{}
	waiters       map[world.AgentStep]*waiter
	subscriptions map[*subscription]struct{}
}

func newRun(config Config, stored *pb.StoredRun, lineage *pb.Lineage) *run {
	definition, progress := stored.GetDefinition(), stored.GetProgress()
	run := &run{
		layout: layout{
			shard: config.Shard, shardCount: config.ShardCount, agentCount: int(definition.GetAgentCount()),
			firstStep: world.Step(definition.GetFirstStep()), lastStep: world.Step(definition.GetLastStep()),
			hasBirths: definition.GetHasBirths(),
		},
		uid: world.RunUID(definition.GetRunUid()), definition: definition,
		rewindGeneration: stored.GetRewindGeneration(), rewoundSteps: progress.GetRewoundSteps(),
		fenceChanged: make(chan struct{}),
		waiters:      map[world.AgentStep]*waiter{}, subscriptions: map[*subscription]struct{}{},
	}
	run.discardedSteps = stored.GetDiscardedSteps()
	run.pending.digests = newOpenDigests(world.Step(progress.GetMaxStep()))
	run.lifetime, run.invalidate = context.WithCancelCause(context.Background())
	run.pending.fence = fence{lineage: lineage, openTerm: stored.GetOpenTerm()}
	run.pending.savedSteps, run.pending.usage = progress.GetSavedSteps(), map[string]float64{}
	run.pending.idleSteps, run.pending.reusedSteps = progress.GetIdleSteps(), progress.GetReusedSteps()
	run.pending.skippedSteps = progress.GetSkippedSteps()
	run.pending.inputs = progress.GetInputs()
	run.pending.reuse = reusePermit{stored.GetReuseGeneration(), world.Step(stored.GetReuseStep())}
	maps.Copy(run.pending.usage, progress.GetUsage())
	run.published.fence, run.published.progress = run.pending.fence, progress
	return run
}

// acceptRecord counts record if it is valid and begins with the next step of one of the shard's agents.
func (run *run) acceptRecord(record *world.Record) bool {
	pending, last := &run.pending, record.GetLastStep()
	if !run.hasAgent(record.Agent) || !run.hasStep(last) || record.ValidateStored(run.firstStep) != nil ||
		record.ValidateSections(run.agentCount) != nil || (record.ID != nil) != run.hasBirths ||
		!pending.table.advanceClock(run.getLocalIndex(record.Agent), record.Step, last) {
		return false
	}
	if record.Step > run.firstStep {
		pending.savedSteps += int64(last - record.Step + 1)
		pending.idleSteps += int64(record.IdleStepCount)
	}
	if count := record.Inputs.RequiredCount; count > pending.inputs.GetRequiredCount() {
		run.editInputProgress().RequiredCount = count
	}
	if record.ReusedFrom != nil {
		pending.reusedSteps++
	} else if record.IsSkipped() {
		pending.skippedSteps++
	}
	maxNameCount := int(run.definition.GetMaxUsageNames())
	for _, usage := range record.Usage {
		// Totals must remain encodable as protobuf and as JSON.
		_, exists := pending.usage[usage.Name]
		hasTotal := exists || (maxNameCount > 0 || len(pending.usage) < MaxUsageNames) && utf8.ValidString(usage.Name)
		if hasTotal && !math.IsNaN(usage.Amount) {
			pb.AddUsage(pending.usage, usage.Name, usage.Amount, max(maxNameCount, MaxUsageNames))
		}
	}
	pending.steps = append(pending.steps, world.AgentStep{Agent: record.Agent, Step: last})
	return true
}

// buildStoredRun describes the pending state, whose clocks must be loaded.
func (run *run) buildStoredRun() *pb.StoredRun {
	pending := &run.pending
	return &pb.StoredRun{
		Definition: run.definition, OpenTerm: pending.openTerm, RewindGeneration: run.rewindGeneration,
		DiscardedSteps: run.discardedSteps,
		ReuseStep:      int32(pending.reuse.step), ReuseGeneration: pending.reuse.generation,
		Progress: &pb.Progress{
			MinStep: int32(pending.table.lowest), MaxStep: int32(pending.table.highest), IdleSteps: pending.idleSteps,
			SavedSteps: pending.savedSteps, RewoundSteps: run.rewoundSteps, Usage: maps.Clone(pending.usage),
			ReusedSteps: pending.reusedSteps, SkippedSteps: pending.skippedSteps, Inputs: pending.inputs,
			BirthCount: pending.table.birthCount, RemovalCount: pending.table.removalCount,
		},
	}
}

// publishBatch makes a written batch visible. The caller holds both mutexes.
func (run *run) publishBatch(progress *pb.Progress) {
	pending, published := &run.pending, &run.published
	for subscription := range run.subscriptions {
		subscription.enqueueSummaries(pending.summaries)
	}
	if run.hasBirths {
		run.publishLives(progress)
	}
	for _, last := range pending.steps {
		clock := &published.clocks[run.getLocalIndex(last.Agent)]
		for step := *clock + 1; len(run.waiters) > 0 && step <= last.Step; step++ {
			run.wakeWaiter(world.AgentStep{Agent: last.Agent, Step: step})
		}
		*clock = last.Step
	}
	for step := published.progress.GetMinStep() + 1; step <= progress.GetMinStep(); step++ {
		run.wakeWaiter(world.AgentStep{Agent: AllAgents, Step: world.Step(step)})
	}
	if published.fence != pending.fence {
		published.fence = pending.fence
		run.signalFenceChange()
	}
	published.progress, pending.steps, pending.summaries = progress, pending.steps[:0], pending.summaries[:0]
}

// The methods below read the published state, so their callers hold Store.mutex.

func (run *run) buildProgress(appliedTerm uint64) *pb.Progress {
	progress := run.published.progress
	return &pb.Progress{
		MinStep: progress.GetMinStep(), MaxStep: progress.GetMaxStep(), IdleSteps: progress.GetIdleSteps(),
		SavedSteps: progress.GetSavedSteps(), RewoundSteps: run.rewoundSteps, Usage: progress.GetUsage(),
		BirthCount: progress.GetBirthCount(), RemovalCount: progress.GetRemovalCount(),
		Generation: run.published.getGeneration(), Sealed: run.published.isSealed(appliedTerm),
		ReusedSteps: progress.GetReusedSteps(), ReopeningNumber: run.published.getLast().GetReopeningNumber(),
		RewindGeneration: run.rewindGeneration,
		SkippedSteps:     progress.GetSkippedSteps(),
		Inputs:           progress.GetInputs(),
	}
}

func (run *run) hasAllSteps() bool {
	return world.Step(run.published.progress.GetMinStep()) == run.lastStep
}

// checkSaved returns nil if step is published. For one agent's step, the clocks must be loaded or all equal.
func (run *run) checkSaved(step world.AgentStep) error {
	clock := world.Step(run.published.progress.GetMinStep())
	switch {
	case step.Step < run.firstStep: // The catalog may already have a higher last step than the shard.
		return newArgumentError("step %d is below first_step %d", step.Step, run.firstStep)
	case step.Agent == AllAgents:
	case !run.hasAgent(step.Agent):
		return newArgumentError("shard %d does not store agent %d", run.shard, step.Agent)
	case run.published.clocks != nil && run.getLocalIndex(step.Agent) >= len(run.published.clocks):
		return ErrNotSaved // A birth may add the index.
	case run.published.clocks != nil:
		clock = run.published.clocks[run.getLocalIndex(step.Agent)]
	}
	if clock < step.Step {
		return ErrNotSaved
	}
	return nil
}
