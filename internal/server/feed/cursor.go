package feed

import (
	"context"
	"errors"
	"io"
	"time"

	"outstep/internal/pb"
	"outstep/internal/rpc/projection"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

// Selection names the records that a viewer follows.
type Selection struct {
	FirstStep world.Step
	// Agent, unless zero, selects one agent, whose records do not wait for those of the others. It must exist at
	// FirstStep.
	Agent query.Life
	// Fields is the result of projection.SelectFields for FieldNames.
	Fields     []*projection.Field
	FieldNames string
	// Checkpoint is that of the viewer's earlier cursor, whose history this one must continue.
	Checkpoint Checkpoint
}

// Cursor is one viewer's position in a feed. It is not safe for concurrent use.
type Cursor struct {
	hub     *Hub
	feed    *feed
	next    pageKey
	encoder recordEncoder
	// read is the pending read of next, or nil.
	read          *pageRead
	hasAgentEnded bool
	lastRecord    recordMark
}

// OpenCursor returns a cursor that sees every step that was complete before the call. The caller must close it.
func (hub *Hub) OpenCursor(ctx context.Context, run *pb.Run, selection Selection) (*Cursor, error) {
	ids, err := hub.cluster.GetAgentIDs(ctx, world.RunUID(run.GetUid()))
	if err != nil {
		return nil, err
	}
	joined := hub.joinFeed(run)
	cursor := &Cursor{hub: hub, feed: joined, encoder: recordEncoder{selection.Fields, ids}, next: pageKey{
		feedID: joined.id, first: world.AgentStep{Step: selection.FirstStep}, fieldNames: selection.FieldNames,
		agent: selection.Agent,
	}}
	latest, err := joined.waitForNewPoll(ctx)
	if err == nil {
		err = hub.checkSameHistory(ctx, selection.Checkpoint, latest)
	}
	if err == nil && cursor.next.isSingleAgent() {
		err = cursor.checkSameRecord(ctx, latest, selection.Checkpoint.lastRecord)
	}
	if err != nil {
		cursor.Close()
		return nil, err
	}
	return cursor, nil
}

// Close releases the feed.
func (cursor *Cursor) Close() { cursor.hub.leaveFeed(cursor.feed) }

// GetCheckpoint covers every step that ReadPage has returned.
func (cursor *Cursor) GetCheckpoint() Checkpoint {
	checkpoint := cursor.feed.latest.Load().Checkpoint
	checkpoint.lastRecord = cursor.lastRecord
	return checkpoint
}

// IsEnding reports whether the run is completed or canceled, so that ReadPage waits for no call.
func (cursor *Cursor) IsEnding() bool { return cursor.feed.latest.Load().hasEnded }

// ReadPage returns the next page, or nil if that is not at hand within timeout. It returns io.EOF after the last
// page of a completed or canceled run, or of a removed agent.
func (cursor *Cursor) ReadPage(ctx context.Context, timeout time.Duration) (*Page, error) {
	var expiry <-chan time.Time
	for feed := cursor.feed; feed.ctx.Err() == nil; {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		latest := feed.latest.Load()
		lastStep := latest.completeStep
		if cursor.next.isSingleAgent() {
			lastStep = world.Step(latest.run.GetSpec().GetSteps())
		}
		var change <-chan struct{} = latest.superseded
		var page *Page
		switch {
		case cursor.hasAgentEnded:
			return nil, io.EOF
		case cursor.read != nil:
		case cursor.next.first.Step <= lastStep:
			page, cursor.read = cursor.hub.pages.findPage(feed, latest, cursor.next, cursor.encoder)
		case latest.hasEnded:
			return nil, io.EOF
		}
		if page != nil {
			cursor.advancePast(page)
			return page, nil
		}
		if cursor.read != nil {
			change = cursor.read.done
		}
		if timeout <= 0 {
			return nil, nil
		}
		if expiry == nil {
			expiry = time.After(timeout)
		}
		select {
		case <-change:
			if page, err := cursor.finishRead(); page != nil || err != nil {
				return page, err
			}
		case <-feed.ctx.Done():
		case <-expiry:
			return nil, nil
		case <-ctx.Done():
		}
	}
	return nil, context.Cause(cursor.feed.ctx)
}

func (cursor *Cursor) advancePast(page *Page) {
	cursor.next, cursor.hasAgentEnded = cursor.next.getSuccessor(page), page.endsAgent
	cursor.lastRecord = recordMark{page.Step, page.recordDigest}
}

// finishRead takes the outcome of a read that is done, if the cursor has one.
func (cursor *Cursor) finishRead() (*Page, error) {
	read := cursor.read
	cursor.read = nil
	switch {
	case read == nil:
		return nil, nil
	case cursor.feed.ctx.Err() != nil:
		return nil, context.Cause(cursor.feed.ctx)
	case errors.Is(read.err, io.EOF) && !cursor.feed.latest.Load().hasEnded: // The run has been extended.
		return nil, nil
	case read.page != nil:
		cursor.advancePast(read.page)
	}
	return read.page, read.err
}
