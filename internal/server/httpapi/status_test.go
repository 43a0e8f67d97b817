package httpapi

import (
	"context"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/test/fixtures/fakeshards"
)

func TestStatusIsCompletedOnlyWhileEveryStepIsSaved(t *testing.T) {
	run := &pb.Run{State: pb.RunState_RUN_STATE_COMPLETED, Spec: &pb.RunSpec{Steps: 50}}
	require.Equal(t, api.StateCompleted, buildStatus(run, &pb.Progress{MinStep: 50}, nil, nil).State)

	rolledBack := buildStatus(run, &pb.Progress{MinStep: 49}, nil, nil)
	require.Equal(t, api.StatePaused, rolledBack.State)
	require.Contains(t, rolledBack.Reason, "has lost steps")
}

func TestStatusHasNoClockAboveItsLastStepDuringAnExtension(t *testing.T) {
	handler, node := newReadingHandler(4)
	extended := node.State.Run.Swap(&pb.Run{
		Uid: 7, Name: fakeshards.RunName, State: pb.RunState_RUN_STATE_COMPLETED, Spec: &pb.RunSpec{Steps: 5},
	})
	node.Intercept = func(context.Context, int32) error {
		node.State.Run.Store(extended)
		node.State.SetClocks(6)
		return nil
	}
	var status api.RunStatus
	require.NoError(t, json.Unmarshal([]byte(getOutcome(t, handler, newGetRequest(runPath))), &status))
	require.Equal(t, api.StateRunning, status.State)
	require.EqualValues(t, fakeshards.LastStep, status.Steps)
}
