package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestExtensionGivesACompletedRunTheRulesOfAnActiveOne(t *testing.T) {
	changePrompt := func(spec *pb.RunSpec) { spec.Steps, spec.Model.Openai.Prompt = 9, "new" }
	_, _, err := resubmit(completed, &pb.SubmitRequest{}, changePrompt)
	require.ErrorContains(t, err, "--allow-model-change")
	entry, _, err := resubmit(completed, &pb.SubmitRequest{AllowModelChange: true}, changePrompt)
	require.NoError(t, err)
	require.Equal(t, pb.RunState_RUN_STATE_RUNNING, entry.GetState())

	_, _, err = resubmit(completed, &pb.SubmitRequest{}, func(spec *pb.RunSpec) {
		spec.Steps, spec.Model.Budget = 9, nil
	})
	require.ErrorContains(t, err, "has a limit that this scenario lacks")
	_, _, err = resubmit(pb.RunState_RUN_STATE_CANCELED, &pb.SubmitRequest{}, func(spec *pb.RunSpec) { spec.Steps++ })
	require.ErrorContains(t, err, "is canceled, so steps cannot be raised")
}

func TestModelChangeAtThePauseStepAcceptsNoCallOfThePreviousModel(t *testing.T) {
	for minStep, acceptsPrevious := range map[int32]bool{6: true, 7: false} {
		entry := &pb.Run{State: paused, PauseStep: 7, Spec: &pb.RunSpec{Model: &pb.Model{Version: "1"}}}
		request := &pb.SubmitRequest{AllowModelChange: true, Spec: &pb.RunSpec{Model: &pb.Model{Version: "2"}}}
		_, err := applyResubmission(entry, &pb.Progress{MinStep: minStep, MaxStep: 7}, request, nil)
		require.NoError(t, err)
		require.Equal(t, acceptsPrevious, entry.GetModelChanges()[0].GetPreviousDigest() != 0)
	}
}
