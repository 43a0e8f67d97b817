// Package relay terminates the sessions of workers on every server, so that the coordinator does not pay for the
// packets of each worker.
//
//	worker ──Schedule──▶ relay ──Relay: reports and tasks of all its sessions──▶ coordinator
//	                       └─────Save: small records of all its sessions───────▶ leader of each shard
//
// Within one server, both streams are function calls. A relay makes no scheduling decision and repeats nothing. To
// the worker and the coordinator it is a part of the network, because it keeps these properties of a connection:
//
//  1. A session's messages arrive in order and without gaps, until the session ends. A session has one coordinator.
//  2. A relay renews a worker's lease only when it has just heard from the coordinator.
//  3. A record is acknowledged only after the shard's leader has acknowledged it.
//  4. The coordinator sees a session closed only if the worker's connection was. The loss of a relay looks like
//     silence, which leaves its workers the time to announce their calls through another server.
package relay

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
)

// On a slow link, the end of a session waits behind its tasks, which renew the worker's lease and start calls that no
// barrier waits for. So they are discarded unless they arrive within backlogTimeout.
const backlogTimeout = 300 * time.Millisecond

// Config connects a relay to its cluster.
type Config struct {
	NodeID     uint64
	ShardCount int
	// GetCoordinator fails unless this server coordinates.
	GetCoordinator func(context.Context) (Coordinator, error)
	// OpenRelay starts a call on another server.
	OpenRelay func(ctx context.Context, nodeID uint64) (rpc.CoordinatorService_RelayClient, error)
	// Save has the shard's leader serve stream, and returns when that fails or ctx ends.
	Save func(ctx context.Context, shard int, stream SaveStream) error
}

// Relay is safe for concurrent use.
type Relay struct {
	ctx    context.Context
	config Config

	// latestSessions maps a worker id to its latest session number, until backlogTimeout after that session.
	latestSessions sync.Map
	// lateTimes maps a worker id to the time of its latest late heartbeat.
	lateTimes *lru.Cache[uint64, *time.Time]

	mutex sync.Mutex
	// upstreams has the latest for each node that a worker has named as the coordinator.
	upstreams map[uint64]*upstream
}

// New returns a relay that works until ctx ends.
func New(ctx context.Context, config Config) *Relay {
	lateTimes, _ := lru.New[uint64, *time.Time](maxSlowWorkerCount) // Fails only for a size below 1.
	return &Relay{ctx: ctx, config: config, lateTimes: lateTimes, upstreams: map[uint64]*upstream{}}
}

// ServeSession serves one session between a worker and the coordinator on nodeID.
func (relay *Relay) ServeSession(stream rpc.CoordinatorService_ScheduleServer, nodeID uint64) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if announcement := first.GetAnnouncement(); announcement == nil || announcement.GetSlotCount() < 0 {
		return status.Error(codes.InvalidArgument, "the first message needs an announcement with slot_count >= 0")
	}
	if relay.ctx.Err() != nil {
		return status.Error(codes.Unavailable, "the server is stopping")
	}
	var local Coordinator
	if nodeID == relay.config.NodeID {
		local, err = relay.config.GetCoordinator(stream.Context())
		if err != nil {
			return err
		}
	}
	workerID, number := first.GetAnnouncement().GetWorkerId(), first.GetAnnouncement().GetSessionNumber()
	relay.latestSessions.Store(workerID, number)
	err = relay.getUpstream(nodeID, local).serveSession(stream, first)
	time.AfterFunc(backlogTimeout, func() {
		if hasNoSuccessor := relay.latestSessions.CompareAndDelete(workerID, number); hasNoSuccessor {
			transport.ResetIfBacklogged(stream.Context())
		}
	})
	return err
}

// getUpstream replaces an upstream that has failed. local is nil if nodeID is another server.
func (relay *Relay) getUpstream(nodeID uint64, local Coordinator) *upstream {
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	if current := relay.upstreams[nodeID]; current != nil && current.ctx.Err() == nil {
		return current
	}
	created := relay.startUpstream(nodeID, local)
	relay.upstreams[nodeID] = created
	context.AfterFunc(created.ctx, func() {
		relay.mutex.Lock()
		defer relay.mutex.Unlock()
		if relay.upstreams[nodeID] == created {
			delete(relay.upstreams, nodeID)
		}
	})
	return created
}
