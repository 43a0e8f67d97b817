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
	// stallBytesPerSecond is far below what a flush writes. Paced runs slow down to it rather than stop, because their
	// calls keep their slots while their records wait.
	stallBytesPerSecond = 16 << 20
)

// waitForWindow admits a paced request of size bytes. Unless it fails, the caller must call release once the request
// is applied or lost.
func (shard *localShard) waitForWindow(ctx context.Context, size int64) (release func(), err error) {
	pacer := shard.committer.pacer
	weight := pacer.computeWeight(size)
	if !shard.pacedGrants.TryAcquire(weight) {
		if err := shard.pacedGrants.Acquire(ctx, weight); err != nil {
			return nil, err
		}
		pacer.recordWait(size)
	}
	release = sync.OnceFunc(func() { shard.pacedGrants.Release(weight) })
	if local, exists := shard.group.GetStateMachine(); exists && local.IsFlushBehind() {
		if err := shard.stallLimiter.WaitN(ctx, int(min(size, minWindowBytes))); err != nil {
			release()
			return nil, err
		}
	}
	return release, nil
}

// receiveAnnounced grants and receives the request that announcement describes. Unless it
// fails, the caller must call release once the request counts against the committer's budget. onTimeout is
// called if the request takes longer than grantTimeout to arrive.
func (stream *saveStream) receiveAnnounced(
	ctx context.Context, announcement *pb.SaveRequest, onTimeout func(),
) (request *pb.SaveRequest, release func(), err error) {
	shard := stream.shard
	weight := computeWeight(shard.group, int64(announcement.GetAnnouncedBytes()), grantBudgetBytes)
	if err := shard.grants.Acquire(ctx, weight); err != nil {
		return nil, nil, err
	}
	release = sync.OnceFunc(func() { shard.grants.Release(weight) })
	defer time.AfterFunc(grantTimeout, func() {
		release()
		onTimeout()
	}).Stop()
	stream.grantDue.Notify()
	request, err = stream.Recv()
	if err != nil {
		release()
	}
	return request, release, err
}
