package shardserver

import (
	"outstep/internal/pb"
	"outstep/internal/storage/store"
)

// readUnderOpening calls read, and returns an opening whose history has everything that it has read.
func readUnderOpening(local *store.Store, run *pb.ShardRun, read func() error) (pb.Opening, error) {
	rewindGeneration, err := local.GetRewindGeneration(getUID(run))
	if err == nil {
		err = read()
	}
	if err != nil {
		return pb.Opening{}, err
	}
	progress, err := local.GetProgress(getUID(run))
	if err == nil && progress.GetRewindGeneration() != rewindGeneration {
		err = store.ErrRewound
	}
	return progress.GetOpening(), err
}
