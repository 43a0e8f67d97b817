package query

import (
	"context"

	"outstep/internal/pb"
)

// GetRun is a linearizable lookup of a name.
func (cluster *Cluster) GetRun(ctx context.Context, name string) (*pb.Run, error) {
	return readShard(ctx, cluster, 0, 0, func(ctx context.Context, reader shardReader) (*pb.Run, error) {
		return reader.GetRun(ctx, &pb.GetRunRequest{Name: name})
	})
}
