package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

// A shard deletes a step only after the archive's records of it were downloaded and found equal to the cluster's. That
// comparison lies between a reading of the shard's opening and a command that requires the same one, so it concerns the
// records that the command deletes.

const (
	// keptStepCount steps below the lowest clock stay while a run is active. A new coordinator reads fewer.
	keptStepCount = world.MaxSkew + 1
	// An offload takes no further increment at maxOffloadBytes, which bounds what a failure repeats.
	maxOffloadBytes = 1 << 30
)

var errDifferent = errors.New("the archive's records differ from the cluster's")

// offload is one attempt to give every shard of a run the state that Retention asks for.
type offload struct {
	Config
	layout layout
	run    *pb.Run
	// head is nil if nothing more may be offloaded.
	head   *manifest
	shards []*pb.Progress
	// isComplete is set if only a change of the run can change the target, and hasBacklog if another attempt would.
	isComplete, hasBacklog bool
	// No further step is due before dueTime.
	dueTime time.Time
	// damagedLink, unless nil, has a lost object whose records all shards still have.
	damagedLink *link
}

func (offload *offload) reachTarget(ctx context.Context) (err error) {
	run := offload.run
	if err := offload.Cluster.CheckHistory(ctx, run, world.MaxStep); err != nil {
		return err
	}
	shardCount := len(offload.Cluster.GetRouting().GetShards())
	if offload.shards, err = query.ReadLineages(ctx, offload.Cluster, shardCount, world.RunUID(run.Uid)); err != nil {
		return err
	}
	progress := pb.SumProgress(offload.shards)
	limit, lowestEnd := offload.limitEnd(progress, world.MaxStep), offload.getLowestEnd()
	// A run that is extended gets its records back even if nothing can be offloaded.
	target := &pb.Offload{KeepsSources: run.IsActive(), ArchiveUrl: offload.URL}
	if offload.head != nil && lowestEnd < limit {
		err = offload.selectSteps(ctx, progress, target)
	}
	var group errgroup.Group
	for shard, progress := range offload.shards {
		current := progress.GetOffload()
		own := &pb.Offload{
			EndStep:      min(max(current.GetEndStep(), target.GetEndStep()), int32(limit)),
			KeepsSources: target.KeepsSources, ArchiveUrl: target.ArchiveUrl, ManifestKey: target.ManifestKey,
		}
		isSettled := current == nil || current.GetIsSettled() && current.GetKeepsSources() == own.KeepsSources
		if isSettled && own.EndStep == current.GetEndStep() {
			continue
		}
		group.Go(func() error {
			return offload.Cluster.Offload(ctx, &pb.OffloadRequest{
				Run: &pb.ShardRun{Shard: int32(shard), RunUid: run.GetUid()}, Target: own,
				Generation: progress.GetGeneration(), ReopeningNumber: progress.GetReopeningNumber(),
			})
		})
	}
	offload.isComplete = offload.Retention == nil ||
		!run.IsActive() && max(lowestEnd, world.Step(target.GetEndStep())) >= limit
	return cmp.Or(group.Wait(), err)
}

func (offload *offload) getLowestEnd() (end world.Step) {
	end = world.MaxStep + 1
	for _, shard := range offload.shards {
		end = min(end, world.Step(shard.GetOffloadEndStep()))
	}
	return end
}

// limitEnd returns the highest end that leaves the run what it needs, if the archive has every step up to archivedStep.
func (offload *offload) limitEnd(progress *pb.Progress, archivedStep world.Step) world.Step {
	completeStep := offload.run.GetCompleteStep(progress)
	end := min(archivedStep, completeStep) + 1
	if offload.run.IsActive() {
		end = min(end, completeStep-keptStepCount)
	}
	if end <= world.Step(progress.GetMaxStep()) { // A span may cross any step but the start of a block.
		end = max(end, 0).GetBlockStart()
	}
	if end <= world.Step(offload.run.GetSpec().GetFirstStep()) {
		return 0
	}
	return end
}

// selectSteps sets the end and the manifest of target, unless no further step has been archived for long enough.
func (offload *offload) selectSteps(ctx context.Context, progress *pb.Progress, target *pb.Offload) error {
	head, err := offload.loadChain(ctx, offload.head.key)
	if err != nil {
		return err
	}
	lowestEnd, dueTime := offload.getLowestEnd(), time.Now().Add(-*offload.Retention).UnixMilli()
	var due []*link
	for current := head; current != nil && offload.limitEnd(progress, current.minStep) > lowestEnd; {
		if current.finishTime <= dueTime {
			due = append(due, current)
		}
		offload.dueTime, current = time.UnixMilli(current.finishTime).Add(*offload.Retention), current.parent
	}
	if len(due) == 0 {
		return nil
	}
	for byteCount := int64(0); len(due) > 1 && byteCount < maxOffloadBytes; due = due[:len(due)-1] {
		byteCount += due[len(due)-1].byteCount
	}
	selected := due[len(due)-1]
	// The new chain replaces each shard's own, so the steps that it does not share with those are compared again.
	end, firstStep := offload.limitEnd(progress, selected.minStep), lowestEnd
	for _, shard := range offload.shards {
		if shard.GetOffloadEndStep() == 0 {
			continue
		}
		previous, err := offload.loadChain(ctx, shard.GetOffload().GetManifestKey())
		if err != nil {
			return err
		}
		firstStep = min(firstStep, findCommonStep(previous, selected)+1)
	}
	if err := offload.checkSharing(ctx, selected.key); err != nil {
		return err
	}
	if err := offload.compareSteps(ctx, selected, firstStep.GetBlockStart(), end-1); err != nil {
		return err
	}
	target.EndStep, target.ManifestKey, offload.hasBacklog = int32(end), selected.key, len(due) > 1
	return nil
}

