package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path"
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
	// runs has the visible runs, and is nil until they have been listed.
	runs     map[uint64]*runState
	listTime time.Time
	// undeletedUIDs has the runs of the archive, of any cluster, that it does not list as deleted.
	undeletedUIDs map[uint64]bool
	// incrementCount is that of the increments in progress.
	incrementCount int
}

func newArchiver(config Config) *archiver {
	return &archiver{
		Config: config, layout: layout{config.Bucket}, probeTime: time.Now(), changed: contexts.NewSignal(),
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

func (archiver *archiver) probeBucket(ctx context.Context) {
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	identity, err := archiver.layout.getIdentity(probeCtx)
	if errors.Is(err, fs.ErrNotExist) {
		identity = formatLine + rand.Text() + "\n"
		err = wrapBucketError(identityKey, archiver.Bucket.PutObject(probeCtx, identityKey, []byte(identity)))
	}
	if err == nil && identity != archiver.identity { // Only this goroutine writes it.
		err = archiver.openArchive(ctx, identity)
	}
	if err == nil {
		err = archiver.markDeletedRuns(ctx)
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	if err != nil && archiver.probeErr == nil && ctx.Err() == nil {
		slog.Warn("the archive is unusable; retrying", "error", err)
	}
	archiver.probeTime, archiver.probeErr = time.Now(), err
}

// openArchive discards what is known about another one.
func (archiver *archiver) openArchive(ctx context.Context, identity string) error {
	uids, err := archiver.layout.listUIDs(ctx, runsDirectory)
	deletedUIDs, deletedErr := archiver.layout.listUIDs(ctx, deletedDirectory)
	if err := cmp.Or(err, deletedErr); err != nil {
		return err
	}
	maps.DeleteFunc(uids, func(uid uint64, _ bool) bool { return deletedUIDs[uid] })
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	archiver.identity, archiver.undeletedUIDs = identity, uids
	for uid, state := range archiver.runs {
		archiver.runs[uid] = &runState{entry: state.entry, syncTime: state.getSyncTime()}
	}
	archiver.changed.Notify()
	return nil
}

// markDeletedRuns trusts only the shard's record of a deletion. A run may also be absent from the catalog because
// another cluster has it, or because this one was rolled back.
func (archiver *archiver) markDeletedRuns(ctx context.Context) error {
	archiver.mutex.Lock()
	absentUIDs := slices.DeleteFunc(slices.Collect(maps.Keys(archiver.undeletedUIDs)), func(uid uint64) bool {
		return archiver.runs[uid] != nil
	})
	archiver.mutex.Unlock()
	for _, uid := range absentUIDs {
		if !archiver.WasDeleted(world.RunUID(uid)) {
			continue
		}
		key := path.Join(deletedDirectory, formatUID(uid))
		if err := archiver.Bucket.PutObject(ctx, key, []byte(formatLine)); err != nil {
			return bucketError{key, err}
		}
		archiver.mutex.Lock()
		delete(archiver.undeletedUIDs, uid)
		archiver.mutex.Unlock()
	}
	return nil
}

// updateRuns keeps the earlier list if the catalog is unreadable, which the cluster's health shows anyway.
func (archiver *archiver) updateRuns(ctx context.Context) {
	startTime := time.Now()
	entries, err := archiver.Cluster.ListRuns(ctx)
	if err != nil {
		return
	}
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	runs := make(map[uint64]*runState, len(entries))
	for _, entry := range entries {
		state := cmp.Or(archiver.runs[entry.GetUid()], &runState{syncTime: cmp.Or(archiver.listTime, startTime)})
		state.setEntry(entry)
		runs[entry.GetUid()] = state
	}
	archiver.runs, archiver.listTime = runs, startTime
}

func (archiver *archiver) startIncrements(ctx context.Context) {
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	if archiver.identity == "" || archiver.probeErr != nil || ctx.Err() != nil {
		return
	}
	now := time.Now()
	due := slices.DeleteFunc(slices.Collect(maps.Values(archiver.runs)), func(state *runState) bool {
		return state.isWriting || state.isFinal || state.dueTime.After(now)
	})
	slices.SortFunc(due, compareUrgency)
	for _, state := range due[:min(len(due), maxIncrementCount-archiver.incrementCount)] {
		state.isWriting, state.dueTime = true, now.Add(archiver.Interval)
		archiver.incrementCount++
		archiver.undeletedUIDs[state.entry.GetUid()] = true
		go archiver.writeIncrement(ctx, state, state.chain, &increment{
			cluster: archiver.Cluster, layout: archiver.layout, identity: archiver.identity, run: state.entry,
			maxBytes: cmp.Or(archiver.MaxIncrementBytes, maxIncrementBytes),
		})
	}
}

func (archiver *archiver) writeIncrement(ctx context.Context, state *runState, previous *chain, increment *increment) {
	var extended *chain
	startTime, err := time.Now(), error(nil)
	if previous == nil {
		previous, err = archiver.layout.loadChain(ctx, increment.run.GetUid())
	}
	if err == nil {
		extended, err = increment.extendChain(ctx, previous)
	}
	defer archiver.changed.Notify()
	archiver.mutex.Lock()
	defer archiver.mutex.Unlock()
	if _, isBucketError := errors.AsType[bucketError](err); isBucketError && state.err == nil && ctx.Err() == nil {
		slog.Warn("a run cannot be archived; retrying", "run", increment.run.GetName(), "error", err)
	}
	archiver.incrementCount--
	state.isWriting, state.err = false, err
	switch {
	case err != nil:
		state.dueTime = time.Now().Add(archiver.Interval / pollsPerInterval)
	case extended.head.GetCoveredSteps() < 0:
		state.chain, state.dueTime = extended, time.Now()
	case extended == previous && !increment.run.IsActive() && proto.Equal(state.entry, increment.run):
		state.chain, state.isFinal = &chain{head: extended.head, run: extended.run, sequence: extended.sequence}, true
	default:
		state.chain, state.syncTime = extended, startTime
	}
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
	for uid, state := range archiver.runs {
		status.Runs[uid] = state.describeChain()
		if _, isBucketError := errors.AsType[bucketError](state.err); isBucketError {
			bucketErr = state.err
		}
		if runAge := time.Since(state.getSyncTime()); runAge > age {
			age = runAge
			lateErr = fmt.Errorf("run %q: %w", state.entry.GetName(), cmp.Or(state.err, errBacklog))
		}
	}
	switch {
	case archiver.probeErr != nil || bucketErr != nil:
		status.Problem = fmt.Sprint("the archive is unreachable or full: ", cmp.Or(archiver.probeErr, bucketErr))
	case time.Since(archiver.probeTime) > archiver.Interval/pollsPerInterval+2*probeTimeout:
		status.Problem = "the archive does not respond"
	case age > maxAge:
		status.Problem = fmt.Sprintf("the archive is over %v behind: %v", maxAge, lateErr)
	}
	status.Age = durationpb.New(age)
	return status
}

var errBacklog = errors.New("its records are still being copied")
