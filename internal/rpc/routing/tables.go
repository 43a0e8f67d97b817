package routing

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/discovery"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/rpc/transport"
)

// These bound the delay after a server has refused a table stream. While it is down, gRPC waits for the connection.
const (
	minWatchDelay = 20 * time.Millisecond
	maxWatchDelay = time.Second
)

// watchedTables is the routeSource of a worker. It merges the tables that the servers of its cluster are streaming
// now and remembers no route, so it follows a cluster that was restored to lower terms.
type watchedTables struct {
	router        *Router
	security      transport.Security
	revalidations rate.Sometimes
	// unrejectedCount is the number of given servers, less those that had no token before their first table.
	unrejectedCount atomic.Int64
	// clusterID is the directory's choice. It is written under the mutex.
	clusterID atomic.Uint64

	mutex     sync.Mutex
	watches   []*tableWatch
	directory *discovery.Directory
	// learned is the latest result of directory.ListLearned.
	learned []string
	// commits has the latest pb.Routing.Commits of the chosen cluster.
	commits map[int32]*pb.LogPosition
	// changed is closed and replaced when a table changes.
	changed chan struct{}
}

type tableWatch struct {
	server    *server
	isLearned bool
	// end also closes the server's connection.
	end context.CancelFunc

	// Guarded by watchedTables.mutex.
	table *pb.Routing
	// isIgnored holds for the table of another cluster or of a removed server.
	isIgnored bool
	// endStream is set whenever table is not nil.
	endStream context.CancelFunc
	// loggedClusterID is the last other cluster that was found at this address.
	loggedClusterID uint64
	// refusal, unless nil, ended the latest attempt at refusedAt.
	refusal   error
	refusedAt time.Time
}

func watchTables(router *Router, addresses []string, security transport.Security) (*watchedTables, error) {
	tables := &watchedTables{
		router: router, security: security, revalidations: rate.Sometimes{Interval: probeTimeout},
		directory: discovery.NewDirectory(addresses, security), changed: make(chan struct{}),
		commits: map[int32]*pb.LogPosition{},
	}
	tables.unrejectedCount.Store(int64(len(addresses)))
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	for _, address := range addresses {
		if err := tables.addWatch(address, false); err != nil {
			return nil, err
		}
	}
	tables.publishServers()
	go tables.offerTunnels(router.ctx)
	return tables, nil
}

func (tables *watchedTables) getLeader(shard int) (uint64, <-chan struct{}) {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	return tables.findNewestRoute(shard).GetLeader(), tables.changed
}

func (tables *watchedTables) getVoters(shard int) []uint64 {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	return tables.findNewestRoute(shard).GetVoters()
}

// findNewestRoute requires the mutex. It returns nil if no table names a leader.
func (tables *watchedTables) findNewestRoute(shard int) (newest *pb.ShardRoute) {
	for _, watch := range tables.watches {
		if watch.isIgnored {
			continue
		}
		newest = chooseNewerRoute(newest, getRoute(watch.table, shard))
	}
	return newest
}

func chooseNewerRoute(known, candidate *pb.ShardRoute) *pb.ShardRoute {
	if candidate.GetLeader() != 0 && candidate.GetTerm() >= known.GetTerm() {
		return candidate
	}
	return known
}

// revalidate requests every table again. The stream of an unresponsive server looks like an idle one, and after a
// restore its table could hide the lower terms of the others.
func (tables *watchedTables) revalidate() {
	tables.revalidations.Do(func() {
		tables.mutex.Lock()
		defer tables.mutex.Unlock()
		for _, watch := range tables.watches {
			if watch.table != nil {
				watch.endStream()
			}
		}
	})
}

