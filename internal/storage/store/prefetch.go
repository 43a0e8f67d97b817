package store

import (
	"runtime"
	"sync"
	"sync/atomic"

	"outstep/internal/world"
)

// In a large run each delta of a chain lies in blocks of its own, and names only its predecessor, so a walk
// decompresses them one after another. But every step refers to the agent's value as of that step, so a walk can begin
// anywhere. A prefetcher walks the older parts of a chain in parallel, and thereby loads their blocks into Pebble's
// cache. It returns nothing, so it cannot change the result of the read.

const (
	// minPrefetchDepth is the least depth of a chain that a point read prefetches.
	minPrefetchDepth      = 16
	maxPrefetchGoroutines = 4
)

// chainPrefetcher hands out ranges of one agent's steps, newest first.
type chainPrefetcher struct {
	run       *run
	agent     world.AgentIndex
	isStopped atomic.Bool

	mutex sync.Mutex
	// nextStep is the highest step that may hold a part of the chain and is in no claimed range. mutex guards it.
	nextStep world.Step
}

// getRangeLimit returns the exclusive lower limit of the range that ends with step. It is the start of
// a block, where every agent has a key, so the walk of the next range begins with a single seek.
func getRangeLimit(step world.Step) world.Step { return (step - 1).GetBlockStart() }

// startPrefetch prefetches the chain that ends at key, except for its first range. The caller keeps the run pinned
// until stop has returned. Like a scan, it uses only as much of the read-ahead budget as is free.
func (store *Store) startPrefetch(run *run, key world.AgentStep) (stop func()) {
	prefetcher := &chainPrefetcher{run: run, agent: key.Agent, nextStep: getRangeLimit(key.Step)}
	budget, reservedBytes := store.config.Resources.readAhead, getMaxSegmentBytes(1)
	var group sync.WaitGroup
	for range min(maxPrefetchGoroutines, runtime.GOMAXPROCS(0)-1) {
		if !budget.TryAcquire(reservedBytes) {
			break
		}
		group.Go(func() {
			defer budget.Release(reservedBytes)
			// An error means that the store or the run has ended, which the caller's own read reports.
			_ = store.useReader(run, key, false, prefetcher.walkRanges)
		})
	}
	return func() {
		prefetcher.isStopped.Store(true)
		group.Wait()
	}
}

// claimRange returns the last step of the next range. reference is where the caller's previous walk left its range:
// the steps between the two store no value, so they are skipped. After a whole value, it is noStep.
func (prefetcher *chainPrefetcher) claimRange(reference world.Step) world.Step {
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	step := min(prefetcher.nextStep, reference)
	prefetcher.nextStep = min(step-1, getRangeLimit(step))
	return step
}

func (prefetcher *chainPrefetcher) walkRanges(reader *recordReader) (err error) {
	for reference := world.Step(world.MaxStep); err == nil && !prefetcher.isStopped.Load(); {
		key := world.AgentStep{Agent: prefetcher.agent, Step: prefetcher.claimRange(reference)}
		if key.Step < prefetcher.run.firstStep {
			break
		}
		err = reader.visitRecords([]lookup{newLookup(0, key)}, func(_ int, record *world.Record) (world.Step, error) {
			reference = getPrivateReference(record)
			if reference <= getRangeLimit(key.Step) || prefetcher.isStopped.Load() {
				return noStep, nil
			}
			return reference, nil
		})
	}
	return err
}
