package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestLoad_CountsADerivedStepOnlyOnceItIsSaved(t *testing.T) {
	spec, board := buildRow(2, 0, &pb.Model{})
	board.SetIdlePeriod(0, world.IdlePeriod{LastStep: 10, Wake: world.WakeNever})
	board.Advance(1, board.GetState(1))
	board.Advance(1, board.GetState(1))
	board.FindMissingDependency()
	require.EqualValues(t, 10, board.GetClock(0))
	run := startRun(newFixture(t, 1).Dispatcher, spec, board)
	require.True(t, run.AdvanceIdle(world.AgentStep{Step: 10}))
	require.EqualValues(t, 2000-12, run.getRemainingStepCount())
}
