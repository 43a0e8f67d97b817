package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
)

const (
	// A new leader refuses streams until it has applied an entry of its term, so retries begin quickly.
	minReconnectDelay = 10 * time.Millisecond
	maxReconnectDelay = 250 * time.Millisecond
	// failureCountToLog exceeds the failures that an ordinary failover causes.
	failureCountToLog = 16
	// relayDelay is how long only the direct path is probed. It covers the
	// transport's reconnect backoff, so a restarted leader is reached directly.
	relayDelay   = 600 * time.Millisecond
	probeTimeout = 1500 * time.Millisecond
	// responseDelayBeforeProbe exceeds the delay of a SaveResponse.
	responseDelayBeforeProbe = 750 * time.Millisecond
)

var (
	errLeaderChanged = errors.New("the shard has a new leader")
	errLeaderSilent  = errors.New("the leader does not answer")
)

// path reaches one node through one server, which is either that node or a relay.
type path struct {
	nodeID  uint64
	server  *server
	relayed bool
}

func (path path) addTarget(ctx context.Context) context.Context {
	if path.relayed {
		return transport.WithTarget(ctx, path.nodeID)
	}
	return ctx
}

// probe reports whether the expected node answers within probeTimeout. The
// answer needs neither a disk nor a quorum, so an overloaded node still passes.
func (path path) probe(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	stream, err := rpc.NewShardServiceClient(path.server.connection).WatchRouting(path.addTarget(ctx), &emptypb.Empty{}, grpc.WaitForReady(true))
	if err != nil {
		return false
	}
	routing, err := stream.Recv()
	return err == nil && routing.GetNodeId() == path.nodeID
}

// findPath returns the first path to nodeID that answers a probe. Relays are
// probed after relayDelay, or at once if no server can be that node.
func (router *router) findPath(ctx context.Context, nodeID uint64) (path, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		probes sync.WaitGroup
		first  sync.Once
		found  path
	)
	startProbe := func(candidate path, delay time.Duration) {
		probes.Go(func() {
			if contexts.Sleep(ctx, delay) && candidate.probe(ctx) {
				first.Do(func() { found = candidate })
				cancel()
			}
		})
	}
	var delay time.Duration
	for _, server := range router.servers {
		if knownID := server.nodeID.Load(); knownID == nodeID || knownID == 0 {
			startProbe(path{nodeID: nodeID, server: server}, 0)
			delay = relayDelay
		}
	}
	for _, server := range router.servers {
		if server.nodeID.Load() != nodeID {
			startProbe(path{nodeID: nodeID, server: server, relayed: true}, delay)
		}
	}
	probes.Wait()
	if found.server == nil {
		return path{}, fmt.Errorf("node %d answers neither directly nor through a relay", nodeID)
	}
	return found, nil
}

// link is a verified path to a shard's leader.
type link struct {
	path
	shardCount int
	// ctx ends when the link fails or another node becomes leader.
	ctx  context.Context
	fail context.CancelCauseFunc
}

// followLeader calls serve with one link to the shard's leader after another, until ctx ends.
func (router *router) followLeader(ctx context.Context, shard int, purpose string, serve func(*link) error) {
	delay, failedRoute, failureCount := minReconnectDelay, route{}, 0
	for {
		current, ok := router.waitForRoute(ctx, shard, func(next route) bool { return next.leader != 0 })
		if !ok {
			return
		}
		startTime := time.Now()
		err := router.serveRoute(ctx, shard, current, serve)
		if current != failedRoute {
			failedRoute, failureCount = current, 0
		}
		if failureCount++; failureCount == failureCountToLog {
			slog.Warn("requests to the leader keep failing; retrying", "purpose", purpose, "shard", shard, "leader", current.leader, "error", err)
		}
		if time.Since(startTime) > maxReconnectDelay {
			delay = minReconnectDelay
		}
		backoffContext, cancel := context.WithTimeout(ctx, addJitter(delay))
		delay = min(2*delay, maxReconnectDelay)
		if _, changed := router.waitForRoute(backoffContext, shard, func(next route) bool { return next != current }); changed {
			delay = minReconnectDelay
		}
		cancel()
	}
}

func (router *router) serveRoute(ctx context.Context, shard int, current route, serve func(*link) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() {
		// Only proof of a successor ends the link: closing a session with a
		// coordinator that is still leader would make it repeat the running calls.
		isSuccessor := func(next route) bool { return next.term > current.term && next.leader != current.leader }
		if _, ok := router.waitForRoute(ctx, shard, isSuccessor); ok {
			fail(errLeaderChanged)
		}
	}()
	path, err := router.findPath(ctx, current.leader)
	if err == nil {
		err = serve(&link{path: path, shardCount: current.shardCount, ctx: ctx, fail: fail})
	}
	return cmp.Or(context.Cause(ctx), err)
}

// watchdog fails a link whose leader has become silent, and keeps one whose
// leader is merely slow: resending to an overloaded leader would add to its load.
type watchdog struct {
	mutex sync.Mutex
	timer *time.Timer
	armed bool
}

func newWatchdog(link *link) *watchdog {
	watchdog := &watchdog{}
	watchdog.timer = time.AfterFunc(time.Hour, func() {
		if !link.probe(link.ctx) {
			link.fail(errLeaderSilent)
			return
		}
		watchdog.mutex.Lock()
		defer watchdog.mutex.Unlock()
		if watchdog.armed {
			watchdog.timer.Reset(responseDelayBeforeProbe)
		}
	})
	watchdog.timer.Stop()
	return watchdog
}

// reset restarts the delay before the next probe if a response is outstanding, and otherwise stops probing.
func (watchdog *watchdog) reset(responseOutstanding bool) {
	watchdog.mutex.Lock()
	defer watchdog.mutex.Unlock()
	if watchdog.armed = responseOutstanding; responseOutstanding {
		watchdog.timer.Reset(responseDelayBeforeProbe)
	} else {
		watchdog.timer.Stop()
	}
}
