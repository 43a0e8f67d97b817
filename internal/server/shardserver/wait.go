package shardserver

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// quorumCheckInterval bounds how long a reader waits on a replica that has been
// cut off from its group. A saved step ends a wait at once, whatever this value.
const quorumCheckInterval = time.Second

// waitForStep delays a read for at most timeout, until step is saved. It fails
// only if this replica cannot answer; the read that follows decides any refusal.
func (server *server) waitForStep(
	ctx context.Context, run *pb.ShardRun, step world.AgentStep, timeout time.Duration,
) error {
	for start := time.Now(); time.Since(start) < timeout; {
		interval, cancel := context.WithTimeout(ctx, min(timeout-time.Since(start), quorumCheckInterval))
		err := server.readImmutable(ctx, run, func(local *store.Store) error {
			return local.WaitForStep(interval, getUID(run), step)
		})
		cancel()
		switch code := status.Code(err); {
		case ctx.Err() != nil:
			return convertError(ctx.Err())
		case code == codes.Unavailable:
			return err
		case code != codes.FailedPrecondition && code != codes.Aborted:
			return nil
		}
	}
	return nil
}
