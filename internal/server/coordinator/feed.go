package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
	"outstep/internal/world"
)

// feedTimeout is three heartbeats of an idle Follow stream.
const feedTimeout = 1500 * time.Millisecond

// savedStep is the part of a record that scheduling needs. It owns its bytes.
type savedStep struct {
	world.AgentStep
	position        world.Position
	public, private world.Value
}

// feed delivers a run's saved steps from every shard to the loop. A lagging feed
// only makes agents look slower, which blocks more steps and never fewer.
type feed struct {
	coordinator *coordinator
	uid         world.RunUID
	agentCount  int
}

// followRun loads the run at its lowest clock and starts one stream for each
// shard. The work depends on the range of clocks, not on the length of the run.
func (feed *feed) followRun(ctx context.Context) {
	coordinator := feed.coordinator
	if retryUntilDone(ctx, "load run", func() error { return feed.loadRun(ctx) }) != nil {
		return
	}
	for shard := range coordinator.shardCount {
		stream := &shardStream{feed: feed, shard: shard}
		coordinator.tasks.Go(func() {
			_ = retryUntilDone(ctx, fmt.Sprintf("follow shard %d", shard), func() error { return stream.deliverSteps(ctx) })
		})
	}

	// A result that was acknowledged before its worker announced is in no
	// announcement, so the scoreboard must have it before any call starts.
	if waitForSignal(ctx, coordinator.workersAnnounced) != nil {
		return
	}
	if required, err := feed.readProgress(ctx); err == nil {
		coordinator.postEvent(coordinator.bindRun(feed.uid, func(run *activeRun) {
			run.requiredProgress = required
			run.startIfCurrent()
		}))
	}
}

// retryOnEachShard fails only if ctx is canceled.
func (feed *feed) retryOnEachShard(ctx context.Context, description string, operation func(*shardStream) error) error {
	var group errgroup.Group
	for shard := range feed.coordinator.shardCount {
		stream := &shardStream{feed: feed, shard: shard}
		group.Go(func() error { return retryUntilDone(ctx, description, func() error { return operation(stream) }) })
	}
	return group.Wait()
}

func (feed *feed) readProgress(ctx context.Context) ([]*pb.Progress, error) {
	progress := make([]*pb.Progress, feed.coordinator.shardCount)
	return progress, feed.retryOnEachShard(ctx, "read progress", func(stream *shardStream) (err error) {
		progress[stream.shard], err = feed.coordinator.Cluster.GetShardProgress(ctx, stream.shard, feed.uid)
		return err
	})
}

func (feed *feed) loadRun(ctx context.Context) error {
	coordinator := feed.coordinator
	ids, err := coordinator.Cluster.GetAgentIDs(ctx, feed.uid)
	if err != nil {
		return err
	}
	progress, err := feed.readProgress(ctx)
	if err != nil {
		return err
	}
	lowestClock := world.Step(pb.SumProgress(progress).GetMinStep())
	initial := make([]savedStep, feed.agentCount)
	err = feed.retryOnEachShard(ctx, "load agents", func(stream *shardStream) error {
		return stream.receiveSteps(ctx, lowestClock, func(steps []savedStep, progress *pb.Progress) bool {
			for _, saved := range steps {
				if saved.Step > lowestClock {
					return false
				}
				initial[saved.Agent] = saved
			}
			return progress == nil
		})
	})
	if err != nil {
		return err
	}
	for agent, saved := range initial {
		if saved.AgentStep != (world.AgentStep{Agent: world.AgentIndex(agent), Step: lowestClock}) {
			return fmt.Errorf("run %s: agent %d has no record at step %d", feed.uid, agent, lowestClock)
		}
	}
	coordinator.postEvent(coordinator.bindRun(feed.uid, func(run *activeRun) {
		run.loadAgents(ids, initial, &coordinator.valueBudgets)
	}))
	return nil
}

// shardStream reads from a shard's leader, so a slow follower does not set the pace.
type shardStream struct {
	*feed
	shard int
	// paths[0] is the node through which the next stream reaches leader.
	leader uint64
	paths  []uint64
}

