package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// The summaries that wait for one consumer of FollowRun may have maxBacklogBytes, and backlogBytesPerAgent for
	// each of the shard's agents. The consumer first reads their stored steps, and the run continues meanwhile.
	backlogBytesPerAgent = 256
	maxBacklogBytes      = 32 << 20
	heartbeatInterval    = 500 * time.Millisecond
)

// ErrBacklogExceeded ends a FollowRun whose consumer is too slow.
var ErrBacklogExceeded = errors.New("consumer is too far behind the applied records")

// subscription buffers the summaries of newly applied records. Store.mutex guards it.
type subscription struct {
	backlog    []byte
	maxBytes   int
	overflowed bool
	changed    contexts.Signal
	// fenceChanged is the run's channel as of the last response. Only the consumer uses it.
	fenceChanged <-chan struct{}
}

// enqueueSummaries never blocks, so a slow consumer cannot delay Apply.
func (subscription *subscription) enqueueSummaries(summaries []byte) {
	switch {
	case len(summaries) == 0 || subscription.overflowed:
		return
	case len(subscription.backlog) > 0 && len(subscription.backlog)+len(summaries) > subscription.maxBytes:
		subscription.backlog, subscription.overflowed = nil, true
	default:
		subscription.backlog = append(subscription.backlog, summaries...)
	}
	subscription.changed.Notify()
}

// appendSummary appends the part of a record that scheduling needs, as
// pb.FollowResponse defines it for a stream that begins at firstStep.
func appendSummary(buffer []byte, record *world.Record, firstStep world.Step) []byte {
	summary := world.Record{
		AgentStep: record.AgentStep, Position: record.Position, Public: record.Public, Private: record.Private,
		IdleStepCount: record.IdleStepCount, Idle: record.Idle,
		Attributes: record.Attributes, Send: record.Send, InboxBacklog: record.InboxBacklog,
		ID: record.ID, Parent: record.Parent, IsRemoved: record.IsRemoved, Inputs: record.Inputs,
	}
	if record.Step != firstStep { // A stored summary is that of a first step, and its format has no latency.
		summary.Latency = record.Latency
	}
	if len(record.Send) > world.MaxInlineBytes {
		summary.Send = record.Send.OmitBodies()
	}
	for _, value := range [...]*world.Value{&summary.Public, &summary.Private} {
		if len(value.Bytes) > world.MaxInlineBytes || value.Step != record.Step && record.Step != firstStep {
			value.Bytes = nil
		}
	}
	return world.AppendRecord(buffer, &summary)
}

// FollowRun passes the summary of every record from firstStep on to send, exactly once and in step order for each
// agent, until an error occurs or ctx ends. It omits the steps that knownClocks covers, as in pb.FollowRequest.
// Every clock must be at least firstStep. A change of generation or seal is sent at once.
func (store *Store) FollowRun(
	ctx context.Context, uid world.RunUID, firstStep world.Step, knownClocks []byte,
	send func(*pb.FollowResponse) error,
) error {
	return store.useRunWithClocks(uid, func(run *run) error {
		subscription := &subscription{changed: contexts.NewSignal()}
		scan := store.newScan(run, ScanRequest{FirstStep: firstStep, LastStep: run.lastStep, AsStored: true})
		scan.isSummary, scan.knownClocks = true, knownClocks
		subscription.maxBytes = maxBacklogBytes + backlogBytesPerAgent*int(scan.agentCount)
		if count := int64(len(knownClocks)); count > 0 && count != scan.agentCount && !run.hasBirths {
			return newArgumentError("known_clocks has %d bytes, but the shard has %d agents", count, scan.agentCount)
		}
		response, err := store.addSubscription(scan, subscription)
		if err != nil {
			return err
		}
		defer store.removeSubscription(run, subscription)

		if len(knownClocks) > 0 {
			scan.selectAdvancedAgents()
		} else if firstStep == run.firstStep && firstStep > 0 {
			if err := store.sendCarriedKeys(run, send); err != nil {
				return err
			}
		}
		err = scan.sendChunks(func(chunk []byte) error { return send(&pb.FollowResponse{Records: chunk}) })
		for err == nil {
			err = send(response)
			if err == nil {
				response, err = store.waitForResponse(ctx, run, subscription)
			}
		}
		return err
	})
}

// selectAdvancedAgents makes a resumed stream cost what it sends, however many steps lie above FirstStep.
func (scan *scan) selectAdvancedAgents() {
	agents := []world.AgentIndex{}
	for rank := range scan.agentCount {
		agent := scan.getKey(rank).Agent
		if first, last := scan.getStepRange(agent); first <= last {
			agents = append(agents, agent)
		}
	}
	scan.agents, scan.agentCount = agents, int64(len(agents))
}

// addSubscription limits scan to the stored records, and returns the response that follows them.
// Between two batches, the clocks separate those from the records that the subscription
// receives, so no Pebble snapshot is needed.
func (store *Store) addSubscription(scan *scan, subscription *subscription) (*pb.FollowResponse, error) {
	store.applyMutex.Lock()
	defer store.applyMutex.Unlock()
	store.mutex.Lock()
	defer store.mutex.Unlock()
	run := scan.run
	if err := run.checkSaved(world.AgentStep{Agent: AllAgents, Step: scan.FirstStep}); err != nil {
		return nil, err
	}
	scan.copyLives()
	scan.excludeUnsavedSteps()
	run.subscriptions[subscription] = struct{}{}
	return store.drainBacklog(run, subscription)
}

func (store *Store) removeSubscription(run *run, subscription *subscription) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	delete(run.subscriptions, subscription)
}

func (store *Store) waitForResponse(
	ctx context.Context, run *run, subscription *subscription,
) (*pb.FollowResponse, error) {
	select {
	case <-subscription.changed:
	case <-subscription.fenceChanged:
	case <-time.After(heartbeatInterval):
	case <-ctx.Done():
	case <-run.lifetime.Done():
	case <-store.lifetime.Done():
	}
	if err := cmp.Or(ctx.Err(), context.Cause(run.lifetime), store.getStopCause()); err != nil {
		return nil, err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.drainBacklog(run, subscription)
}

// drainBacklog requires store.mutex.
func (store *Store) drainBacklog(run *run, subscription *subscription) (*pb.FollowResponse, error) {
	if subscription.overflowed {
		return nil, ErrBacklogExceeded
	}
	response := &pb.FollowResponse{Records: subscription.backlog, Progress: run.buildProgress(store.appliedTerm)}
	subscription.backlog, subscription.fenceChanged = nil, run.fenceChanged
	return response, nil
}
