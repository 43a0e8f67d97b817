package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestRemoveNewSteps_KeepsTheCountsOfTheEarlierRead(t *testing.T) {
	earlier := &pb.Progress{SavedSteps: 480, IdleSteps: 140, ReusedSteps: 10}
	progress := &pb.Progress{SavedSteps: 485, IdleSteps: 141, ReusedSteps: 11}
	removeNewSteps(progress, earlier, 5)
	require.Equal(t, []int64{480, 140, 10}, []int64{progress.SavedSteps, progress.IdleSteps, progress.ReusedSteps})
}
