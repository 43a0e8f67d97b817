package query

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

const (
	// maxMessageReadCount bounds the concurrent calls of MergeMessages, each of which may hold 4 MiB for each shard.
	maxMessageReadCount = 16
	// maxCursorsPerRead bounds the work of one request to a shard, which must stay far below unavailableTimeout: a
	// replica cannot cancel it, and the next attempt starts again.
	maxCursorsPerRead = 256
)

// MergeMessages is ShardService.ReadMessages over all shards, and sets each sender's id. The request's generation ties
// it to one history.
func (cluster *Cluster) MergeMessages(ctx context.Context, request *pb.ReadMessagesRequest) (*pb.MessageList, error) {
	list, _, err := cluster.mergeServedMessages(ctx, request)
	return list, err
}

func (cluster *Cluster) mergeServedMessages(
	ctx context.Context, request *pb.ReadMessagesRequest,
) (*pb.MessageList, []servedData, error) {
	if request.GetRecipientId() != "" && len(request.GetCursors()) == 1 {
		return cluster.mergeEnvelopes(ctx, request)
	}
	ids, err := cluster.GetAgentIDs(ctx, world.RunUID(request.GetRun().GetRunUid()))
	if err != nil {
		return nil, nil, err
	}
	merged, served, err := cluster.mergeIndexPage(ctx, request)
	for _, message := range merged {
		if message.GetFrom() == "" {
			message.From = ids[message.GetKey().GetSender()]
		}
	}
	return &pb.MessageList{Messages: merged}, served, err
}

