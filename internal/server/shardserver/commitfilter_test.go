package shardserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/replica"
)

func TestACommitBelowTheEvidenceIsSentOnlyAfterAReadBarrier(t *testing.T) {
	buildCommits := func(term uint64) map[int32]*pb.LogPosition { return map[int32]*pb.LogPosition{0: {Term: term}} }
	barrierErrors := make(chan error)
	filter := newCommitFilter(&pb.ClusterEvidence{Commits: buildCommits(5)},
		func(int32) error { return <-barrierErrors })
	require.Len(t, filter.removeUnconfirmed(buildCommits(5)), 1)
	for _, err := range []error{replica.ErrUnavailable, nil} {
		require.Empty(t, filter.removeUnconfirmed(buildCommits(4)))
		barrierErrors <- err
		require.Empty(t, filter.removeUnconfirmed(buildCommits(4)))
		filter.recordBarrier(<-filter.barrierResults)
	}
	require.Len(t, filter.removeUnconfirmed(buildCommits(4)), 1)
}
