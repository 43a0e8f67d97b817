package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// DefaultInterval is the time between two increments of a run. It leaves time for one to fail within maxAge.
	DefaultInterval = 20 * time.Second
	// maxAge is the promise of docs/operations/backup.md.
	maxAge = time.Minute
	// The catalog is read pollsPerInterval times in an interval, which is also how soon a failure is retried.
	pollsPerInterval  = 10
	maxIncrementCount = 8
	probeTimeout      = 10 * time.Second
)

// archiver writes the archive during one leadership of shard 0.
type archiver struct {
	Config
	layout layout
	// changed makes run look at the runs before the next poll.
	changed contexts.Signal

	// mutex guards the fields below, and those of each runState.
	mutex sync.Mutex
	// identity is empty until the first probe has succeeded.
	identity  string
	probeTime time.Time
	probeErr  error
	// runs has the visible runs and the pending deletions, and is nil until they have been listed.
	runs     map[uint64]*runState
	listTime time.Time
	// listing has the runs of the archive, of any cluster.
	listing runListing
	// Only the probing goroutine uses leftoverTime, at which it has last looked for objects of purged runs.
	leftoverTime time.Time
	// The archive had every group at groupTime. archivedGroups has those that this leader has found or put there.
	groups         []*pb.Group
	archivedGroups map[string]*pb.Group
	groupTime      time.Time
	// incrementCount is that of the increments and purges in progress.
	incrementCount int
}

// newArchiver takes the time at which the archive was last known to lack nothing.
func newArchiver(config Config, syncTime time.Time) *archiver {
	return &archiver{
		Config: config, layout: layout{config.Bucket}, probeTime: time.Now(), changed: contexts.NewSignal(),
		listTime: syncTime, groupTime: syncTime,
	}
}

// run returns once ctx has ended. A call of a hung file system may outlive it.
func (archiver *archiver) run(ctx context.Context) {
	pollInterval := archiver.Interval / pollsPerInterval
	go func() {
		for isRunning := true; isRunning; isRunning = contexts.Sleep(ctx, pollInterval) {
			archiver.probeBucket(ctx)
		}
	}()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for archiver.updateRuns(ctx); ctx.Err() == nil; archiver.startIncrements(ctx) {
		select {
		case <-ticker.C:
			archiver.updateRuns(ctx)
		case <-archiver.changed:
		case <-ctx.Done():
		}
	}
}