// mergeIndexPage returns the first page of the shards' message indexes.
func (cluster *Cluster) mergeIndexPage(
	ctx context.Context, request *pb.ReadMessagesRequest,
) (_ []*pb.Message, served []servedData, _ error) {
	run := &pb.Run{Uid: request.GetRun().GetRunUid(), RewindGeneration: request.GetRun().GetRewindGeneration()}
	ids, err := cluster.GetAgentIDs(ctx, world.RunUID(run.GetUid()))
	if err != nil {
		return nil, nil, err
	}
	if err := cluster.messageReads.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer cluster.messageReads.Release(1)
	type servedList struct {
		*pb.MessageList
		source shardReader
	}
	var merged []*pb.Message
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for shard := range min(cluster.GetShardCount(), len(ids)) {
		read := func(ctx context.Context, reader shardReader) (servedList, error) {
			list, err := reader.ReadMessages(ctx, &pb.ReadMessagesRequest{
				Run: newRecordSource(shard, run), Generation: request.GetGeneration(),
				Cursors: request.GetCursors(), LastStep: request.GetLastStep(),
			})
			return servedList{list, reader}, err
		}
		group.Go(func() error {
			list, err := readShard(ctx, cluster, shard, 0, read)
			mutex.Lock()
			defer mutex.Unlock()
			merged = append(merged, list.GetMessages()...)
			served = append(served, servedData{shard, list.source, list.GetOpening()})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	slices.SortFunc(merged, func(a, b *pb.Message) int { return a.GetKey().Compare(b.GetKey()) })
	return slices.Clone(merged[:min(len(merged), pb.MessagePageSize)]), served, nil
}

// ReadMessages returns the first page of the messages from each of cursors on that were sent by lastStep.
func (cluster *Cluster) ReadMessages(
	ctx context.Context, run *pb.Run, lastStep world.Step, cursors ...*pb.MailboxKey,
) (*pb.MessageList, error) {
	return cluster.readMessagesAfter(ctx, run, nil, "", lastStep, cursors...)
}

// ReadMessagesTo is ReadMessages for one recipient of a run with births.
func (cluster *Cluster) ReadMessagesTo(
	ctx context.Context, run *pb.Run, recipientID string, lastStep world.Step, cursor world.MessageKey,
) (*pb.MessageList, error) {
	return cluster.readMessagesAfter(ctx, run, nil, recipientID, lastStep, pb.NewMailboxKey(0, cursor))
}

// readMessagesAfter is ReadMessages, but also fails unless the messages and earlier belong to one history.
func (cluster *Cluster) readMessagesAfter(
	ctx context.Context, run *pb.Run, earlier []servedData, recipientID string, lastStep world.Step,
	cursors ...*pb.MailboxKey,
) (*pb.MessageList, error) {
	checkedOpenings := cluster.startCachedComparison(ctx, run)
	request := &pb.ReadMessagesRequest{Run: newRecordSource(0, run), Cursors: cursors, LastStep: int32(lastStep)}
	if run.GetSpec().HasBirths() {
		request.RecipientId, request.FirstStep = recipientID, run.GetSpec().GetFirstStep()
	}
	list, served, err := cluster.mergeServedMessages(ctx, request)
	if err == nil {
		err = cluster.checkLookup(ctx, run, lastStep, <-checkedOpenings, slices.Concat(earlier, served))
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}

// ReadInbox returns the messages of the agent's call for step. The agent must have saved the step before, and
// every agent the step that is the message delay before.
func (cluster *Cluster) ReadInbox(
	ctx context.Context, run *pb.Run, life Life, step world.Step,
) ([]world.InboxMessage, error) {
	spec, delay := run.GetSpec(), run.GetSpec().ResolveMessageDelay()
	if delay == 0 && !spec.HasBirths() || step <= max(life.FirstStep, world.Step(spec.GetFirstStep())) {
		return nil, nil
	}
	previous, served, err := cluster.getServedRecord(ctx, run, life, step-1, 0)
	if err == nil && previous.IsRemoved {
		err = newOutsideLifeError(life.ID, step)
	}
	if err != nil || delay == 0 {
		return nil, err
	}
	cursor := previous.GetInboxCursor(world.Step(run.GetSpec().GetFirstStep()), delay)
	list, err := cluster.readMessagesAfter(ctx, run, served, life.ID, step-delay,
		pb.NewMailboxKey(life.Agent, cursor))
	inbox, _ := list.SplitInbox()
	return inbox, err
}

// ScanUndeliveredMessages visits the messages that were sent by step and that no call up to step has received, by
// recipient and then in the order of an inbox. Every agent must have saved step. With births, step must be the
// run's first, whose messages are stored by index as in any fork.
func (cluster *Cluster) ScanUndeliveredMessages(
	ctx context.Context, run *pb.Run, step world.Step, visit func(*pb.Message) error,
) error {
	delay := run.GetSpec().ResolveMessageDelay()
	if delay == 0 {
		return nil
	}
	var cursors []world.MessageKey
	scan := &api.ScanRequest{Selection: api.Selection{FirstStep: step, LastStep: step, Omitted: api.AllButPositions}}
	err := cluster.ScanSelection(ctx, run, scan, func(record *world.Record, _ []byte) error {
		cursors = append(cursors, record.GetInboxCursor(world.Step(run.GetSpec().GetFirstStep()), delay))
		return nil
	})
	for first := 0; err == nil && first < len(cursors); {
		first, err = cluster.visitMessagePage(ctx, run, step, cursors, first, visit)
	}
	return err
}

// visitMessagePage advances cursors, which is indexed by agent, and returns the agent with which to continue.
func (cluster *Cluster) visitMessagePage(
	ctx context.Context, run *pb.Run, lastStep world.Step, cursors []world.MessageKey, first int,
	visit func(*pb.Message) error,
) (next int, err error) {
	var keys []*pb.MailboxKey
	for next = first; next < min(len(cursors), first+maxCursorsPerRead); next++ {
		keys = append(keys, pb.NewMailboxKey(world.AgentIndex(next), cursors[next]))
	}
	list, err := cluster.ReadMessages(ctx, run, lastStep, keys...)
	for index, message := range list.GetMessages() {
		if index == pb.MessagePageSize-1 {
			next = int(message.GetKey().GetRecipient())
			cursors[next] = message.GetKey().GetMessageKey()
			cursors[next].SendIndex++
		}
		if err := visit(message); err != nil {
			return 0, err
		}
	}
	return next, err
}
