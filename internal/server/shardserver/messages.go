package shardserver

import (
	"context"

	"outstep/internal/pb"
	"outstep/internal/storage/store"
)

// ReadMessages works on any replica that has the carried messages and every step up to the request's last one.
func (server *server) ReadMessages(
	ctx context.Context, request *pb.ReadMessagesRequest,
) (messages *pb.MessageList, err error) {
	err = server.readAfterCheck(ctx, request.GetRun(), CheckMessagesStaged, func(local *store.Store) error {
		if err := server.valueReads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer server.valueReads.Release(1)
		opening, err := readUnderOpening(local, request.GetRun(), func() (err error) {
			messages, err = local.ReadMessages(request)
			return err
		})
		if err == nil {
			messages.Generation, messages.ReopeningNumber = opening.Generation, opening.ReopeningNumber
			messages.RewindGeneration = opening.RewindGeneration
		}
		return err
	})
	return messages, err
}

// CheckMessagesStaged fails unless the replica is known to have every carried message of the run. They are staged in
// any order with the initial records, but before the run is first opened and before any later record.
func CheckMessagesStaged(local *store.Store, run *pb.ShardRun) error {
	progress, err := local.GetProgress(getUID(run))
	if err != nil {
		return err
	}
	if progress.GetGeneration() == 0 && progress.GetSavedSteps() == 0 {
		return store.ErrNotSaved
	}
	return checkRewindApplied(local, run)
}
