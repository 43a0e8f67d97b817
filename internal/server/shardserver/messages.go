package shardserver

import (
	"context"

	"outstep/internal/pb"
	"outstep/internal/storage/store"
)

// ReadMessages works on any replica that has every step up to the request's last one.
func (server *server) ReadMessages(
	ctx context.Context, request *pb.ReadMessagesRequest,
) (messages *pb.MessageList, err error) {
	err = server.readImmutable(ctx, request.GetRun(), func(local *store.Store) error {
		if err := server.valueReads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer server.valueReads.Release(1)
		messages, err = local.ReadMessages(request)
		return err
	})
	return messages, err
}
