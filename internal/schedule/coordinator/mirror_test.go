package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestMirrorKeepsIdlePeriodsWhenTheStepBufferIsReused(t *testing.T) {
	spec := &pb.RunSpec{Steps: 10, AgentCount: 3, Width: 1, Height: 1, MaxSkew: world.MaxSkew}
	mirror, buffer := NewMirror(MirrorConfig{Spec: spec, ShardCount: 1}), make([]SavedStep, 1)
	for _, buffer[0] = range []SavedStep{
		{AgentStep: world.AgentStep{Agent: 0}, Idle: world.IdlePeriod{LastStep: 5}},
		{AgentStep: world.AgentStep{Agent: 1}},
		{AgentStep: world.AgentStep{Agent: 1, Step: 1}, Idle: world.IdlePeriod{SourceStep: 1, LastStep: 5}},
		{AgentStep: world.AgentStep{Agent: 2}},
	} {
		require.NoError(t, mirror.ApplySteps(0, buffer, nil))
	}
	require.True(t, mirror.board.IsIdle(0))
	require.True(t, mirror.board.IsIdle(1))
}
