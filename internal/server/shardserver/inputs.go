package shardserver

import (
	"context"

	"google.golang.org/grpc/codes"

	"outstep/internal/pb"
	"outstep/internal/storage/store"
)

// ReadInputs needs no quorum check for a request that says which part of the list it depends on.
func (server *server) ReadInputs(
	ctx context.Context, request *pb.ReadInputsRequest,
) (list *pb.ExternalInputList, err error) {
	read := func(local *store.Store) error {
		if err := server.valueReads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer server.valueReads.Release(1)
		list, err = local.ReadInputs(request)
		return err
	}
	shard, err := server.getShard(catalogShard)
	if err == nil && request.GetMinCount() > 0 && getCode(shard.useStore(read)) == codes.OK {
		return list, nil
	}
	err = server.readLinearizable(ctx, catalogShard, read)
	return list, err
}
