package worker

import (
	"context"
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/rpc/routing"
	"outstep/internal/worker/calltable"
	"outstep/internal/worker/model"
	"outstep/internal/world"
)

const (
	// maxCachedIDCount applies to one run. An entry takes about 150 bytes.
	maxCachedIDCount = 32 << 10
	// An idBatch takes no further call's ids once it has maxBatchIDCount.
	maxBatchIDCount = 8 << 10
)

// callLookupService repeats call until a server answers or ctx ends. Each attempt asks the leader of another shard.
func (task *task) callLookupService(ctx context.Context, call func(grpc.ClientConnInterface) error) error {
	router, backoff := task.session.worker.router, routing.NewRequestBackoff()
	shard := task.Shard
	if router.NeedsTunnel() { // A lookup reads other shards, and only the coordinator has tunnels.
		shard = 0
	}
	for ; ; shard = (shard + 1) % task.session.link.ShardCount {
		err := call(router.GetLeaderConnection(shard))
		switch status.Code(err) {
		case codes.OK, codes.NotFound, codes.FailedPrecondition, codes.InvalidArgument:
			return err
		default:
		}
		if !backoff.Wait(ctx) {
			return fmt.Errorf("%w: %w", errFetchTimeout, err)
		}
	}
}

// fetchInbox reads the inbox that the task omits. fetchTimeout covers only the wait for a response, since a full inbox
// takes longer on a slow link. A socket that stops delivering it is closed by its own timeout.
func (task *task) fetchInbox(ctx context.Context, request *request) error {
	ctx, timer, cancel := inactivity.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var recipientID string
	if task.settings.GetSpec().HasBirths() {
		recipientID = request.Agent.ID
	}
	err := task.callLookupService(ctx, func(connection grpc.ClientConnInterface) error {
		list, method := new(pb.MessageList), rpc.LookupService_MergeMessages_FullMethodName
		err := invokeLargeRead(ctx, connection, timer, method, &pb.ReadMessagesRequest{
			Run: &pb.ShardRun{RunUid: uint64(task.Run)}, Generation: task.Generation, RecipientId: recipientID,
			FirstStep: task.settings.GetSpec().GetFirstStep(),
			Cursors:   []*pb.MailboxKey{pb.NewMailboxKey(task.Agent, *task.input.InboxCursor)},
			LastStep:  int32(task.Step - task.settings.GetSpec().ResolveMessageDelay()),
		}, list)
		request.Inbox, request.inboxBacklog = list.SplitInbox()
		return err
	})
	if err != nil {
		return fmt.Errorf("cannot read the inbox: %w", err)
	}
	return nil
}

// invokeLargeRead suspends timer while the response arrives. It makes the unary call as a stream to see that begin.
func invokeLargeRead(
	ctx context.Context, connection grpc.ClientConnInterface, timer *inactivity.Timer,
	method string, request, response any,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, method)
	if err != nil {
		return err
	}
	if err := stream.SendMsg(request); err != nil {
		return err
	}
	if header, _ := stream.Header(); header != nil { // RecvMsg returns any error.
		timer.Stop()
		defer timer.Reset()
	}
	return stream.RecvMsg(response)
}

// idCache resolves the ids that the responses of one run name. One request is in flight, and the ids that are
// missed meanwhile form the next. The zero value is ready for use.
type idCache struct {
	// requestMutex is held during a request.
	requestMutex sync.Mutex

	// mutex guards the fields below, which may be nil.
	mutex     sync.Mutex
	agents    *simplelru.LRU[idKey, world.AgentIndex]
	nextBatch *idBatch
}

// idKey has a generation only in a run with births, where a rewind can discard an id.
type idKey struct {
	generation uint64
	id         string
}

func (task *task) getIDGeneration() uint64 {
	if task.settings.GetSpec().HasBirths() {
		return task.Generation
	}
	return 0
}

// idBatch is one request, which the first caller of once starts. done is closed once agents and err are set.
type idBatch struct {
	ids    []string
	once   sync.Once
	done   chan struct{}
	agents []int32
	err    error
}

