package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// maxBacklogBytes bounds the summaries that wait for one consumer of FollowRun.
	maxBacklogBytes   = 32 << 20
	heartbeatInterval = 500 * time.Millisecond
)

// ErrBacklogExceeded ends a FollowRun whose consumer is too slow.
var ErrBacklogExceeded = errors.New("consumer is too far behind the applied records")

// subscription buffers the summaries of newly applied records. Store.mutex guards it.
type subscription struct {
	backlog    []byte
	overflowed bool
	// changed has capacity 1.
	changed chan struct{}
}

// enqueueSummaries never blocks, so a slow consumer cannot delay Apply.
func (subscription *subscription) enqueueSummaries(summaries []byte) {
	switch {
	case len(summaries) == 0 || subscription.overflowed:
		return
	case len(subscription.backlog) > 0 && len(subscription.backlog)+len(summaries) > maxBacklogBytes:
		subscription.backlog, subscription.overflowed = nil, true
	default:
		subscription.backlog = append(subscription.backlog, summaries...)
	}
	select {
	case subscription.changed <- struct{}{}:
	default:
	}
}

// appendSummary appends the part of a record that scheduling needs, as
// pb.FollowResponse defines it for a stream that begins at firstStep.
func appendSummary(buffer []byte, record *world.Record, firstStep world.Step) []byte {
	summary := world.Record{AgentStep: record.AgentStep, Position: record.Position, Public: record.Public, Private: record.Private}
	for _, value := range [...]*world.Value{&summary.Public, &summary.Private} {
		if len(value.Bytes) > world.MaxInlineBytes || value.Step != record.Step && record.Step != firstStep {
			value.Bytes = nil
		}
	}
	return world.AppendRecord(buffer, &summary)
}

// FollowRun passes the summary of every record from firstStep on to send, exactly
// once and in step order for each agent, until an error occurs or ctx ends.
// Every clock must be at least firstStep.
func (store *Store) FollowRun(ctx context.Context, uid world.RunUID, firstStep world.Step, send func(*pb.FollowResponse) error) error {
	// Between two batches, the clocks separate the records that the scan sends
	// from those that the subscription receives. No Pebble snapshot is needed.
	subscription := &subscription{changed: make(chan struct{}, 1)}
	var clocks []world.Step
	response := new(pb.FollowResponse)
	store.applyMutex.Lock()
	followed, err := store.inspectRun(uid, func(run *run) error {
		err := run.checkSaved(world.AgentStep{Agent: AllAgents, Step: firstStep})
		if err == nil {
			clocks, response.Progress = slices.Clone(run.clocks), run.progress
			run.subscriptions[subscription] = struct{}{}
		}
		return err
	})
	store.applyMutex.Unlock()
	if err != nil {
		return err
	}
	defer func() {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		delete(followed.subscriptions, subscription)
	}()

	scan := &scan{
		store: store, run: followed, isSummary: true, clocks: clocks,
		firstStep: firstStep, lastResolvedStep: firstStep, lastStep: world.Step(response.GetProgress().GetMaxStep()),
	}
	err = scan.sendChunks(func(chunk []byte) error { return send(&pb.FollowResponse{Records: chunk}) })
	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	for err == nil {
		if err := send(response); err != nil {
			return err
		}
		heartbeat.Reset(heartbeatInterval)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-subscription.changed:
		case <-heartbeat.C:
		case <-followed.dropped:
			return ErrRunNotFound
		case <-store.stopped:
			return store.stopCause
		}
		response, err = store.drainBacklog(followed, subscription)
	}
	return err
}

func (store *Store) drainBacklog(run *run, subscription *subscription) (*pb.FollowResponse, error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if subscription.overflowed {
		return nil, ErrBacklogExceeded
	}
	response := &pb.FollowResponse{Records: subscription.backlog, Progress: run.progress}
	subscription.backlog = nil
	return response, nil
}
