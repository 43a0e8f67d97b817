package order

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

const testDepth = 16

func buildSweep(rules world.Rules, positions []world.Position) *sweep {
	return newSweep(rules, testDepth, len(positions), func(agent world.AgentIndex) world.State {
		return world.State{Position: positions[agent]}
	})
}

func TestCurve_VisitsEveryCellThroughAdjacentOnes(t *testing.T) {
	const side = 64
	positions := map[uint32]world.Position{}
	for cell := range int32(side * side) {
		position := world.Position{X: cell % side, Y: cell / side}
		positions[computeCurveIndex(position, side)/(1<<(2*curveOrder)/side/side)] = position
	}
	require.Len(t, positions, side*side)
	var euclidean world.Metric
	for index := range uint32(side*side - 1) {
		require.EqualValues(t, 1, euclidean.GetSquaredDistance(positions[index], positions[index+1]), index)
	}
}

func TestSweep_BeginsWithACrowdAndEveryAgentThatCanBlockIt(t *testing.T) {
	rules := world.Rules{Width: 1000, Height: 1000, Radius: 4, MaxSpeed: 1}
	// The curve passes the center three times, far apart.
	center := world.Position{X: 500, Y: 500}
	var positions []world.Position
	for index := range int32(10_000) {
		positions = append(positions, world.Position{X: index % 100 * 10, Y: index / 100 * 10})
		if index < 1000 {
			positions = append(positions, center)
		}
	}
	sweep := buildSweep(rules, positions)
	curveStartRank := sweep.getRank(world.Position{})
	for _, position := range positions {
		if rules.Metric.IsWithin(center, position, rules.GetReach(testDepth)) {
			require.Less(t, sweep.getRank(position), curveStartRank, position)
		} else if !rules.Metric.IsWithin(center, position, 3*rules.GetReach(testDepth)) {
			require.GreaterOrEqual(t, sweep.getRank(position), curveStartRank, position)
		}
	}
}

func TestSweep_FitsAnyWorld(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lengths := rapid.SliceOfN(rapid.Int64Range(1, world.MaxCoordinate), 4, 4).Draw(t, "lengths")
		rules := world.Rules{Width: lengths[0], Height: lengths[1], Radius: lengths[2] - 1, MaxSpeed: lengths[3] - 1}
		corner := world.Position{X: int32(rules.Width - 1), Y: int32(rules.Height - 1)}
		crowd := rapid.SampledFrom([]world.Position{{}, corner, {X: corner.X}}).Draw(t, "crowd")
		var positions []world.Position
		for index := range rapid.Int32Range(1, 200).Draw(t, "crowd_size") {
			positions = append(positions, crowd, world.Position{X: corner.X / 200 * index, Y: corner.Y / 200 * index})
		}
		sweep := buildSweep(rules, positions)
		require.LessOrEqual(t, len(sweep.crowdLevels), 16*len(positions))
		require.Positive(t, min(sweep.getRank(corner), sweep.getRank(world.Position{})))
	})
}
