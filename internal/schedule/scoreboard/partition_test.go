package scoreboard

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

// placeAgents returns a scoreboard whose halos have a width of 10.
func placeAgents(agentCount int32, getPosition func(agent int32) world.Position) *Scoreboard {
	states := make([]world.State, agentCount)
	for agent := range agentCount {
		states[agent] = world.State{Position: getPosition(agent), Public: &world.Value{}}
	}
	rules := world.Rules{Width: 1 << 20, Height: 1 << 20, Radius: 7, MaxSpeed: 1, MaxSkew: 1}
	return New(Config{Rules: rules, LastStep: 1}, states)
}

func getRowPosition(agent int32) world.Position { return world.Position{X: agent} }

func TestPlanPartition_DividesThePopulationEqually(t *testing.T) {
	board := placeAgents(400, func(agent int32) world.Position { return world.Position{X: agent * agent} })
	require.Equal(t, Partition{0, []int64{100 * 100, 200 * 200, 300 * 300}, 10}, board.PlanPartition(4, 1.5))
}

func TestPlanPartition_CutsAcrossTheLongerSide(t *testing.T) {
	board := placeAgents(400, func(agent int32) world.Position { return world.Position{X: agent % 100, Y: agent} })
	require.Equal(t, Partition{1, []int64{200}, 10}, board.PlanPartition(2, 1.5))
}

func TestPlanPartition_KeepsMaxCopyCount(t *testing.T) {
	board := placeAgents(80, getRowPosition) // Each border adds 20 copies.
	for maxCopyCount, expectedCount := range map[float64]int{1.2: 1, 1.25: 2, 1.7: 3, 1.75: 4, math.Inf(1): 5} {
		partition := board.PlanPartition(5, maxCopyCount)
		require.Equal(t, expectedCount, partition.CountRegions(), "maxCopyCount %v", maxCopyCount)
	}
}

func TestPlanPartition_LeavesACrowdInOneRegion(t *testing.T) {
	for _, agentCount := range []int32{1, 100} {
		board := placeAgents(agentCount, func(int32) world.Position { return world.Position{X: 5, Y: 5} })
		partition := board.PlanPartition(16, 1.5)
		require.Equal(t, wholeWorld, partition.getStrip(0))
	}
}

func TestPlanPartition_SamplesIdsThatAlternateBetweenDistricts(t *testing.T) {
	const agentCount, regionCount = 8 * maxSampleSize, 8
	var positions []world.Position
	board := placeAgents(agentCount, func(agent int32) world.Position {
		positions = append(positions, world.Position{X: agent%regionCount*agentCount + agent})
		return positions[agent]
	})
	partition := board.PlanPartition(regionCount, 1.5)
	maxCount, _ := partition.countCoveredAgents(positions)
	require.InEpsilon(t, agentCount/regionCount, maxCount, 0.06)
}

func TestFollowersAreTheRegionsWithinAHalo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawPosition := func(int32) world.Position {
			return world.Position{X: rapid.Int32Range(0, 60).Draw(t, "x"), Y: rapid.Int32Range(0, 60).Draw(t, "y")}
		}
		partition := placeAgents(12, drawPosition).PlanPartition(rapid.IntRange(1, 16).Draw(t, "count"), math.Inf(1))
		for coordinate := range int32(80) {
			position, ownerCount := world.Position{X: coordinate, Y: coordinate}, 0
			first, last := partition.findCoveringRegions(position)
			for region := range partition.CountRegions() {
				area := partition.getStrip(region)
				distance := max(0, area.low-int64(coordinate), int64(coordinate)+1-area.high)
				if distance == 0 {
					ownerCount++
				}
				require.Equal(t, distance <= 10, first <= region && region <= last, "%v in %v", position, area)
			}
			require.Equal(t, 1, ownerCount, "strips that contain %v", position)
		}
	})
}

func TestMeasureImbalance_ComparesTheBusiestRegions(t *testing.T) {
	board := placeAgents(180, getRowPosition)
	board.DrainReady(nil)
	board.Delegate(Partition{borders: []int64{140}, haloWidth: 10})
	require.InDelta(t, 1.5, getDelegation(board).MeasureImbalance(board.PlanPartition(2, 1.5)), 1e-9)
}
