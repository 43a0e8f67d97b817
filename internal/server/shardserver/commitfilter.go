package shardserver

import (
	"time"

	"outstep/internal/pb"
)

// commitFilter keeps a deposed leader from lowering a worker's evidence. It withholds a commit below the evidence until
// a read barrier has passed since the evidence arrived. A position that is still lower proves a rollback.
type commitFilter struct {
	evidence        *pb.ClusterEvidence
	waitReadBarrier func(shard int32) error
	// isConfirmed has an entry for each shard whose barrier is pending or has passed.
	isConfirmed    map[int32]bool
	barrierResults chan barrierResult
}

type barrierResult struct {
	shard int32
	err   error
}

func newCommitFilter(evidence *pb.ClusterEvidence, waitReadBarrier func(shard int32) error) *commitFilter {
	return &commitFilter{
		evidence: evidence, waitReadBarrier: waitReadBarrier, isConfirmed: map[int32]bool{},
		barrierResults: make(chan barrierResult, len(evidence.GetCommits())),
	}
}

// removeUnconfirmed modifies commits, and does not block.
func (filter *commitFilter) removeUnconfirmed(commits map[int32]*pb.LogPosition) map[int32]*pb.LogPosition {
	for shard, commit := range commits {
		isConfirmed, hasBarrier := filter.isConfirmed[shard]
		if isConfirmed || !commit.IsBefore(filter.evidence.GetCommits()[shard]) {
			continue
		}
		delete(commits, shard)
		if !hasBarrier {
			filter.isConfirmed[shard] = false
			// The delay separates the attempts, since a barrier can fail at once.
			time.AfterFunc(commitInterval, func() {
				filter.barrierResults <- barrierResult{shard, filter.waitReadBarrier(shard)}
			})
		}
	}
	return commits
}

func (filter *commitFilter) recordBarrier(result barrierResult) {
	if result.err == nil {
		filter.isConfirmed[result.shard] = true
	} else {
		delete(filter.isConfirmed, result.shard)
	}
}
