package scoreboard

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// The walkers enter the radius at step 1, and are indexed at step 2, more than one move inside it.
func TestWalkersThatAreOneStepAheadStillWakeASleeper(t *testing.T) {
	const sleeper, walkerCount = 0, 2 * leafCapacity
	rules := world.Rules{Radius: 100, MaxSpeed: 10, MaxSkew: 2}
	board := buildRow(rules, append([]int32{500}, slices.Repeat([]int32{605}, walkerCount)...)...)
	board.SetIdlePeriod(sleeper, world.IdlePeriod{LastStep: 50})
	path := bytes.Repeat(world.Path{}.AppendMove(world.Position{X: 10}, world.Position{}), 5)
	for index := range world.AgentIndex(walkerCount) {
		board.SetIdlePeriod(1+index, world.IdlePeriod{LastStep: 50, Wake: world.WakeNever, Path: path})
	}
	board.DrainReady(nil)
	require.EqualValues(t, 1, board.GetClock(sleeper))
	require.False(t, board.IsIdle(sleeper))
}
