package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"
)

// maxOffloadCount bounds the concurrent offloads.
const maxOffloadCount = 4

// offloadState decides when a run's next offload is due.
type offloadState struct {
	dueTime time.Time
	// err is that of the last attempt, if the archive has caused it.
	err                   error
	isRunning, isComplete bool
	// rewrittenLink, unless nil, makes the next increment continue its parent.
	rewrittenLink *link
}

func (archiver *archiver) startOffloads(ctx context.Context) {
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	now := time.Now()
	due := slices.DeleteFunc(slices.Collect(maps.Values(archiver.runs)), func(state *runState) bool {
		return state.offload.isRunning || state.offload.isComplete || state.offload.dueTime.After(now) ||
			state.deletion != nil || archiver.Retention == nil && !state.entry.IsActive()
	})
	slices.SortFunc(due, func(a, b *runState) int { return a.offload.dueTime.Compare(b.offload.dueTime) })
	for _, state := range due[:min(len(due), maxOffloadCount-archiver.offloadCount)] {
		attempt := &offload{Config: archiver.Config, layout: archiver.layout, run: state.entry}
		if chain := state.chain; archiver.Retention != nil && archiver.probeErr == nil && chain != nil &&
			chain.run.GetRewindGeneration() == state.entry.GetRewindGeneration() && state.offload.rewrittenLink == nil {
			attempt.head = chain.head
		}
		state.offload.isRunning, state.offload.dueTime = true, now.Add(archiver.Interval)
		archiver.offloadCount++
		go func() { archiver.finishOffload(ctx, state, attempt, attempt.reachTarget(ctx)) }()
	}
}

func (archiver *archiver) finishOffload(ctx context.Context, state *runState, attempt *offload, err error) {
	defer archiver.changed.Notify()
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	archiver.offloadCount--
	own := &state.offload
	own.isRunning, own.isComplete = false, err == nil && attempt.isComplete && hasSamePhase(state.entry, attempt.run)
	if _, isBucketError := errors.AsType[bucketError](err); !isBucketError || ctx.Err() != nil {
		own.err = nil
	} else {
		if own.err == nil {
			slog.Warn("a run cannot be offloaded; retrying", "run", state.entry.GetName(), "error", err)
		}
		own.err = fmt.Errorf("run %q cannot be offloaded: %w", state.entry.GetName(), err)
	}
	if err == nil && attempt.hasBacklog {
		own.dueTime = time.Now()
	} else if err == nil && attempt.dueTime.After(own.dueTime) && hasSamePhase(state.entry, attempt.run) {
		own.dueTime = attempt.dueTime
	} else if err != nil && own.err == nil {
		own.dueTime = time.Now().Add(archiver.Interval / pollsPerInterval)
	}
	if attempt.damagedLink != nil {
		state.syncTime = state.getSyncTime()
		own.rewrittenLink, state.isFinal, state.dueTime = attempt.damagedLink, false, time.Time{}
	}
}

// rewindChain returns a chain whose next increment replaces rewritten and its successors.
func (layout layout) rewindChain(ctx context.Context, previous *chain, rewritten *link) (_ *chain, err error) {
	rewound := &chain{sequence: previous.sequence}
	if rewritten.parent == nil {
		return rewound, nil
	}
	if rewound.head, err = layout.getManifest(ctx, rewritten.parent.key); err == nil {
		rewound.run, err = layout.getRun(ctx, rewound.head)
	}
	if isLost(err) {
		return layout.rewindChain(ctx, previous, rewritten.parent)
	}
	return rewound, err
}
