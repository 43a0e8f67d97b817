// Package shardserver implements rpc.ShardService on the replicas of one server.
package shardserver

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/readdelay"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
)

// raftGroup is the part of *replica.Handle that the service uses.
type raftGroup interface {
	CountLocalReplicas() int
	GetStateMachine() (*store.Store, bool)
	GetLeadership() (term uint64, ok bool, changed <-chan struct{})
	Propose(term uint64, data []byte, done func(error))
	WaitReadBarrier(ctx context.Context) error
}

// localShard serves one shard whenever this server has a replica of it.
type localShard struct {
	id        int
	group     raftGroup
	committer *committer
	// grants has grantBudgetBytes.
	grants *semaphore.Weighted
	// pacedGrants has maxWindowBytes.
	pacedGrants *semaphore.Weighted
	// stallLimiter bounds the rate of the paced runs while the store's flush is behind.
	stallLimiter *rate.Limiter
}

func newLocalShard(id int, group raftGroup) *localShard {
	return &localShard{
		id: id, group: group, committer: newCommitter(group, proposalBudgetBytes),
		grants: semaphore.NewWeighted(grantBudgetBytes), pacedGrants: semaphore.NewWeighted(maxWindowBytes),
		stallLimiter: rate.NewLimiter(stallBytesPerSecond, minWindowBytes),
	}
}

// computeWeight returns what size bytes take from a shard's semaphore of budgetBytes. Each shard has its own, so that
// a stalled one does not block the others. A byte counts once for each local replica, which leaves every shard an
// equal part of the server's budget as replicas come and go.
func computeWeight(group raftGroup, size, budgetBytes int64) int64 {
	return min(size*int64(max(group.CountLocalReplicas(), 1)), budgetBytes)
}

type server struct {
	rpc.UnimplementedShardServiceServer
	host   *replica.Host[*store.Store]
	shards map[int32]*localShard
	// shardCount includes the shards of other servers.
	shardCount int

	recordReads, valueReads *semaphore.Weighted
	// witnessSlots has an element for each routing stream that gets the latest commits.
	witnessSlots chan struct{}
	feedPacer    *feedPacer
}

func newServer() *server {
	return &server{
		shards: map[int32]*localShard{}, witnessSlots: make(chan struct{}, maxWitnessCount),
		recordReads: semaphore.NewWeighted(maxStoreReadCount), valueReads: semaphore.NewWeighted(maxStoreReadCount),
		feedPacer: newFeedPacer(),
	}
}

// New returns the service for host.
func New(host *replica.Host[*store.Store]) rpc.ShardServiceServer {
	server := newServer()
	server.host = host
	routing, _ := host.GetRouting()
	server.shardCount = len(routing.GetShards())
	for id := range server.shardCount {
		server.shards[int32(id)] = newLocalShard(id, host.GetHandle(id))
	}
	return server
}

func (server *server) GetNodeStatus(context.Context, *emptypb.Empty) (*pb.NodeStatus, error) {
	report := server.host.GetServerReport()
	routing, _ := server.host.GetRouting()
	return &pb.NodeStatus{
		Routing: routing, Ready: server.host.IsReady(),
		FreeDiskBytes: report.GetFreeDiskBytes(), TotalDiskBytes: report.GetTotalDiskBytes(),
		ReadDelayNanoseconds: int64(readdelay.Get()),
	}, nil
}

func (server *server) getShard(id int32) (*localShard, error) {
	if shard := server.shards[id]; shard != nil && shard.group.CountLocalReplicas() > 0 {
		return shard, nil
	}
	return nil, status.Errorf(codes.Unavailable, "this server has no replica of shard %d", id)
}

// getLeadership returns this replica's term as leader, and a channel that is closed when it ends.
func (shard *localShard) getLeadership() (term uint64, ended <-chan struct{}, err error) {
	term, isLeader, ended := shard.group.GetLeadership()
	if !isLeader {
		err = status.Errorf(codes.Unavailable, "this server is not the leader of shard %d", shard.id)
	}
	return term, ended, err
}

// convertError maps err to a gRPC status.
func convertError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return status.FromContextError(err).Err()
	}
	return status.Error(getCode(err), err.Error())
}

// getCode classifies an error of the store. Any failure of this replica, as opposed
// to an answer, is UNAVAILABLE, so that the client tries another.
func getCode(err error) codes.Code {
	switch {
	case err == nil:
		return codes.OK
	case errors.Is(err, store.ErrRunNotFound):
		return codes.NotFound
	case errors.Is(err, store.ErrNotSaved), errors.Is(err, store.ErrWrongGeneration):
		return codes.FailedPrecondition
	case errors.Is(err, store.ErrRewound), errors.Is(err, store.ErrExtended), errors.Is(err, store.ErrSealed):
		return codes.Aborted
	case errors.Is(err, store.ErrUnresolvable):
		return codes.DataLoss
	case errors.Is(err, store.ErrInvalidArgument):
		return codes.InvalidArgument
	default:
		return codes.Unavailable
	}
}