// FindAgents implements model.AgentFinder. It waits through any outage, since the response that names ids is paid
// for, and fails only if the call is aborted, or the run or the worker has ended.
func (task *task) FindAgents(ids []string) (map[string]world.AgentIndex, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	cache, found := &task.settings.idCache, make(map[string]world.AgentIndex, len(ids))
	batch, first, end := cache.findOrEnqueue(task.getIDGeneration(), ids, found)
	if batch == nil {
		return found, nil
	}
	if err := task.waitForBatch(batch); err != nil {
		return nil, err
	}
	maxCachedResult := int32(world.MaxAgentCount)
	if task.settings.GetSpec().HasBirths() {
		maxCachedResult = 0 // A rollback may remove a birth within this generation.
	}
	cache.addResults(task.getIDGeneration(), batch, first, end, found, maxCachedResult)
	return found, nil
}

// addResults adds the results for batch.ids[first:end] to found, and caches those from 0 to maxCachedResult.
func (cache *idCache) addResults(
	generation uint64, batch *idBatch, first, end int, found map[string]world.AgentIndex, maxCachedResult int32,
) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for index := first; index < end; index++ {
		id, result := batch.ids[index], batch.agents[index]
		if result >= 0 || world.Step(result) == model.UndecidedStep {
			found[id] = world.AgentIndex(result)
		}
		if 0 <= result && result <= maxCachedResult {
			cache.agents.Add(idKey{generation, id}, world.AgentIndex(result))
		}
	}
}

// waitForBatch returns early if the call is aborted, because its report frees a slot and precedes every barrier.
func (task *task) waitForBatch(batch *idBatch) error {
	worker := task.session.worker
	batch.once.Do(func() { worker.goroutines.Go(func() { task.resolveBatch(batch) }) })
	ctx, cancel := context.WithCancel(worker.ctx)
	defer cancel()
	worker.updateTable(func(*calltable.Table) {
		cancelAttempt := task.cancel
		task.cancel = func() {
			cancelAttempt()
			cancel()
		}
		if isReleased := task.Payload == nil; isReleased {
			cancel()
		}
	})
	if !contexts.Receive(ctx, batch.done) {
		task.isLookupCanceled = true
		return ctx.Err()
	}
	return batch.err
}

// findOrEnqueue adds the cached ids to found, and the others, if any, to batch.ids[first:end].
func (cache *idCache) findOrEnqueue(
	generation uint64, ids []string, found map[string]world.AgentIndex,
) (batch *idBatch, first, end int) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.agents == nil {
		cache.agents, _ = simplelru.NewLRU[idKey, world.AgentIndex](maxCachedIDCount, nil) // The size is positive.
	}
	var missedIDs []string
	for _, id := range ids {
		if agent, isCached := cache.agents.Get(idKey{generation, id}); isCached {
			found[id] = agent
		} else {
			missedIDs = append(missedIDs, id)
		}
	}
	if missedIDs == nil {
		return nil, 0, 0
	}
	if cache.nextBatch == nil || len(cache.nextBatch.ids) >= maxBatchIDCount {
		cache.nextBatch = &idBatch{done: make(chan struct{})}
	}
	batch = cache.nextBatch
	batch.ids = append(batch.ids, missedIDs...)
	return batch, len(batch.ids) - len(missedIDs), len(batch.ids)
}

func (task *task) resolveBatch(batch *idBatch) {
	defer close(batch.done)
	cache := &task.settings.idCache
	cache.requestMutex.Lock()
	defer cache.requestMutex.Unlock()
	cache.mutex.Lock()
	if cache.nextBatch == batch {
		cache.nextBatch = nil
	}
	cache.mutex.Unlock()
	findAgents := func(connection grpc.ClientConnInterface) error {
		ctx, cancel := context.WithTimeout(task.session.worker.ctx, fetchTimeout)
		defer cancel()
		client := rpc.NewLookupServiceClient(connection)
		response, err := client.FindAgents(ctx, &pb.FindAgentsRequest{
			RunUid: uint64(task.Run), Ids: batch.ids, InheritedIdCount: task.settings.GetSpec().GetInheritedIdCount(),
			HasBirths: task.settings.GetSpec().HasBirths(),
		})
		batch.agents = response.GetAgents()
		if err == nil && len(batch.agents) != len(batch.ids) {
			return fmt.Errorf("received %d indexes for %d ids", len(batch.agents), len(batch.ids))
		}
		return err
	}
	batch.err = task.callLookupService(task.session.worker.ctx, findAgents)
}
