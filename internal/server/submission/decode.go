package submission

import (
	"context"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
)

// readAheadBlocks is the number of backup blocks that are decompressed concurrently.
const readAheadBlocks = 4

// decodeBlocks returns a function that yields the blocks of first and of the later requests in order, up to the first
// error. It reads ahead until ctx ends.
func decodeBlocks(
	ctx context.Context, first *pb.RestoreRequest, receive func() (*pb.RestoreRequest, error),
) func() (*pb.BackupBlock, error) {
	type result struct {
		block *pb.BackupBlock
		err   error
	}
	pending := make(chan chan result, readAheadBlocks-1)
	enqueueRequest := func(request *pb.RestoreRequest, receiveErr error) bool {
		decoded := make(chan result, 1)
		if receiveErr != nil {
			decoded <- result{nil, receiveErr}
		} else {
			go func() {
				block, err := backupfile.DecodeBlock(request.GetPayload())
				decoded <- result{block, err}
			}()
		}
		select {
		case pending <- decoded:
			return receiveErr == nil
		case <-ctx.Done():
			return false
		}
	}
	go func() {
		for hasMore := enqueueRequest(first, nil); hasMore; {
			hasMore = enqueueRequest(receive())
		}
	}()
	return func() (*pb.BackupBlock, error) {
		select {
		case decoded := <-pending:
			next := <-decoded
			return next.block, next.err
		case <-ctx.Done():
			return nil, errInterrupted
		}
	}
}