// updateRuns keeps the earlier list if the catalog is unreadable, which the cluster's health shows anyway.
func (archiver *archiver) updateRuns(ctx context.Context) {
	startTime := time.Now()
	entries, groups, err := archiver.ReadCatalog(ctx)
	if err != nil {
		return
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	runs := make(map[uint64]*runState, len(entries))
	for _, entry := range entries {
		if entry.IsVisible() || entry.GetPendingDeletion() != nil {
			state := cmp.Or(archiver.runs[entry.GetUid()], &runState{syncTime: archiver.listTime})
			state.setEntry(entry, archiver.listTime)
			runs[entry.GetUid()] = state
		}
	}
	for _, group := range groups {
		group.DeletingUids = nil
	}
	archiver.runs, archiver.groups, archiver.listTime = runs, groups, startTime
	if len(archiver.listChangedGroups()) == 0 {
		archiver.groupTime = startTime
	}
}

func (archiver *archiver) startIncrements(ctx context.Context) {
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	if archiver.identity == "" || ctx.Err() != nil {
		return
	}
	now := time.Now()
	due := slices.DeleteFunc(slices.Collect(maps.Values(archiver.runs)), func(state *runState) bool {
		return state.isWriting || state.isDone() || state.dueTime.After(now)
	})
	slices.SortFunc(due, compareUrgency)
	for _, state := range due {
		uid, slotCount := state.entry.GetUid(), 1
		var work func() error
		switch {
		case state.canBeDropped(): // That frees the disks even while the bucket is unusable or hangs.
			work, slotCount = func() error { return archiver.FinishDeletion(ctx, world.RunUID(uid)) }, 0
		case archiver.probeErr != nil || archiver.incrementCount == maxIncrementCount:
			continue
		case state.deletion.GetPurges():
			entry := state.entry
			work = func() error { return archiver.purgeRun(ctx, entry) }
		default:
			increment := &increment{
				cluster: archiver.Cluster, layout: archiver.layout, identity: archiver.identity, run: state.entry,
				deletion: state.deletion, maxBytes: cmp.Or(archiver.MaxIncrementBytes, maxIncrementBytes),
			}
			work = func() error { return archiver.writeIncrement(ctx, state, increment) }
		}
		state.isWriting, state.dueTime = true, now.Add(archiver.Interval)
		archiver.incrementCount += slotCount
		go func() { archiver.finishWork(ctx, state, slotCount, work()) }()
	}
}

func (archiver *archiver) finishWork(ctx context.Context, state *runState, slotCount int, err error) {
	defer archiver.changed.Notify()
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	if _, isBucketError := errors.AsType[bucketError](err); isBucketError && state.err == nil && ctx.Err() == nil {
		slog.Warn("a run cannot be archived; retrying", "run", state.entry.GetName(), "error", err)
	}
	archiver.incrementCount -= slotCount
	if state.isWriting, state.err = false, err; err != nil {
		state.dueTime = time.Now().Add(archiver.Interval / pollsPerInterval)
	}
}

func (archiver *archiver) writeIncrement(ctx context.Context, state *runState, increment *increment) (err error) {
	startTime, uid := time.Now(), increment.run.GetUid()
	if err := archiver.registerRun(ctx, uid); err != nil {
		return err
	}
	previous := state.chain // Only this goroutine writes it.
	if previous == nil {
		if previous, err = archiver.layout.loadChain(ctx, uid); err != nil {
			return err
		}
	}
	extended, err := increment.extendChain(ctx, previous)
	if err != nil {
		return err
	}
	if increment.deletion != nil && extended.head.GetCoveredSteps() >= 0 {
		_ = archiver.layout.putMarker(ctx, deletedDirectory, uid) // markDeletedRuns repeats it after the drop.
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	switch state.chain = extended; {
	case extended.head.GetCoveredSteps() < 0:
		state.dueTime = time.Now()
	case increment.deletion != nil: // No reader has seen a step that was saved after the increment began.
		state.isFinal, state.syncTime, state.dueTime = true, startTime, time.Now()
	case extended == previous && !increment.run.IsActive() && proto.Equal(state.entry, increment.run):
		state.chain, state.isFinal = &chain{head: extended.head, run: extended.run, sequence: extended.sequence}, true
	default:
		state.syncTime = startTime
	}
	return nil
}

// getStatus returns nil until the runs have been listed.
func (archiver *archiver) getStatus() *pb.ArchiveStatus {
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	if archiver.runs == nil {
		return nil
	}
	status, age := &pb.ArchiveStatus{Runs: map[uint64]*pb.ArchivedStep{}}, time.Since(archiver.listTime)
	bucketErr, lateErr := error(nil), errors.New("the runs cannot be listed")
	if groupAge := time.Since(archiver.groupTime); groupAge > age {
		age, lateErr = groupAge, errors.New("the groups are still being copied")
	}
	for uid, state := range archiver.runs {
		status.Runs[uid], status.Problem = state.describeChain(), max(status.Problem, state.describeRollback())
		if _, isBucketError := errors.AsType[bucketError](state.err); isBucketError {
			bucketErr = state.err
		}
		if runAge := time.Since(state.getSyncTime()); runAge > age {
			age, lateErr = runAge, state.describeDelay()
		}
	}
	var outage string
	switch {
	case archiver.probeErr != nil || bucketErr != nil:
		outage = fmt.Sprint("the archive is unreachable or full: ", cmp.Or(archiver.probeErr, bucketErr))
	case time.Since(archiver.probeTime) > archiver.Interval/pollsPerInterval+2*probeTimeout:
		outage = "the archive does not respond"
	case age > maxAge:
		status.Problem = fmt.Sprintf("the archive is over %v behind: %v", maxAge, lateErr)
	}
	for uid, state := range archiver.runs {
		status.Runs[uid].DeletionProblem = state.describeDeletionProblem(outage)
	}
	status.Problem = cmp.Or(outage, status.Problem)
	status.Age = durationpb.New(age)
	return status
}
