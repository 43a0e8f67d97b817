package query

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/contexts"
	"outstep/internal/rpc/routing"
)

const (
	// unavailableTimeout exceeds the time to replace an unresponsive leader.
	unavailableTimeout = 2500 * time.Millisecond
	// fallbackDelay is the most that an unresponsive or slow replica adds to a read.
	fallbackDelay = 150 * time.Millisecond
	// fallbackDuration is how long a replica that answered in place of another is asked first.
	fallbackDuration = 2 * time.Second
	// maxReplicaWait bounds one request of a waiting read, because a replica
	// that waits cannot be told from one that is unreachable.
	maxReplicaWait = 2 * time.Second
)

type fallbackReplica struct {
	nodeID     uint64
	answerTime time.Time
}

// listReplicas returns the shard's nodes: a recent fallback first, then this node, then the leader.
// Nodes that do not vote come last, since they may have no data yet.
func (cluster *Cluster) listReplicas(shard int) []uint64 {
	var fallbackID uint64
	value, ok := cluster.fallbacks.Load(shard)
	if ok && time.Since(value.(fallbackReplica).answerTime) < fallbackDuration {
		fallbackID = value.(fallbackReplica).nodeID
	}
	route := cluster.GetRouting().GetShards()[shard]
	getRank := func(nodeID uint64) int {
		switch {
		case nodeID == fallbackID:
			return 0
		case len(route.GetVoters()) > 0 && !slices.Contains(route.GetVoters(), nodeID):
			return 4
		case nodeID == cluster.config.NodeID:
			return 1
		case nodeID == route.GetLeader():
			return 2
		default:
			return 3
		}
	}
	return slices.SortedStableFunc(slices.Values(route.GetReplicas()),
		func(a, b uint64) int { return getRank(a) - getRank(b) })
}

// avoidReplica makes the replica after reader, in placement order, the first to be asked.
func (cluster *Cluster) avoidReplica(shard int, reader shardReader) {
	nodes := cluster.GetRouting().GetShards()[shard].GetReplicas()
	if len(nodes) == 0 {
		return
	}
	index := slices.IndexFunc(nodes, func(nodeID uint64) bool { return cluster.getReader(nodeID) == reader })
	cluster.fallbacks.Store(shard, fallbackReplica{nodes[(index+1)%len(nodes)], time.Now()})
}

// isConclusive reports whether every replica would give the same outcome.
func isConclusive(err error) bool {
	code := status.Code(err)
	return code == codes.OK || code == codes.NotFound ||
		code == codes.FailedPrecondition || code == codes.InvalidArgument || code == codes.OutOfRange
}

func newUnavailableError(shard int, cause error) error {
	return status.Errorf(codes.Unavailable, "no replica of shard %d could answer: %s",
		shard, status.Convert(cause).Message())
}

// readShard returns the first conclusive answer of the shard's replicas. It adds
// a replica when one fails or after fallbackDelay. read may block for wait.
func readShard[Result any](
	ctx context.Context, cluster *Cluster, shard int, wait time.Duration,
	read func(context.Context, shardReader) (Result, error),
) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, wait+unavailableTimeout)
	defer cancel()
	type answer struct {
		nodeID uint64
		result Result
		err    error
	}
	answers := make(chan answer)
	askReplica := func(nodeID uint64) {
		// Even the first retry is delayed, because the failure has already added another replica.
		for backoff := routing.NewRequestBackoff(); ctx.Err() == nil; contexts.Sleep(ctx, backoff.TakeDelay()) {
			result, err := read(ctx, cluster.getReader(nodeID))
			if ctx.Err() != nil {
				return // An earlier failure names the cause better.
			}
			select {
			case answers <- answer{nodeID, result, err}:
			case <-ctx.Done():
			}
			if isConclusive(err) {
				return
			}
		}
	}
	var asked []uint64
	for last := (answer{err: context.DeadlineExceeded}); ; {
		// The list is read again, because the shard may move during the read.
		for _, nodeID := range cluster.listReplicas(shard) {
			if !slices.Contains(asked, nodeID) {
				asked = append(asked, nodeID)
				go askReplica(nodeID)
				break
			}
		}
		select {
		case last = <-answers:
			if !isConclusive(last.err) {
				continue
			}
			if wait == 0 && last.nodeID != asked[0] {
				cluster.fallbacks.Store(shard, fallbackReplica{last.nodeID, time.Now()})
			}
			return last.result, last.err
		case <-time.After(fallbackDelay):
		case <-ctx.Done():
			var none Result
			return none, newUnavailableError(shard, last.err)
		}
	}
}

// pollShard repeats a blocking read while its outcome is pending, for at most wait in total.
func pollShard[Result any](
	ctx context.Context, cluster *Cluster, shard int, wait time.Duration,
	read func(ctx context.Context, reader shardReader, wait *durationpb.Duration) (Result, error),
	isPending func(Result, error) bool,
) (Result, error) {
	for deadline := time.Now().Add(wait); ; {
		replicaWait := min(wait, maxReplicaWait)
		replicaDeadline := time.Now().Add(replicaWait)
		readReplica := func(ctx context.Context, reader shardReader) (Result, error) {
			return read(ctx, reader, durationpb.New(max(0, time.Until(replicaDeadline))))
		}
		result, err := readShard(ctx, cluster, shard, replicaWait, readReplica)
		wait = time.Until(deadline)
		if wait <= 0 || !isPending(result, err) {
			return result, err
		}
	}
}
