package shardserver

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/storage/store"
)

func (shard *localShard) submitCommand(
	ctx context.Context, term uint64, command *pb.Command, maxDelay time.Duration, done func(error),
) error {
	if err := shard.useStore(func(local *store.Store) error { return local.ValidateCommand(command) }); err != nil {
		return err
	}
	return shard.committer.submitCommand(ctx, term, command, maxDelay, done)
}

func (server *server) Propose(ctx context.Context, request *pb.ProposeRequest) (*emptypb.Empty, error) {
	shard, err := server.getShard(request.GetShard())
	if err != nil {
		return nil, err
	}
	term, _, err := shard.getLeadership()
	if err != nil {
		return nil, err
	}
	result := make(chan error, 1)
	if err := shard.submitCommand(ctx, term, request.GetCommand(), 0, func(err error) { result <- err }); err != nil {
		return nil, convertError(err)
	}
	select {
	case err := <-result:
		return new(emptypb.Empty), convertError(err)
	case <-ctx.Done():
		return nil, convertError(ctx.Err())
	}
}
