package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestTakeoverReadsOnlyTheInputsThatItsStandbyLacks(t *testing.T) {
	spec := &pb.RunSpec{Steps: 100, AgentCount: 2, MaxAgents: 9, Width: 99, Height: 1, MaxSkew: 8}
	config, childID := MirrorConfig{Spec: spec, ShardCount: 1}, world.DeriveChildID("ada", 1, 0)
	standby, load := NewMirror(config), Operation{IDs: []string{"ada", "bo"}, Mirror: config}
	buildSleep := func(agent world.AgentIndex, step world.Step, id string) SavedStep {
		return SavedStep{
			AgentStep: world.AgentStep{Agent: agent, Step: step}, ID: []byte(id), IsBirth: id == childID,
			Position: world.Position{X: 9 * int32(agent)},
			Idle:     world.IdlePeriod{SourceStep: step, LastStep: 100, Wake: world.WakeOnMessage},
		}
	}
	answerRequest := func(inputs ...*pb.ExternalInput) *pb.ReadInputsRequest {
		request := standby.GetInputsRequest(load)
		require.NotNil(t, request)
		standby.AddInputs(load, request, &pb.ExternalInputList{Inputs: inputs})
		require.Nil(t, standby.GetInputsRequest(load))
		return request
	}
	steps := []SavedStep{{ID: []byte("ada")}, buildSleep(1, 0, "bo")}
	require.NoError(t, standby.ApplySteps(0, steps, &pb.Progress{Inputs: &pb.InputProgress{Count: 2, HighestStep: 99}}))
	require.NotNil(t, answerRequest(&pb.ExternalInput{Agent: childID, Step: 2}).GetRecipients())

	steps = []SavedStep{buildSleep(0, 1, "ada"), buildSleep(2, 1, childID)}
	progress := &pb.Progress{SavedSteps: 1, MaxStep: 1, Inputs: &pb.InputProgress{Count: 3, HighestStep: 99}}
	require.NoError(t, standby.ApplySteps(0, steps, progress))
	require.Nil(t, standby.GetInputsRequest(load))
	load.Mirror.Generation = 1
	require.EqualValues(t, 2, answerRequest(&pb.ExternalInput{Agent: "bo", Step: 1}).GetFirstIndex())
	require.NoError(t, standby.Finish(load))
	require.Nil(t, standby.inconsistency)
	require.EqualValues(t, 3, standby.values.inputs.count)
	standby.board.SetStepCap(world.MaxStep)
	require.ElementsMatch(t, []world.AgentIndex{1, 2}, standby.board.DrainReady(nil))
}

func TestReadOfRecipientsDoesNotResumeWithinAnotherStep(t *testing.T) {
	mirror := NewMirror(MirrorConfig{Spec: &pb.RunSpec{Steps: 1000, AgentCount: 1, MaxSkew: 2}, ShardCount: 1})
	require.NoError(t, mirror.ApplySteps(0, []SavedStep{{}}, nil))
	target := inputTarget{mirror.board, []string{"ada"}}
	table := inputTable{recipients: map[world.Step]map[string]bool{}, requestedStep: 9, unlistedStep: 3}
	table.addPage(target, &pb.ExternalInputList{Inputs: []*pb.ExternalInput{{Agent: "bo", Step: 5}}, IsTruncated: true})
	table.addAcceptedInput(target, &pb.ExternalInput{Agent: "ada", Step: 21})
	selection := table.buildRequest(1, 1).GetRecipients()
	require.EqualValues(t, 21, selection.GetFirstStep())
	require.Empty(t, selection.GetFirstAgent())
}
