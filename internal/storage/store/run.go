package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"unicode/utf8"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// MaxUsageNames is the number of distinct usage names that a shard totals for one
// run. Later names remain in their records, but get no total.
const MaxUsageNames = 256

// AllAgents stands for every agent of the shard in WaitForStep.
const AllAgents world.AgentIndex = -1

// run is the in-memory state of one run on this shard.
type run struct {
	layout
	uid        world.RunUID
	definition *pb.CreateRun
	// dropped is closed before the run's keys are deleted. A read is valid only if
	// dropped is still open after it.
	dropped chan struct{}

	// Guarded by Store.applyMutex. These fields include the uncommitted batch.
	table      clockTable
	savedSteps int64
	usage      map[string]float64
	// unpublished lists the batch's records, and unpublishedFeed holds their
	// summaries if the run has a subscription.
	unpublished     []world.AgentStep
	unpublishedFeed []byte

	// The published state, guarded by Store.mutex, covers only committed batches.
	clocks        []world.Step
	progress      *pb.Progress // immutable
	waiters       map[world.AgentStep]*waiter
	subscriptions map[*subscription]struct{}
}

// waiter is shared by the callers that wait for the same step.
type waiter struct {
	saved       chan struct{}
	callerCount int
}

func newRun(config Config, definition *pb.CreateRun, progress *pb.Progress) *run {
	layout := layout{
		shard: config.Shard, shardCount: config.ShardCount, agentCount: int(definition.GetAgentCount()),
		firstStep: world.Step(definition.GetFirstStep()), lastStep: world.Step(definition.GetLastStep()),
	}
	run := &run{
		layout: layout, uid: world.RunUID(definition.GetRunUid()), definition: definition, dropped: make(chan struct{}),
		table:      newClockTable(layout, world.Step(progress.GetMinStep())),
		savedSteps: progress.GetSavedSteps(), usage: map[string]float64{},
		waiters: map[world.AgentStep]*waiter{}, subscriptions: map[*subscription]struct{}{},
	}
	maps.Copy(run.usage, progress.GetUsage())
	run.clocks, run.progress = slices.Clone(run.table.clocks), run.buildProgress()
	return run
}

// acceptRecord counts record if it is the next step of one of the shard's agents.
func (run *run) acceptRecord(record *world.Record) bool {
	if !run.hasAgent(record.Agent) || !run.hasStep(record.Step) ||
		!run.table.advanceClock(run.getLocalIndex(record.Agent), record.Step) {
		return false
	}
	if record.Step > run.firstStep {
		run.savedSteps++
	}
	for _, usage := range record.Usage {
		// Totals must remain encodable as protobuf and as JSON.
		total, exists := run.usage[usage.Name]
		if !math.IsNaN(usage.Amount) && (exists || len(run.usage) < MaxUsageNames && utf8.ValidString(usage.Name)) {
			run.usage[usage.Name] = max(-math.MaxFloat64, min(total+usage.Amount, math.MaxFloat64))
		}
	}
	run.unpublished = append(run.unpublished, record.AgentStep)
	return true
}

func (run *run) buildProgress() *pb.Progress {
	return &pb.Progress{
		MinStep: int32(run.table.lowest), MaxStep: int32(run.table.highest),
		SavedSteps: run.savedSteps, Usage: maps.Clone(run.usage),
	}
}

// publishBatch makes a committed batch visible. The caller holds both mutexes.
func (run *run) publishBatch(progress *pb.Progress) {
	for subscription := range run.subscriptions {
		subscription.enqueueSummaries(run.unpublishedFeed)
	}
	for _, step := range run.unpublished {
		run.clocks[run.getLocalIndex(step.Agent)] = step.Step
		run.wakeWaiter(step)
	}
	for step := run.progress.GetMinStep() + 1; step <= progress.GetMinStep(); step++ {
		run.wakeWaiter(world.AgentStep{Agent: AllAgents, Step: world.Step(step)})
	}
	run.progress, run.unpublished, run.unpublishedFeed = progress, run.unpublished[:0], run.unpublishedFeed[:0]
	if run.table.lowest == run.lastStep {
		run.unpublished, run.unpublishedFeed = nil, nil
	}
}

func (run *run) wakeWaiter(step world.AgentStep) {
	if waiter := run.waiters[step]; waiter != nil {
		close(waiter.saved)
	}
}

// checkSaved returns nil if step is published. The caller holds Store.mutex.
func (run *run) checkSaved(step world.AgentStep) error {
	clock := world.Step(run.progress.GetMinStep())
	switch {
	case !run.hasStep(step.Step):
		return fmt.Errorf("%w: step %d is outside %d to %d", ErrInvalidArgument, step.Step, run.firstStep, run.lastStep)
	case run.hasAgent(step.Agent):
		clock = run.clocks[run.getLocalIndex(step.Agent)]
	case step.Agent != AllAgents:
		return fmt.Errorf("%w: shard %d does not store agent %d", ErrInvalidArgument, run.shard, step.Agent)
	}
	if clock < step.Step {
		return ErrNotSaved
	}
	return nil
}

func (run *run) isDropped() bool {
	select {
	case <-run.dropped:
		return true
	default:
		return false
	}
}

// inspectRun calls inspect on the run while holding store.mutex, and returns the run with inspect's error.
func (store *Store) inspectRun(uid world.RunUID, inspect func(*run) error) (*run, error) {
	if err := store.getStopCause(); err != nil {
		return nil, err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	run := store.runs[uid]
	if run == nil {
		return nil, ErrRunNotFound
	}
	return run, inspect(run)
}

// GetProgress returns the run's progress on this shard. The caller must not modify it.
func (store *Store) GetProgress(uid world.RunUID) (progress *pb.Progress, err error) {
	_, err = store.inspectRun(uid, func(run *run) error {
		progress = run.progress
		return nil
	})
	return progress, err
}

// WaitForStep returns nil once step is saved, or ErrNotSaved if ctx ends first.
// step.Agent may be AllAgents. A caller is woken only by its own step.
func (store *Store) WaitForStep(ctx context.Context, uid world.RunUID, step world.AgentStep) error {
	var shared *waiter
	run, err := store.inspectRun(uid, func(run *run) error {
		err := run.checkSaved(step)
		if errors.Is(err, ErrNotSaved) {
			if shared = run.waiters[step]; shared == nil {
				shared = &waiter{saved: make(chan struct{})}
				run.waiters[step] = shared
			}
			shared.callerCount++
		}
		return err
	})
	if shared == nil {
		return err
	}
	defer func() {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		if shared.callerCount--; shared.callerCount == 0 {
			delete(run.waiters, step)
		}
	}()
	select {
	case <-shared.saved:
		return nil
	case <-ctx.Done():
		return ErrNotSaved
	case <-run.dropped:
		return ErrRunNotFound
	case <-store.stopped:
		return store.stopCause
	}
}
