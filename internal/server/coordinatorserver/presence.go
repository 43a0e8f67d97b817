package coordinatorserver

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/routing"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
)

// A coordinator sees a worker's crash as a closed session. If the worker crashes while there is no coordinator, the
// next one has no session to observe, and would start no call until the worker times out. But a worker also keeps a
// stream to every server, for its routing table. So each server records the end of those streams, and a new
// coordinator asks all servers about the workers that have not come back.

const (
	// maxDepartureCount exceeds the number of workers of the largest cluster.
	maxDepartureCount    = 1 << 15
	presencePollInterval = 50 * time.Millisecond
	// A server that does not answer within presenceTimeout may be a slow relay of any worker's session.
	presenceTimeout = 200 * time.Millisecond
)

// presenceTable records which workers have streams to this server. It is safe for concurrent use.
type presenceTable struct {
	mutex        sync.Mutex
	streamCounts map[uint64]int
	// departureTimes has the time at which each worker last had a stream.
	departureTimes *simplelru.LRU[uint64, time.Time]
}

func newPresenceTable() *presenceTable {
	departureTimes, _ := simplelru.NewLRU[uint64, time.Time](maxDepartureCount, nil) // Fails only for a size below 1.
	return &presenceTable{streamCounts: map[uint64]int{}, departureTimes: departureTimes}
}

func (table *presenceTable) addStream(workerID uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.streamCounts[workerID]++
}

func (table *presenceTable) removeStream(workerID uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.streamCounts[workerID]--
	if table.streamCounts[workerID] == 0 {
		delete(table.streamCounts, workerID)
		table.departureTimes.Add(workerID, time.Now())
	}
}

// findWorkers counts a worker as connected while it may be reopening a connection that was reset.
func (table *presenceTable) findWorkers(workerIDs []uint64) *pb.WorkerPresence {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	presence := &pb.WorkerPresence{}
	for _, id := range workerIDs {
		switch departureTime, hasDeparted := table.departureTimes.Peek(id); {
		case table.streamCounts[id] > 0 || hasDeparted && time.Since(departureTime) < dispatch.MaxReconnectTimeout:
			presence.ConnectedIds = append(presence.ConnectedIds, id)
		case hasDeparted:
			presence.DisconnectedIds = append(presence.DisconnectedIds, id)
		}
	}
	return presence
}

// TrackWorkerStream is a grpc.StreamServerInterceptor for all services of the server.
func (service *Service) TrackWorkerStream(
	server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	if workerID, ok := routing.GetWorkerID(stream.Context()); ok {
		service.presence.addStream(workerID)
		defer service.presence.removeStream(workerID)
	}
	return handle(server, stream)
}

// FindWorkers implements rpc.CoordinatorServiceServer on any server.
func (service *Service) FindWorkers(_ context.Context, request *pb.FindWorkersRequest) (*pb.WorkerPresence, error) {
	return service.presence.findWorkers(request.GetWorkerIds()), nil
}

// detectCrashedWorkers runs until the core awaits none of the rosterSize workers of the previous coordinator.
func (driver *driver) detectCrashedWorkers(rosterSize int) {
	pollAwaitedWorkers(driver.ctx, rosterSize, driver.listAwaitedWorkers, driver.queryPresence, func(ids []uint64) {
		driver.postEvent(coordinator.WorkersCrashed{IDs: ids})
	})
}

// pollAwaitedWorkers reports no crash while workers keep arriving, or while most are missing. After an outage of the
// network, the live workers have lost their connections too. queryPresence returns nil for a server that timed out.
func pollAwaitedWorkers(
	ctx context.Context, rosterSize int, listAwaited func() []uint64,
	queryPresence func(workerIDs []uint64) map[uint64]*pb.WorkerPresence, reportCrashes func(workerIDs []uint64),
) {
	// A server that one query cannot reach may still relay a worker, so its previous answer counts.
	answers := map[uint64]*pb.WorkerPresence{}
	previousCount, timeSinceArrival := 0, time.Duration(0)
	for contexts.Sleep(ctx, presencePollInterval) {
		awaitedIDs := listAwaited()
		timeSinceArrival += presencePollInterval
		switch {
		case len(awaitedIDs) == 0:
			return
		case len(awaitedIDs) != previousCount:
			previousCount, timeSinceArrival = len(awaitedIDs), 0
		case timeSinceArrival >= dispatch.MaxReconnectTimeout && 2*len(awaitedIDs) <= rosterSize:
			hasTimedOut := false
			for node, answer := range queryPresence(awaitedIDs) {
				answers[node], hasTimedOut = cmp.Or(answer, answers[node]), hasTimedOut || answer == nil
			}
			if !hasTimedOut {
				reportCrashes(listCrashedWorkers(answers))
			}
		}
	}
}

func (driver *driver) listAwaitedWorkers() []uint64 {
	result := make(chan []uint64, 1)
	_ = sendValue(driver.ctx, driver.actions, func() { result <- driver.core.ListAwaitedWorkers() })
	select {
	case workerIDs := <-result:
		return workerIDs
	case <-driver.ctx.Done():
		return nil
	}
}

func (driver *driver) queryPresence(workerIDs []uint64) map[uint64]*pb.WorkerPresence {
	return queryAllNodes(driver, presenceTimeout, func(ctx context.Context, node uint64) (*pb.WorkerPresence, error) {
		presence, err := driver.cluster.FindWorkers(ctx, node, workerIDs)
		if status.Code(err) == codes.DeadlineExceeded {
			err = nil
		}
		return presence, err
	})
}

// listCrashedWorkers returns the workers that have left a server and are connected to none. A server that has restarted
// has no record of a worker, which shows nothing.
func listCrashedWorkers(answers map[uint64]*pb.WorkerPresence) (workerIDs []uint64) {
	isConnected := map[uint64]bool{}
	for _, answer := range answers {
		workerIDs = append(workerIDs, answer.GetDisconnectedIds()...)
		for _, id := range answer.GetConnectedIds() {
			isConnected[id] = true
		}
	}
	slices.Sort(workerIDs)
	return slices.DeleteFunc(slices.Compact(workerIDs), func(id uint64) bool { return isConnected[id] })
}
