package shardserver

import (
	"context"
	"sync"
	"time"

	"outstep/internal/pb"
)

const (
	// grantBudgetBytes bounds the announced requests that one server has granted and not yet queued for the log.
	// Flow control cannot: it admits a whole message and a further window on each of a thousand streams.
	grantBudgetBytes = 64 << 20
	// grantTimeout is how long a request that has not arrived counts, so that a frozen worker blocks no other.
	grantTimeout = time.Second
)

// receiveAnnounced grants and receives the request that announcement describes. Unless it
// fails, the caller must call release once the request counts against the committer's budget.
func (stream *saveStream) receiveAnnounced(
	ctx context.Context, announcement *pb.SaveRequest,
) (request *pb.SaveRequest, release func(), err error) {
	shard := stream.shard
	weight := computeWeight(shard.group, int64(announcement.GetAnnouncedBytes()), grantBudgetBytes)
	if err := shard.grants.Acquire(ctx, weight); err != nil {
		return nil, nil, err
	}
	release = sync.OnceFunc(func() { shard.grants.Release(weight) })
	defer time.AfterFunc(grantTimeout, release).Stop()
	stream.grantDue.Notify()
	request, err = stream.Recv()
	if err != nil {
		release()
	}
	return request, release, err
}
