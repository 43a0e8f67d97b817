package lockstep_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
)

var nearestRules = world.Rules{Radius: world.MaxCoordinate, MaxNeighbors: 8}

// buildCrowds returns several layouts of 20,000 agents that are all within each other's radius.
func buildCrowds() map[string][]world.Position {
	random, crowds := rand.New(rand.NewPCG(1, 2)), map[string][]world.Position{}
	for index := range int32(20_000) {
		x, y := random.Int32N(1<<29), random.Int32N(1<<29)
		for name, position := range map[string]world.Position{
			"uniform": {X: x, Y: y}, "point": {}, "line": {X: index},
			"nested": {X: x >> (index % 29), Y: y >> (index % 29)},
		} {
			crowds[name] = append(crowds[name], position)
		}
	}
	return crowds
}

func TestAQueryUnderMaxNeighborsDoesNotCollectTheCrowd(t *testing.T) {
	for name, positions := range buildCrowds() {
		grid := lockstep.NewGrid(nearestRules, positions)
		for agent := range world.AgentIndex(len(positions)) {
			neighbors := grid.FindNeighbors(nil, agent)
			require.Len(t, neighbors, 8, name)
			require.LessOrEqual(t, cap(neighbors), 32, name)
		}
	}
}

func TestNearestNeighborsEqualASortForEveryLimit(t *testing.T) {
	const agent = 10_000
	for name, positions := range buildCrowds() {
		rules := nearestRules
		var others []world.AgentIndex
		for other := range world.AgentIndex(len(positions)) {
			others = append(others, other)
		}
		others = slices.Delete(others, agent, agent+1)
		slices.SortStableFunc(others, func(a, b world.AgentIndex) int {
			return cmp.Compare(rules.Metric.GetSquaredDistance(positions[agent], positions[a]),
				rules.Metric.GetSquaredDistance(positions[agent], positions[b]))
		})
		for _, rules.MaxNeighbors = range []int{1, 2, 17, 1000, len(others) - 1} {
			require.Equal(t, slices.Sorted(slices.Values(others[:rules.MaxNeighbors])),
				lockstep.NewGrid(rules, positions).FindNeighbors(nil, agent), "%s, %d", name, rules.MaxNeighbors)
		}
	}
}

func BenchmarkNearestNeighborsWithAHighLimit(b *testing.B) {
	grid := lockstep.NewGrid(world.Rules{Radius: world.MaxCoordinate, MaxNeighbors: 15_000}, buildCrowds()["uniform"])
	for neighbors := grid.FindNeighbors(nil, 0); b.Loop(); {
		neighbors = grid.FindNeighbors(neighbors, 0)
	}
}

func BenchmarkNearestNeighbors(b *testing.B) {
	for name, positions := range buildCrowds() {
		b.Run(name, func(b *testing.B) {
			var neighbors []world.AgentIndex
			for b.Loop() {
				grid := lockstep.NewGrid(nearestRules, positions)
				for agent := range world.AgentIndex(len(positions)) {
					neighbors = grid.FindNeighbors(neighbors, agent)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(positions)), "ns/agent")
		})
	}
}
