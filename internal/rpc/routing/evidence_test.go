package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestOnlyAStreamThatCarriedTheEvidenceLowersIt(t *testing.T) {
	tables := &watchedTables{commits: map[int32]*pb.LogPosition{}}
	lower := map[int32]*pb.LogPosition{0: {Term: 2, Index: 10}}
	greater := map[int32]*pb.LogPosition{0: {Term: 3, Index: 20}}
	require.False(t, tables.recordCommits(0, greater, &pb.ClusterEvidence{}))
	require.True(t, tables.recordCommits(0, lower, &pb.ClusterEvidence{}))
	require.Equal(t, greater, tables.commits)
	require.False(t, tables.recordCommits(0, lower, &pb.ClusterEvidence{Commits: greater}))
	require.Equal(t, lower, tables.commits)
}
