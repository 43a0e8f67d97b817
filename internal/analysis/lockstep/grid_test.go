package lockstep_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
)

// buildLattice returns each point of a square once, in random order.
func buildLattice(side int) (positions []world.Position) {
	for _, point := range rand.New(rand.NewPCG(1, 2)).Perm(side * side) {
		positions = append(positions, world.Position{X: int32(point % side), Y: int32(point / side)})
	}
	return positions
}

func TestGridBuiltInPartsFindsEveryNeighbor(t *testing.T) {
	const side = 400
	positions := buildLattice(side)
	grid := lockstep.NewGrid(world.Rules{Radius: 1}, positions)
	neighborCount := 0
	for agent := range positions {
		neighbors := grid.FindNeighbors(nil, world.AgentIndex(agent))
		for index, neighbor := range neighbors {
			isRepeated := index > 0 && neighbors[index-1] == neighbor
			if isRepeated || world.Euclidean.GetSquaredDistance(positions[agent], positions[neighbor]) != 1 {
				t.Fatalf("agent %d has the wrong neighbors %v", agent, neighbors)
			}
		}
		neighborCount += len(neighbors)
	}
	require.Equal(t, 4*side*(side-1), neighborCount)
}

func BenchmarkNewGrid(b *testing.B) {
	positions := buildLattice(1000)
	for b.Loop() {
		lockstep.NewGrid(world.Rules{Radius: 1}, positions)
	}
}