// checkSharing requires that most servers can read key. Otherwise the archive may be a directory on this server's own
// disk, as when a mount has disappeared.
func (offload *offload) checkSharing(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var nodeIDs []uint64
	for _, route := range offload.Cluster.GetRouting().GetShards() {
		nodeIDs = append(nodeIDs, route.GetReplicas()...)
	}
	nodeIDs = slices.Compact(slices.Sorted(slices.Values(nodeIDs)))
	results := make(chan error, len(nodeIDs))
	for _, nodeID := range nodeIDs {
		go func() {
			_, err := offload.GetServer(nodeID).CheckObject(ctx, &pb.CheckObjectRequest{Key: key})
			results <- err
		}()
	}
	var cause error
	missingCount := len(nodeIDs)/2 + 1
	for range nodeIDs {
		if err := <-results; err != nil {
			cause = cmp.Or(cause, err)
		} else if missingCount--; missingCount == 0 {
			return nil
		}
	}
	return bucketError{key, fmt.Errorf("most servers cannot read it, so they may not share the archive: %w", cause)}
}

func (offload *offload) loadChain(ctx context.Context, key string) (*link, error) {
	entry := offload.Reader.startChainLoad(offload.layout, key)
	select {
	case <-entry.done:
		return waitForValue[*link](ctx, offload.Reader.cache, entry)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// recordSum is equal for two scans that differ only in how they divide idle periods into spans.
type recordSum struct {
	stepCount, hashSum uint64
	buffer             []byte
}

func (sum *recordSum) addRecord(record *world.Record, encoded []byte) error {
	if !record.IsSpan() {
		sum.stepCount, sum.hashSum = sum.stepCount+1, sum.hashSum+xxhash.Sum64(encoded)
		return nil
	}
	for step := record.Step; step <= record.GetLastStep(); step++ {
		single := *record
		single.ClipSpan(step, step)
		sum.buffer = world.AppendRecord(sum.buffer[:0], &single)
		sum.stepCount, sum.hashSum = sum.stepCount+1, sum.hashSum+xxhash.Sum64(sum.buffer)
	}
	return nil
}

// compareSteps downloads the manifests and the objects again, whatever the server has cached.
func (offload *offload) compareSteps(ctx context.Context, head *link, firstStep, lastStep world.Step) error {
	firstStep = max(firstStep, world.Step(offload.run.GetSpec().GetFirstStep()))
	var archived, stored recordSum
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		scanner := &increment{cluster: offload.Cluster, run: offload.run}
		return scanner.scanRecords(ctx, nil, firstStep-1, lastStep, stored.addRecord)
	})
	group.Go(func() error { return offload.scanChain(ctx, head, firstStep, lastStep, archived.addRecord) })
	if err := group.Wait(); err != nil {
		return err
	}
	if archived.stepCount != stored.stepCount || archived.hashSum != stored.hashSum {
		return bucketError{head.key, fmt.Errorf("%w at steps %d to %d", errDifferent, firstStep, lastStep)}
	}
	return nil
}

func (offload *offload) scanChain(
	ctx context.Context, head *link, firstStep, lastStep world.Step, visit world.RecordVisitor,
) (err error) {
	// owners has the link and the first step of each manifest and object.
	type owner struct {
		*link
		step int32
	}
	var cursors []*recordCursor
	owners := map[string]owner{}
	head.visitLinks(firstStep, lastStep, func(current *link, keptStep world.Step) {
		if err != nil {
			return
		}
		var manifest *manifest
		owners[current.key] = owner{current, int32(current.firstStep)}
		if manifest, err = offload.layout.getManifest(ctx, current.key); err != nil {
			return
		}
		for _, object := range manifest.GetRecords() {
			if owners[object.GetKey()] = (owner{current, object.GetFirstStep()}); len(object.GetBlocks()) == 0 {
				err = bucketError{object.GetKey(), errDamaged}
			}
		}
		cursors = appendCursors(cursors, manifest, firstStep, min(lastStep, keptStep))
	})
	if err == nil {
		err = offload.layout.mergeRecords(ctx, cursors, firstStep, true, visit)
	}
	lost, _ := errors.AsType[bucketError](err)
	if isLost(err) && owners[lost.key].step >= pb.SumProgress(offload.shards).GetOffloadEndStep() {
		offload.damagedLink = owners[lost.key].link
	}
	return err
}
