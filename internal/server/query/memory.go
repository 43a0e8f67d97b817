package query

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/transport"
	"outstep/internal/world"
)

// A record may have 2 MiB, but most have a few hundred bytes, and the size is unknown before the read. So a read
// reserves memory for small records. At a larger one it frees its buffers, reserves the maximum, and reads again.

// smallRecordBytes is the size up to which a point read needs no reservation. A connection's buffers are as large.
const smallRecordBytes = 16 << 10

var errBatchTooLarge = status.Error(codes.OutOfRange, "the batch exceeds the reserved memory")

// ReserveFunc blocks until a read may hold the given number of bytes in total, or fails the read.
type ReserveFunc func(bytes int) error

type reserveKey struct{}

// WithReserveFunc returns a context whose reads call reserve before they hold a large record.
func WithReserveFunc(ctx context.Context, reserve ReserveFunc) context.Context {
	return context.WithValue(ctx, reserveKey{}, reserve)
}

func reserveMemory(ctx context.Context, bytes int) error {
	if reserve, ok := ctx.Value(reserveKey{}).(ReserveFunc); ok {
		return reserve(bytes)
	}
	return nil
}

// GetInitialScanBytes returns the most that a scan of shards, or of all, holds until it calls its ReserveFunc.
func (cluster *Cluster) GetInitialScanBytes(run *pb.Run, shards ...int) int {
	return computeScanBytes(len(cluster.listScannedShards(run, shards)), world.MaxBatchBytes)
}

// computeScanBytes counts each shard's current, queued and next batch, and the visitor's copy of a record.
// It counts a flow control window for a local shard too, because a scan may move to another replica.
func computeScanBytes(shardCount, batchBytes int) int {
	return shardCount*(3*batchBytes+transport.ClientStreamWindowBytes) + batchBytes
}
