// Package coordinatorserver drives a coordinator.Core on the leader of shard 0, and serves
// its gRPC interface. It performs I/O and makes no scheduling decision.
package coordinatorserver

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/rpc"
	"outstep/internal/rpc/routing"
	"outstep/internal/server/query"
	"outstep/internal/server/submission"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// electionTimeout is how long a request waits for this server to become the
// coordinator. Clients learn of a new leader slightly before it can serve.
const electionTimeout = 200 * time.Millisecond

var errNotCoordinator = status.Error(codes.Unavailable, "this server is not the coordinator")

// Service implements rpc.CoordinatorServiceServer on every server.
type Service struct {
	rpc.UnimplementedCoordinatorServiceServer
	group    *replica.Handle[*store.Store]
	cluster  *query.Cluster
	uploads  submission.Admission
	standbys *standbySet
	presence *presenceTable
	tuning   Tuning
	// failedRuns passes from one Core to the next. Only the goroutine of Run uses it.
	failedRuns map[world.RunUID]string

	mutex   sync.Mutex
	current *driver       // nil unless this server coordinates
	changed chan struct{} // closed when current changes
}

// New returns a service that refuses requests until Run gains leadership. group is shard 0.
func New(group *replica.Handle[*store.Store], cluster *query.Cluster, tuning Tuning) *Service {
	return &Service{
		group: group, cluster: cluster, uploads: submission.NewAdmission(), changed: make(chan struct{}),
		standbys: &standbySet{group: group, cluster: cluster, tuning: tuning}, tuning: tuning,
		presence: newPresenceTable(),
	}
}

// Run coordinates whenever this server leads shard 0, until ctx is canceled.
func (service *Service) Run(ctx context.Context) {
	go service.standbys.followRoster(ctx)
	for backoff := routing.NewRequestBackoff(); ctx.Err() == nil; {
		if term, isLeader, changed := service.group.GetLeadership(); isLeader {
			if _, isServing := service.group.GetStateMachine(); isServing {
				slog.Info("coordinator stopped", "term", term, "cause", service.coordinateTerm(ctx, term))
			}
			backoff.Wait(ctx)
		} else {
			contexts.Receive(ctx, changed)
		}
	}
}

func (service *Service) coordinateTerm(ctx context.Context, term uint64) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for {
			currentTerm, isLeader, changed := service.group.GetLeadership()
			if !isLeader || currentTerm != term || !contexts.Receive(ctx, changed) {
				stop(errNotCoordinator)
				return
			}
		}
	}()
	driver, err := service.newDriver(ctx, stop, term)
	if err != nil {
		return err
	}
	slog.Info("coordinator started", "term", term)
	service.setDriver(driver)
	defer service.setDriver(nil)
	driver.startResolver()
	go driver.monitorServers()
	go driver.detectCrashedWorkers(len(driver.core.ListAwaitedWorkers()))
	err = driver.runLoop()
	failure, _ := errors.AsType[*world.RunPanic](err)
	service.failedRuns = driver.core.ListFailedRuns(failure)
	return err
}

func (service *Service) setDriver(driver *driver) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	close(service.changed)
	service.current, service.changed = driver, make(chan struct{})
}

func (service *Service) getDriver(ctx context.Context) (*driver, error) {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	for {
		service.mutex.Lock()
		current, changed := service.current, service.changed
		service.mutex.Unlock()
		if current != nil {
			return current, nil
		}
		if !contexts.Receive(ctx, changed) {
			return nil, errNotCoordinator
		}
	}
}
