package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

func TestLoadRefusesALostInputThatItsLineagesDidNotShow(t *testing.T) {
	spec := &pb.RunSpec{Steps: 10, AgentCount: 2, Width: 1, Height: 1, MaxSkew: 2}
	config := MirrorConfig{Spec: spec, ShardCount: 2}
	mirror := NewMirror(config)
	for shard, inputs := range []*pb.InputProgress{{Count: 3}, {RequiredCount: 4}} {
		steps := []SavedStep{{AgentStep: world.AgentStep{Agent: world.AgentIndex(shard)}}}
		require.NoError(t, mirror.ApplySteps(shard, steps, &pb.Progress{Inputs: inputs}))
	}
	require.NoError(t, mirror.Finish(Operation{Mirror: config, IDs: []string{"ada", "bo"}}))
	require.NotNil(t, mirror.inconsistency)
}

func TestRewindForALostInputIgnoresTheGenerationOfARefusedLoad(t *testing.T) {
	lineage := &pb.Lineage{Generations: []*pb.Generation{{Id: 1, MinStep: 2, HasRecords: true}, {Id: 2, MinStep: 9}}}
	found := CheckLineages(&pb.RunSpec{MaxSkew: world.MaxSkew}, []*pb.Progress{
		{MinStep: 9, MaxStep: 9, Lineage: lineage, Inputs: &pb.InputProgress{Count: 3, MinStep: 5, Generation: 1}},
		{MinStep: 9, MaxStep: 9, Lineage: lineage, Inputs: &pb.InputProgress{RequiredCount: 4}},
	})
	require.EqualValues(t, 5, found.CommonStep)
}

func TestBusyScoreboardSettlesOnceItsLowestClockPassesTheLoad(t *testing.T) {
	spec := &pb.RunSpec{Steps: 1000, AgentCount: 1, Width: 1, Height: 1, MaxSkew: world.MaxSkew}
	mirror := NewMirror(MirrorConfig{Spec: spec, ShardCount: 1, Execution: scoreboard.Execution{WorkLimit: 1}})
	steps := []SavedStep{{Idle: world.IdlePeriod{LastStep: 1000, Wake: world.WakeOnChange}}}
	require.NoError(t, mirror.ApplySteps(0, steps, nil))
	busy := &load{board: mirror.board, reliedStep: 3}
	for busy.observeSettlement(); !busy.hasSettled; busy.observeSettlement() {
		mirror.board.DrainReady(nil)
	}
	require.EqualValues(t, 3, mirror.board.GetLowestClock())
	require.True(t, mirror.board.HasWork())
}
