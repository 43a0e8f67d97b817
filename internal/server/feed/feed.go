// Package feed lets any number of viewers follow runs at the cost of one.
//
// A server has one feed for each followed run, which polls the run's progress, and one cache of pages of records.
// Each viewer pulls pages at its own pace, and nothing is queued for it. So a slow viewer holds one page and delays
// nobody, and one that falls out of the cache reads the store like a new one.
package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

const (
	// minPollInterval bounds a feed's cost. A faster run is read several steps at a time.
	minPollInterval = 20 * time.Millisecond
	// maxPollInterval bounds the time until a feed notices a cancellation, a deletion or a rewind.
	maxPollInterval = time.Second
)

// ErrRewound reports that steps which a viewer may have received were discarded.
var ErrRewound = &api.Error{Code: api.CodeInvalidState, Message: "the run was rewound, so its later steps may differ"}

// Hub holds the feeds of one server. It is safe for concurrent use.
type Hub struct {
	cluster *query.Cluster
	pages   *pageCache

	// mutex guards the fields below, and each feed's viewerCount.
	mutex      sync.Mutex
	feeds      map[feedKey]*feed
	lastFeedID uint64
}

type feedKey struct{ uid, rewindGeneration uint64 }

// NewHub returns a hub without feeds.
func NewHub(cluster *query.Cluster) *Hub {
	return &Hub{cluster: cluster, pages: newPageCache(cluster), feeds: map[feedKey]*feed{}}
}

// feed follows one history of one run. It fails as soon as it cannot confirm that history, and its pages are keyed
// by its id, so no later feed serves them.
type feed struct {
	id uint64
	// ctx ends with the cause of a failure, or when the last viewer has left.
	ctx         context.Context
	cancel      context.CancelCauseFunc
	viewerCount int

	latest atomic.Pointer[progress]
	// pollCount is the number of polls that have begun.
	pollCount atomic.Int64
	// pollRequests makes the next poll begin early.
	pollRequests chan struct{}
}

// progress is the immutable result of one poll.
type progress struct {
	pollNumber int64
	run        *pb.Run
	Checkpoint
	// hasEnded is set if no later step follows, unless the run is extended.
	hasEnded bool
	// superseded is closed once the feed has a later result.
	superseded chan struct{}
}

// joinFeed returns a feed of run. The caller must call leaveFeed.
func (hub *Hub) joinFeed(run *pb.Run) *feed {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	key := feedKey{run.GetUid(), run.GetRewindGeneration()}
	joined := hub.feeds[key]
	if joined == nil || joined.ctx.Err() != nil {
		hub.lastFeedID++
		joined = &feed{id: hub.lastFeedID, pollRequests: make(chan struct{}, 1)}
		joined.ctx, joined.cancel = context.WithCancelCause(context.Background())
		joined.latest.Store(&progress{run: run, superseded: make(chan struct{})})
		hub.feeds[key] = joined
		go hub.runFeed(key, joined)
	}
	joined.viewerCount++
	return joined
}

func (hub *Hub) leaveFeed(left *feed) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	if left.viewerCount--; left.viewerCount == 0 {
		left.cancel(nil)
	}
}

func (hub *Hub) runFeed(key feedKey, feed *feed) {
	for feed.ctx.Err() == nil {
		previous, pollNumber := feed.latest.Load(), feed.pollCount.Add(1)
		current, err := hub.pollProgress(feed.ctx, previous)
		if err != nil {
			feed.cancel(err)
			break
		}
		current.pollNumber, current.superseded = pollNumber, make(chan struct{})
		feed.latest.Store(current)
		close(previous.superseded)
		contexts.Sleep(feed.ctx, minPollInterval)
		hub.waitForChange(feed, current)
	}
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	if hub.feeds[key] == feed {
		delete(hub.feeds, key)
	}
	if len(hub.feeds) == 0 { // Otherwise its pages age out, since a search for them would block every viewer.
		hub.pages.removeAllPages()
	}
}

// pollProgress reads the run before its clocks, so those of an ended run are final.
func (hub *Hub) pollProgress(ctx context.Context, previous *progress) (*progress, error) {
	run, err := hub.cluster.GetRun(ctx, previous.run.GetName())
	switch {
	case err != nil:
		return nil, err
	case run.GetUid() != previous.run.GetUid():
		return nil, status.Errorf(codes.NotFound, "run %q was deleted", run.GetName())
	case run.GetRewindGeneration() != previous.run.GetRewindGeneration():
		return nil, ErrRewound
	case run.GetState() == pb.RunState_RUN_STATE_CANCELED:
		if err := hub.cluster.CloseCanceledRun(ctx, run); err != nil {
			return nil, err
		}
	}
	clocks, inconsistency, err := hub.cluster.GetCheckedProgress(ctx, run)
	if err != nil {
		return nil, err
	}
	if inconsistency != nil {
		return nil, &api.Error{Code: api.CodeInvalidState, Message: inconsistency.FormatReason(run)}
	}
	current := &progress{
		run: run, Checkpoint: Checkpoint{completeStep: run.GetCompleteStep(clocks)},
		hasEnded: !run.IsActive() && !run.HasLostCompletion(clocks),
	}
	if current.historyID, err = hub.getHistoryID(ctx, run, current.completeStep); err != nil {
		return nil, err
	}
	return current, hub.checkSameHistory(ctx, previous.Checkpoint, current)
}

// waitForChange returns when the next poll is due. That poll reports any failure.
func (hub *Hub) waitForChange(feed *feed, current *progress) {
	if current.run.GetState() == pb.RunState_RUN_STATE_RUNNING &&
		current.completeStep == world.Step(current.run.GetSpec().GetSteps()) {
		return // The completion is about to be saved.
	}
	ctx, cancel := context.WithTimeout(feed.ctx, maxPollInterval)
	defer cancel()
	if !current.hasEnded {
		go func() {
			isReached, _ := hub.cluster.WaitForStep(ctx, current.run, current.completeStep+1, maxPollInterval)
			if isReached {
				cancel()
			}
		}()
	}
	select {
	case <-feed.pollRequests:
	case <-ctx.Done():
	}
}

// waitForNewPoll returns the result of a poll that begins after the call.
func (feed *feed) waitForNewPoll(ctx context.Context) (*progress, error) {
	earlierCount := feed.pollCount.Load()
	select {
	case feed.pollRequests <- struct{}{}:
	default:
	}
	for {
		latest := feed.latest.Load()
		if latest.pollNumber > earlierCount {
			return latest, nil
		}
		select {
		case <-latest.superseded:
		case <-feed.ctx.Done():
			return nil, context.Cause(feed.ctx)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
