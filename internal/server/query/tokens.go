package query

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
)

// ListTokens is a linearizable read of the access tokens.
func (cluster *Cluster) ListTokens(ctx context.Context) (*pb.TokenList, error) {
	return readShard(ctx, cluster, 0, 0, func(ctx context.Context, reader shardReader) (*pb.TokenList, error) {
		return reader.ListTokens(ctx, &emptypb.Empty{})
	})
}

func (reader remoteReader) ListTokens(ctx context.Context, request *emptypb.Empty) (*pb.TokenList, error) {
	return reader.client.ListTokens(ctx, request)
}
