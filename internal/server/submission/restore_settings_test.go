package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestARestoredRunHasTheModelAndPauseStepOfItsRecords(t *testing.T) {
	earlier := &pb.Run{PauseStep: 60, Spec: &pb.RunSpec{Model: &pb.Model{Version: "1"}}}
	entry := &pb.Run{
		Spec:         &pb.RunSpec{Model: &pb.Model{Version: "2", Budget: map[string]float64{"calls": 5}}},
		ModelChanges: []*pb.ModelChange{{MinStep: 60, MaxStep: 60}},
	}
	revertLaterChanges(entry, earlier, &pb.Progress{MinStep: 70}, &pb.Progress{MinStep: 60, MaxStep: 61})
	require.Zero(t, entry.GetPauseStep())
	require.Equal(t, "2", entry.GetSpec().GetModel().GetVersion())

	revertLaterChanges(entry, earlier, &pb.Progress{MinStep: 70}, &pb.Progress{MinStep: 20, MaxStep: 25})
	require.EqualValues(t, 60, entry.GetPauseStep())
	require.Equal(t, "1", entry.GetSpec().GetModel().GetVersion())
	require.Empty(t, entry.GetModelChanges())
	require.Equal(t, map[string]float64{"calls": 5}, entry.GetSpec().GetModel().GetBudget())
}
