package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

func TestStatusIsCompletedOnlyWhileEveryStepIsSaved(t *testing.T) {
	run := &pb.Run{State: pb.RunState_RUN_STATE_COMPLETED, Spec: &pb.RunSpec{Steps: 50}}
	require.Equal(t, api.StateCompleted, buildStatus(run, &pb.Progress{MinStep: 50}, nil).State)

	rolledBack := buildStatus(run, &pb.Progress{MinStep: 49}, nil)
	require.Equal(t, api.StatePaused, rolledBack.State)
	require.Contains(t, rolledBack.Reason, "has lost steps")
}
