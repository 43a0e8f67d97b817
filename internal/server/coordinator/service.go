// Package coordinator connects the pure scheduler to the cluster. On the leader
// of shard 0 it follows the saved steps of every shard, holds the workers'
// sessions, and writes the catalog of runs and the worker roster.
//
// Everything else that it knows is soft state, rebuilt in each term. A deposed
// coordinator can repeat a call but cannot cause a wrong record, because every
// input that it sends consists of saved states.
package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
	"outstep/internal/server/query"
	"outstep/internal/storage/replica"
)

// retryInterval separates attempts at an operation that failed for want of a leader.
const retryInterval = 50 * time.Millisecond

// electionGrace is how long a request waits for this server to become the
// coordinator. Clients learn of a new leader slightly before it can serve.
const electionGrace = 200 * time.Millisecond

var errNotCoordinator = status.Error(codes.Unavailable, "this server is not the coordinator")

// Config holds the parts of a server that the coordinator uses.
type Config struct {
	Host    *replica.Host
	Cluster *query.Cluster
	Peers   *transport.Peers
}

// Service implements rpc.CoordinatorServiceServer on every server.
type Service struct {
	rpc.UnimplementedCoordinatorServiceServer
	config Config

	mutex   sync.Mutex
	current *coordinator  // nil unless this server coordinates
	changed chan struct{} // closed when current changes
}

// NewService returns a service that refuses requests until Run gains leadership.
func NewService(config Config) *Service {
	return &Service{config: config, changed: make(chan struct{})}
}

// Run coordinates whenever this server leads shard 0, until ctx is canceled.
func (service *Service) Run(ctx context.Context) {
	group := service.config.Host.GetGroup(0)
	for group != nil && ctx.Err() == nil {
		term, isLeader, changed := group.GetLeadership()
		if !isLeader {
			_ = waitForSignal(ctx, changed)
			continue
		}
		termCtx, stop := context.WithCancelCause(ctx)
		go func() {
			for currentTerm := term; isLeader && currentTerm == term && waitForSignal(termCtx, changed) == nil; {
				currentTerm, isLeader, changed = group.GetLeadership()
			}
			stop(errNotCoordinator)
		}()
		coordinator := newCoordinator(termCtx, stop, service.config, term)
		service.coordinateTerm(coordinator)
		coordinator.tasks.Wait() // Not deferred: a panic must end the process, so that another server takes over.
		slog.Info("coordinator stopped", "term", term, "cause", context.Cause(termCtx))
		contexts.Sleep(ctx, retryInterval)
	}
}

func (service *Service) coordinateTerm(coordinator *coordinator) {
	if err := coordinator.restoreState(); err != nil {
		coordinator.stop(err)
		return
	}
	slog.Info("coordinator started", "term", coordinator.term)
	service.setCoordinator(coordinator)
	defer service.setCoordinator(nil)
	coordinator.runLoop()
}

func (service *Service) setCoordinator(coordinator *coordinator) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	close(service.changed)
	service.current, service.changed = coordinator, make(chan struct{})
}

func (service *Service) getCoordinator(ctx context.Context) (*coordinator, error) {
	ctx, cancel := context.WithTimeout(ctx, electionGrace)
	defer cancel()
	for {
		service.mutex.Lock()
		current, changed := service.current, service.changed
		service.mutex.Unlock()
		if current != nil {
			return current, nil
		}
		if waitForSignal(ctx, changed) != nil {
			return nil, errNotCoordinator
		}
	}
}

func waitForSignal[T any](ctx context.Context, signal <-chan T) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// notify wakes the receiver of a channel with capacity 1.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// retryUntilDone repeats operation until it succeeds or ctx is canceled.
func retryUntilDone(ctx context.Context, description string, operation func() error) error {
	for attempt := 1; ; attempt++ {
		err := operation()
		if err == nil {
			return nil
		}
		if !contexts.Sleep(ctx, retryInterval) {
			return context.Cause(ctx)
		}
		if attempt&(attempt-1) == 0 {
			slog.Warn("retrying", "operation", description, "attempt", attempt, "error", err)
		}
	}
}
