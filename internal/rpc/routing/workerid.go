package routing

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"
)

// workerIDKey names the worker that requests routing tables, so that a server notices when it has gone.
const workerIDKey = "outstep-worker"

func addWorkerID(ctx context.Context, workerID uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, workerIDKey, strconv.FormatUint(workerID, 10))
}

// GetWorkerID returns the worker whose router made the incoming call of ctx, if any.
func GetWorkerID(ctx context.Context) (workerID uint64, ok bool) {
	values := metadata.ValueFromIncomingContext(ctx, workerIDKey)
	if len(values) == 0 {
		return 0, false
	}
	workerID, err := strconv.ParseUint(values[0], 10, 64)
	return workerID, err == nil
}
