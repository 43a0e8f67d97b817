package dispatch

import (
	"testing"

	"outstep/internal/world"
)

// BenchmarkCrowdPredictionCheck compares one prediction in a crowd of 3,000. A decision can compare one for each agent.
func BenchmarkCrowdPredictionCheck(b *testing.B) {
	neighbors := make([]world.Neighbor, 3000)
	for index := range neighbors {
		neighbors[index] = world.Neighbor{Agent: world.AgentIndex(index), State: world.State{Public: &world.Value{}}}
	}
	predicted, indexes := prediction{neighborCount: len(neighbors), assumed: neighbors}, make([]int32, len(neighbors))
	for b.Loop() {
		if !predicted.isEqualTo(neighbors, indexes) {
			b.Fatal("a prediction differs from its own neighbors")
		}
	}
}
