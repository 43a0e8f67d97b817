package routing

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/balance"
)

const (
	// A worker compares its server with the selected one at random intervals of up to maxBalanceInterval.
	minBalanceInterval = time.Second
	maxBalanceInterval = 5 * time.Second
	// exclusionPeriod is the time for which a server is not selected after it has failed as a relay or coordinator.
	exclusionPeriod = 5 * time.Second
)

// ErrMoved ends a session's link so that another server gets the next one.
var ErrMoved = errors.New("the session is moving to another server")

// SessionRouter spreads the sessions of many workers over the servers. It is safe for concurrent use.
type SessionRouter struct {
	router   *Router
	workerID uint64
	// relayedShare has the bits of a float64.
	relayedShare atomic.Uint64
	// failureTimes maps a node id to a time.Time.
	failureTimes sync.Map
}

// NewSessionRouter requires a router from NewWorkerRouter.
func NewSessionRouter(router *Router, workerID uint64) *SessionRouter {
	return &SessionRouter{router: router, workerID: workerID}
}

// SetRelayedShare records CoordinatorMessage.relayed_share.
func (sessions *SessionRouter) SetRelayedShare(share float64) {
	sessions.relayedShare.Store(math.Float64bits(share))
}

// FollowCoordinator is Router.FollowLeader for a worker's sessions.
func (sessions *SessionRouter) FollowCoordinator(ctx context.Context, serve func(*Link) error) {
	router := sessions.router
	router.forEachLeader(ctx, 0, "schedule", func(ctx context.Context, leader uint64, description string) {
		// A selected relay is used without a probe, so that a failover costs each worker one message.
		// Two that do not answer would take longer than the coordinator waits, so a search follows the first.
		needsSearch := false
		selectPath := func() path {
			if needsSearch {
				return path{}
			}
			return sessions.selectPath(leader)
		}
		router.followNode(ctx, leader, description, selectPath, func(link *Link) error {
			link.isSession.Store(true)
			if link.IsRelayed() {
				link.SetResponsePending(true)
			}
			go sessions.rebalanceLink(link)
			link.Fail(serve(link))
			err := context.Cause(link.ctx)
			needsSearch = !link.hasResponse()
			wasClosed := status.Code(err) == codes.Unavailable && !errors.Is(err, errUnresponsive)
			if !wasClosed && !errors.Is(err, ErrMoved) || needsSearch && ctx.Err() == nil {
				sessions.failureTimes.Store(link.path.server.nodeID.Load(), time.Now())
			}
			needsSearch = needsSearch && !wasClosed
			return err
		})
		sessions.failureTimes.Store(leader, time.Now())
	})
}

// selectPath returns the path through this worker's relay, or the zero path if it should use none.
func (sessions *SessionRouter) selectPath(leader uint64) path {
	relayedShare := math.Float64frombits(sessions.relayedShare.Load())
	paths := map[uint64]path{}
	var relayIDs []uint64
	for server, table := range sessions.router.routes.(*watchedTables).getTables() {
		id := table.GetNodeId()
		failureTime, hasFailed := sessions.failureTimes.Load(id)
		if id != leader && getRoute(table, 0) != nil &&
			(!hasFailed || time.Since(failureTime.(time.Time)) >= exclusionPeriod) {
			paths[id], relayIDs = path{leader, server, len(table.GetShards())}, append(relayIDs, id)
		}
	}
	return paths[balance.SelectRelay(sessions.workerID, relayedShare, relayIDs)]
}

// rebalanceLink fails link once another path is selected and has answered.
func (sessions *SessionRouter) rebalanceLink(link *Link) {
	for contexts.Sleep(link.ctx, minBalanceInterval+rand.N(maxBalanceInterval-minBalanceInterval)) {
		if sessions.hasBetterPath(link) {
			link.Fail(ErrMoved)
			return
		}
	}
}

func (sessions *SessionRouter) hasBetterPath(link *Link) bool {
	router, leader := sessions.router, link.NodeID
	ctx, cancel := context.WithTimeout(link.ctx, probeTimeout)
	defer cancel()
	switch selected := sessions.selectPath(leader); {
	case selected.server == link.path.server || selected.server == nil && !link.IsRelayed():
		return false
	case selected.server == nil:
		found, err := router.findPath(ctx, leader)
		return err == nil && !found.isRelayed()
	default:
		_, isUsable := router.probeFollower(ctx, selected.server, leader)
		if isUsable {
			_, isUsable = router.probeNode(ctx, leader, selected.server)
		}
		if !isUsable {
			sessions.failureTimes.Store(selected.server.nodeID.Load(), time.Now())
		}
		return isUsable
	}
}

// getTables returns the table of each server of the worker's cluster that is streaming one.
func (tables *watchedTables) getTables() map[*server]*pb.Routing {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	byServer := map[*server]*pb.Routing{}
	for _, watch := range tables.watches {
		if watch.table != nil && watch.table.GetClusterId() == tables.clusterID.Load() {
			byServer[watch.server] = watch.table
		}
	}
	return byServer
}
