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

// getOvertakenStatus reads the catalog entry earlier, and then the clocks of a running run at step 6.
func getOvertakenStatus(t *testing.T, earlier *pb.Run) (status api.RunStatus) {
	handler, node := newReadingHandler(4)
	earlier.Uid, earlier.Name = 7, fakeshards.RunName
	later := node.State.Run.Swap(earlier)
	node.Intercept = func(context.Context, int32) error {
		node.State.Run.Store(later)
		node.State.SetClocks(6)
		return nil
	}
	require.NoError(t, json.Unmarshal([]byte(getOutcome(t, handler, newGetRequest(runPath))), &status))
	return status
}

func TestStatusHasNoClockAboveItsLastStepDuringAnExtension(t *testing.T) {
	status := getOvertakenStatus(t, &pb.Run{State: pb.RunState_RUN_STATE_COMPLETED, Spec: &pb.RunSpec{Steps: 5}})
	require.Equal(t, api.StateRunning, status.State)
	require.EqualValues(t, fakeshards.LastStep, status.Steps)
}

func TestStatusJoinsNoPauseWithTheClocksAfterAResume(t *testing.T) {
	for _, earlier := range []*pb.Run{
		{State: pb.RunState_RUN_STATE_PAUSED},
		{State: pb.RunState_RUN_STATE_PAUSED, PauseStep: 5},
		{State: pb.RunState_RUN_STATE_RUNNING, PauseStep: 5},
	} {
		earlier.Spec = &pb.RunSpec{Steps: fakeshards.LastStep}
		status := getOvertakenStatus(t, earlier)
		require.Equal(t, api.StateRunning, status.State)
		require.Zero(t, status.PauseStep)
	}
}

func TestRunListHasOnlyTheRunsThatMatchItsFilter(t *testing.T) {
	handler, node := newReadingHandler(4)
	spec := node.State.Run.Load().GetSpec()
	spec.Group, spec.Labels = "team", map[string]string{"variant": "a=b", "day": "1"}
	for query, expectedCount := range map[string]int{
		"": 1, "group=team&label=variant=a=b&label=day=1": 1, "group=other": 0, "label=day=1&label=size=": 0,
	} {
		var list api.RunList
		require.NoError(t, json.Unmarshal([]byte(getOutcome(t, handler, newGetRequest("/v1/runs?"+query))), &list))
		require.Len(t, list.Runs, expectedCount, query)
	}
	require.Equal(t, api.CodeInvalidArgument, getOutcome(t, handler, newGetRequest("/v1/runs?label=day")))
}
