package shardserver

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/storage/store"
)

func (server *server) ListTokens(ctx context.Context, _ *emptypb.Empty) (list *pb.TokenList, err error) {
	err = server.readLinearizable(ctx, catalogShard, func(local *store.Store) error {
		list, err = local.ListTokens()
		return err
	})
	return list, err
}
