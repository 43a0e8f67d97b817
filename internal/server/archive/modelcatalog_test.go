package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

// modelRun is a run of a modelCatalog.
type modelRun struct {
	*modelCluster
	// versions has the run's history after each change, oldest first.
	versions []historyVersion
	// discardTime is that of the last rewind or rollback.
	discardTime time.Time
	isDropped   bool
}

type historyVersion struct {
	*history
	time time.Time
}

func (run *modelRun) recordVersion() {
	run.versions = append(run.versions, historyVersion{run.getHistory(), time.Now()})
}

// modelCatalog is a cluster of several runs and servers. It is safe for concurrent use.
type modelCatalog struct {
	Cluster
	mutex sync.Mutex
	// runs is indexed by UID - 1.
	runs   []*modelRun
	groups []*pb.Group
	// onDrop is called with mutex.
	onDrop func(*modelRun)

	services          []*Service
	leader            int
	leadershipChanged chan struct{}
}

// readRun calls read with the run, unless that was dropped.
func readRun[Result any](
	catalog *modelCatalog, uid uint64, read func(*modelRun) (Result, error),
) (result Result, err error) {
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	if run := catalog.runs[uid-1]; !run.isDropped {
		return read(run)
	}
	return result, status.Error(codes.NotFound, "the run was dropped")
}

func (catalog *modelCatalog) findVisibleRun(name string) *modelRun {
	for _, run := range catalog.runs {
		if run.run.GetName() == name && run.run.IsVisible() {
			return run
		}
	}
	return nil
}

func (catalog *modelCatalog) GetRun(ctx context.Context, name string) (*pb.Run, error) {
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	if run := catalog.findVisibleRun(name); run != nil {
		return run.GetRun(ctx, name)
	}
	return nil, status.Error(codes.NotFound, "no such run")
}

func (catalog *modelCatalog) GetShardLineage(_ context.Context, _ int, uid world.RunUID) (*pb.Progress, error) {
	return readRun(catalog, uint64(uid), func(run *modelRun) (*pb.Progress, error) { return run.getProgress(), nil })
}

func (catalog *modelCatalog) GetHistoryID(
	ctx context.Context, entry *pb.Run, selection api.Selection,
) (*query.HistoryID, error) {
	return readRun(catalog, entry.GetUid(), func(run *modelRun) (*query.HistoryID, error) {
		return run.GetHistoryID(ctx, entry, selection)
	})
}

func (catalog *modelCatalog) ConfirmHistoryID(ctx context.Context, entry *pb.Run, id *query.HistoryID) error {
	_, err := readRun(catalog, entry.GetUid(), func(run *modelRun) (any, error) {
		return nil, run.ConfirmHistoryID(ctx, entry, id)
	})
	return err
}

// copyRun lets a scan call its visitor, which waits for the bucket, without the mutex.
func (catalog *modelCatalog) copyRun(entry *pb.Run) (*modelCluster, error) {
	return readRun(catalog, entry.GetUid(), func(run *modelRun) (*modelCluster, error) {
		copied := &modelCluster{inputs: slices.Clone(run.inputs)}
		for agent, records := range run.records {
			copied.records[agent] = slices.Clone(records)
		}
		return copied, nil
	})
}

func (catalog *modelCatalog) ScanInputs(
	ctx context.Context, entry *pb.Run, first int32, visit func([]*pb.ExternalInput) error,
) error {
	copied, err := catalog.copyRun(entry)
	if err != nil {
		return err
	}
	return copied.ScanInputs(ctx, entry, first, visit)
}

func (catalog *modelCatalog) ScanHistory(
	ctx context.Context, entry *pb.Run, request *api.ScanRequest, id *query.HistoryID, visit world.RecordVisitor,
) error {
	copied, err := catalog.copyRun(entry)
	if err != nil {
		return err
	}
	return copied.ScanHistory(ctx, entry, request, id, visit)
}

func (catalog *modelCatalog) readCatalog(context.Context) (entries []*pb.Run, groups []*pb.Group, _ error) {
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	for _, run := range catalog.runs {
		if !run.isDropped {
			entries = append(entries, proto.CloneOf(run.run))
		}
	}
	for _, group := range catalog.groups {
		groups = append(groups, proto.CloneOf(group))
	}
	return entries, groups, nil
}

// GetArchiveStatus implements rpc.ArchiveServiceClient.
func (catalog *modelCatalog) GetArchiveStatus(
	ctx context.Context, request *emptypb.Empty, _ ...grpc.CallOption,
) (*pb.ArchiveStatus, error) {
	catalog.mutex.Lock()
	leader := catalog.services[catalog.leader]
	catalog.mutex.Unlock()
	return leader.GetArchiveStatus(ctx, request)
}

// addServer returns a service that does not run yet.
func (catalog *modelCatalog) addServer(config Config) *Service {
	index := len(catalog.services)
	config.Cluster, config.ReadCatalog = catalog, catalog.readCatalog
	config.GetLeader = func() rpc.ArchiveServiceClient { return catalog }
	config.GetLeadership = func() (uint64, bool, <-chan struct{}) {
		catalog.mutex.Lock()
		defer catalog.mutex.Unlock()
		return 0, catalog.leader == index, catalog.leadershipChanged
	}
	config.WasDeleted = func(uid world.RunUID) bool {
		_, err := catalog.GetShardLineage(context.Background(), 0, uid)
		return err != nil
	}
	config.FinishDeletion = func(_ context.Context, uid world.RunUID) error {
		_, _ = readRun(catalog, uint64(uid), func(run *modelRun) (any, error) {
			if run.isDropped = run.run.GetPendingDeletion() != nil; run.isDropped {
				catalog.onDrop(run)
			}
			return nil, nil
		})
		return nil
	}
	catalog.services = append(catalog.services, New(config))
	return catalog.services[index]
}