// maintainWatch logs each kind of failure once in an outage.
func (tables *watchedTables) maintainWatch(ctx context.Context, watch *tableWatch) {
	backoff, loggedCode := NewBackoff(minWatchDelay, maxWatchDelay), codes.OK
	countRejection := sync.OnceFunc(func() {
		if !watch.isLearned && tables.unrejectedCount.Add(-1) == 0 {
			close(tables.router.rejected)
		}
	})
	for ctx.Err() == nil {
		// The first attempt fails fast to learn the cause. Later ones wait for the connection.
		hasAnswered, err := tables.receiveTables(ctx, watch, grpc.WaitForReady(loggedCode != codes.OK))
		tables.recordRefusal(watch, err)
		if hasAnswered {
			// The connection may merely have been reset, so the table stays until the next attempt fails.
			backoff.Reset()
			loggedCode = codes.OK
			continue
		}
		tables.setTable(watch, nil, nil)
		if errors.Is(err, transport.ErrServerWithoutToken) && watch.server.nodeID.Load() == 0 {
			countRejection()
		}
		if failure := status.Convert(err); failure.Code() != loggedCode && ctx.Err() == nil {
			loggedCode = failure.Code()
			slog.Warn("server is unavailable; retrying", "address", watch.server.address, "error", failure.Message())
		}
		contexts.Sleep(ctx, backoff.TakeDelay())
	}
}

func (tables *watchedTables) receiveTables(
	ctx context.Context, watch *tableWatch, option grpc.CallOption,
) (hasAnswered bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A table from the previous stream is dropped unless this one answers within probeTimeout. Without such a table,
	// the stream may wait for as long as the server is down.
	expiry := inactivity.NewTimer(probeTimeout, cancel)
	if tables.hasTable(watch) {
		expiry.Reset()
	}
	var evidence *pb.ClusterEvidence
	buildEvidence := func() *pb.ClusterEvidence {
		evidence = tables.buildEvidence()
		return evidence
	}
	stream, table, err := openTableStream(transport.WithAnyCluster(ctx), watch.server, option, buildEvidence)
	expiry.Stop()
	for previous := (*pb.Routing)(nil); err == nil; table, err = stream.Recv() {
		commits := table.Commits
		table.Commits = nil
		if !proto.Equal(table, previous) {
			tables.setTable(watch, table, cancel)
		}
		if tables.recordCommits(table.GetClusterId(), commits, evidence) {
			return true, nil
		}
		hasAnswered, previous = true, table
	}
	if ctx.Err() != nil {
		err = errUnresponsive
	}
	return hasAnswered, err
}

func (tables *watchedTables) hasTable(watch *tableWatch) bool {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	return watch.table != nil
}

func (tables *watchedTables) setTable(watch *tableWatch, table *pb.Routing, endStream context.CancelFunc) {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	if !slices.Contains(tables.watches, watch) {
		return
	}
	if table == nil {
		tables.directory.RecordFailure(watch.server.address)
	} else {
		tables.directory.AddList(watch.server.address, discovery.BuildServerList(table))
	}
	watch.table, watch.endStream = table, endStream
	tables.updateLearned()
	tables.applyClusterChoice()
	close(tables.changed)
	tables.changed = make(chan struct{})
}

// openTableStream returns the stream with its first table, which a server sends without a disk or a quorum.
func openTableStream(
	ctx context.Context, server *server, option grpc.CallOption, buildEvidence func() *pb.ClusterEvidence,
) (rpc.ShardService_WatchRoutingClient, *pb.Routing, error) {
	// The generated client takes its request before it waits for the connection, which lasts as long as the outage.
	opened, err := server.connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true},
		rpc.ShardService_WatchRouting_FullMethodName, option)
	if err != nil {
		return nil, nil, err
	}
	stream := &grpc.GenericClientStream[pb.ClusterEvidence, pb.Routing]{ClientStream: opened}
	if err := stream.Send(buildEvidence()); err != nil { // The only request also closes the sending direction.
		return nil, nil, err
	}
	table, err := stream.Recv()
	if err != nil {
		return nil, nil, err
	}
	return stream, table, transport.CheckServerProtocol(stream)
}
