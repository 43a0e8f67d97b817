package archive

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/objectstore"
	"outstep/internal/world"
)

const statusTimeout = 2 * time.Second

// Config describes the archive of one server.
type Config struct {
	Bucket  objectstore.Bucket
	Cluster Cluster
	// GetLeadership is that of the local replica of shard 0.
	GetLeadership func() (term uint64, isLeading bool, changed <-chan struct{})
	// WasDeleted reports whether that replica has a record of the run's deletion.
	WasDeleted func(world.RunUID) bool
	// ReadCatalog is a linearizable read of that replica. It includes the runs that are not visible.
	ReadCatalog func(context.Context) ([]*pb.Run, []*pb.Group, error)
	// FinishDeletion drops a run with a pending deletion.
	FinishDeletion func(context.Context, world.RunUID) error
	// GetLeader returns a client for the leader of shard 0.
	GetLeader func() rpc.ArchiveServiceClient
	Tuning
}

// Tuning has the settings that only tests change. 0 selects the default.
type Tuning struct {
	Interval          time.Duration
	MaxIncrementBytes int64
}

// Service writes the archive while this server leads shard 0, and follows its status on every server.
type Service struct {
	rpc.UnimplementedArchiveServiceServer
	config Config
	// archiver is nil unless this server leads.
	archiver atomic.Pointer[archiver]

	// mutex guards the latest status, which is immutable, and the time at which the leader has sent it.
	mutex      sync.Mutex
	status     *pb.ArchiveStatus
	statusTime time.Time
}

// New returns a service that does nothing before Run.
func New(config Config) *Service {
	config.Interval = cmp.Or(config.Interval, DefaultInterval)
	return &Service{config: config, statusTime: time.Now()}
}

// Run returns once ctx has ended.
func (service *Service) Run(ctx context.Context) {
	go func() {
		for contexts.Sleep(ctx, service.config.Interval/pollsPerInterval/2) {
			service.pollStatus(ctx)
		}
	}()
	for ctx.Err() == nil {
		_, isLeading, changed := service.config.GetLeadership()
		termCtx, endTerm := context.WithCancel(ctx)
		if isLeading {
			archiver := newArchiver(service.config, time.Now().Add(-service.GetStatus().GetAge().AsDuration()))
			service.archiver.Store(archiver)
			go archiver.run(termCtx)
		}
		contexts.Receive(ctx, changed)
		service.archiver.Store(nil)
		endTerm()
	}
}

// GetArchiveStatus implements rpc.ArchiveServiceServer.
func (service *Service) GetArchiveStatus(context.Context, *emptypb.Empty) (*pb.ArchiveStatus, error) {
	if archiver := service.archiver.Load(); archiver != nil {
		if latest := archiver.getStatus(); latest != nil {
			return latest, nil
		}
	}
	return nil, status.Error(codes.Unavailable, "this server does not lead shard 0, or has not listed the runs")
}

func (service *Service) pollStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	latest, err := service.config.GetLeader().GetArchiveStatus(ctx, new(emptypb.Empty))
	service.mutex.Lock()
	defer service.mutex.Unlock()
	switch {
	case status.Code(err) == codes.Unimplemented:
		service.status = &pb.ArchiveStatus{
			Problem: "nothing is archived, because the leader of shard 0 runs without --archive",
			Age:     service.status.GetAge(), Runs: service.status.GetRuns(),
		}
	case err == nil:
		// A new leader lists each run before it has loaded its chain.
		for uid, step := range latest.GetRuns() {
			if known := service.status.GetRuns()[uid]; step.GetIsLoading() && known != nil {
				step.Step, step.RewindGeneration, step.IsLoading = known.Step, known.RewindGeneration, known.IsLoading
			}
		}
		service.status, service.statusTime = latest, time.Now()
	}
}

// GetStatus returns the leader's latest status, whose age includes the time since. It returns nil on a nil Service.
func (service *Service) GetStatus() *pb.ArchiveStatus {
	if service == nil {
		return nil
	}
	service.mutex.Lock()
	defer service.mutex.Unlock()
	age := service.status.GetAge().AsDuration() + time.Since(service.statusTime)
	return &pb.ArchiveStatus{
		Problem: service.status.GetProblem(), Age: durationpb.New(age), Runs: service.status.GetRuns(),
	}
}

// DeferDeletion makes a request to delete a run wait for the archive. It does nothing on a nil Service.
func (service *Service) DeferDeletion(request *pb.ControlRunRequest, purges bool) {
	if service != nil && request.GetAction() == pb.RunAction_RUN_ACTION_DELETE {
		request.PendingDeletion = &pb.PendingDeletion{Purges: purges, RequestTime: time.Now().UnixMilli()}
	}
}

// DescribeDeletionProblem returns "" if the pending deletion of run is about to end.
func (service *Service) DescribeDeletionProblem(run *pb.Run) string {
	problem := "the servers run without --archive"
	if status := service.GetStatus(); status != nil {
		problem = status.GetRuns()[run.GetUid()].GetDeletionProblem()
	}
	if problem == "" {
		return ""
	}
	return fmt.Sprintf("%s; `outstep delete %s` discards what the archive lacks",
		problem, world.RunUID(run.GetUid()).FormatKeptID())
}

// GetArchivedStep returns the step up to which the archive can restore run, or nil. minStep is the run's.
func (service *Service) GetArchivedStep(run *pb.Run, minStep world.Step) *world.Step {
	archived := service.GetStatus().GetRuns()[run.GetUid()]
	if archived == nil || archived.GetIsLoading() || archived.GetRewindGeneration() != run.GetRewindGeneration() {
		return nil
	}
	return new(min(world.Step(archived.GetStep()), minStep))
}
