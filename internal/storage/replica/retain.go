package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
)

// localComparisonTimeout bounds the comparison of whole state machines at the receiver of a checkpoint. The leader's
// log may move past the checkpoint meanwhile.
const localComparisonTimeout = 5 * time.Second

// retainOwnContent writes into a fetched state machine the keys of the current one that it lacks or has with another
// value. Either value may be the only correct one, so the difference must remain until a scrub or the operator decides.
func (g *Group[M]) retainOwnContent(
	ctx context.Context, fetched *machine[M], sourceID uint64, manifest *pb.CheckpointManifest,
) error {
	fetched.isDisputed = manifest.IsDisputed || g.host.HasConflict(g.shard)
	current := g.machines.current.Load()
	// A halted state machine may have been repaired instead of replaced.
	if !fetched.isDisputed && fetched.state.GetDamage() == nil && !current.isHalted() {
		fetched.sourceID.Store(sourceID)
	}
	if current.isHalted() && current.uncomparedRepairCount.Load() > 0 {
		if err := fetched.writeUncomparedMarker(g.host.config.FS); err != nil {
			return err
		}
	}
	if fetched.state.GetDamage() != nil || !isInHistory(current.state, manifest.History) {
		return nil
	}
	for _, keys := range manifest.DisputedRanges {
		if err := g.copyDifferences(ctx, current, fetched, keys); err != nil {
			return err
		}
	}
	// A copy that was too old to catch up has nothing of its own. Comparing it would age its successor as much, and
	// keeping it would delete the kept original.
	currentSourceID := current.sourceID.Load()
	isCompared := currentSourceID == sourceID || slices.Contains(manifest.ComparedNodeIds, g.host.config.NodeID)
	if !current.isHalted() && !isCompared {
		boundedCtx, cancel := context.WithTimeout(ctx, localComparisonTimeout)
		defer cancel()
		err := g.copyDifferences(boundedCtx, current, fetched, nil)
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		fetched.isUncompared = err != nil && currentSourceID == 0
	}
	return fetched.state.Flush()
}

// copyDifferences covers all keys if keys is nil.
func (g *Group[M]) copyDifferences(ctx context.Context, current, fetched *machine[M], keys *pb.KeyRange) error {
	comparison := &statemachine.Comparison{
		Cursor: keys.GetStart(), End: keys.GetEnd(), CopiesPeerValues: true,
		Peers: []statemachine.PageReader{current.state.ReadPage},
		BeforeRestore: func(keyCount int) error {
			fetched.sourceID.Store(0)
			fetched.isDisputed = true // as if the sender had found the difference
			g.logger.Warn("kept keys that differ in a checkpoint; run `outstep cluster scrub`", "count", keyCount)
			return nil
		},
	}
	for {
		err := fetched.state.CompareContent(ctx, comparison)
		if _, isMismatch := errors.AsType[statemachine.MismatchError](err); !isMismatch {
			return err
		}
		fetched.sourceID.Store(0)
		fetched.isDisputed = true // Metadata cannot be copied, so only the replaced state machine has it.
	}
}