// selectPath returns the leader itself at first, and after each failure the next
// node that has its own link to the leader.
func (stream *shardStream) selectPath(route *pb.ShardRoute, selfID uint64) uint64 {
	if stream.leader != route.GetLeader() {
		stream.leader, stream.paths = route.GetLeader(), []uint64{route.GetLeader()}
		for _, node := range route.GetReplicas() {
			if node != stream.leader && node != selfID && stream.leader != selfID {
				stream.paths = append(stream.paths, node)
			}
		}
	}
	node := stream.paths[0]
	stream.paths = append(stream.paths[1:], node)
	return node
}

// deliverSteps passes steps to the loop until the stream fails.
func (stream *shardStream) deliverSteps(ctx context.Context) error {
	coordinator := stream.coordinator
	var lowestClock world.Step
	err := coordinator.executeEvent(coordinator.bindRun(stream.uid, func(run *activeRun) {
		lowestClock = run.board.GetLowestClock()
	}))
	if err != nil {
		return err
	}
	return stream.receiveSteps(ctx, lowestClock, func(steps []savedStep, progress *pb.Progress) bool {
		coordinator.postEvent(coordinator.bindRun(stream.uid, func(run *activeRun) {
			coordinator.applySteps(run, stream.shard, steps, progress)
		}))
		return true
	})
}

// receiveSteps calls handle for each message of one Follow stream until it returns false.
func (stream *shardStream) receiveSteps(
	ctx context.Context, firstStep world.Step, handle func([]savedStep, *pb.Progress) bool,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	route, err := stream.watchLeader(ctx, cancel)
	if err != nil {
		return err
	}
	node := stream.selectPath(route, stream.coordinator.Cluster.GetRouting().GetNodeId())

	watchdog := time.AfterFunc(feedTimeout, func() { cancel(fmt.Errorf("node %d sent nothing for %s", node, feedTimeout)) })
	defer watchdog.Stop()
	responses, err := rpc.NewShardServiceClient(stream.coordinator.Peers.GetConnection(node)).Follow(
		transport.WithTarget(ctx, route.GetLeader()),
		&pb.FollowRequest{Run: &pb.ShardRun{Shard: int32(stream.shard), RunUid: uint64(stream.uid)}, FirstStep: int32(firstStep)})
	for err == nil {
		var response *pb.FollowResponse
		if response, err = responses.Recv(); err != nil {
			break
		}
		watchdog.Stop()
		var steps []savedStep
		if steps, err = stream.decodeSteps(response.GetRecords()); err == nil && !handle(steps, response.GetProgress()) {
			return nil
		}
		watchdog.Reset(feedTimeout)
	}
	return errors.Join(context.Cause(ctx), err)
}

// watchLeader waits until the shard has a leader, and calls cancel when it gets another.
func (stream *shardStream) watchLeader(ctx context.Context, cancel context.CancelCauseFunc) (*pb.ShardRoute, error) {
	waitForLeader := func(excluded uint64) (*pb.ShardRoute, error) {
		for {
			routing, changed := stream.coordinator.Host.GetRouting()
			if route := routing.GetShards()[stream.shard]; route.GetLeader() != 0 && route.GetLeader() != excluded {
				return route, nil
			}
			if err := waitForSignal(ctx, changed); err != nil {
				return nil, err
			}
		}
	}
	route, err := waitForLeader(0)
	go func() {
		if next, err := waitForLeader(route.GetLeader()); err == nil {
			cancel(fmt.Errorf("node %d is the new leader", next.GetLeader()))
		}
	}()
	return route, err
}

func (feed *feed) decodeSteps(batch []byte) (steps []savedStep, err error) {
	for record := new(world.Record); len(batch) > 0; {
		if batch, err = world.DecodeRecord(batch, record); err != nil {
			return nil, err
		}
		if int(record.Agent) >= feed.agentCount {
			return nil, fmt.Errorf("record of agent %d in a run of %d agents", record.Agent, feed.agentCount)
		}
		// The copies keep one small value from pinning the whole batch.
		record.Public.Bytes, record.Private.Bytes = bytes.Clone(record.Public.Bytes), bytes.Clone(record.Private.Bytes)
		steps = append(steps, savedStep{record.AgentStep, record.Position, record.Public, record.Private})
	}
	return steps, nil
}
