package reuse

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
)

func TestFrameAcceptsOnlyTheNeighborSetOfTheReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const agentCount = 8
		unit := rapid.SampledFrom([]int32{1, 1 << 27}).Draw(t, "unit")
		drawLength := func(name string) int32 { return unit * rapid.Int32Range(0, 7).Draw(t, name) }
		rules := world.Rules{
			Radius: int64(drawLength("radius")), MaxNeighbors: rapid.IntRange(0, 3).Draw(t, "max_neighbors"),
			Metric: world.Metric(rapid.IntRange(0, 1).Draw(t, "metric")),
		}
		frame, positions := newFrame(rules, agentCount), make([]world.Position, agentCount)
		for agent := range positions {
			positions[agent] = world.Position{X: drawLength("x"), Y: drawLength("y")}
			frame.states[agent] = visibleState{positions[agent], &version{}}
		}
		for center := range world.AgentIndex(agentCount) {
			expected := lockstep.NewGrid(rules, positions).FindNeighbors(nil, center)
			for mask := range 1 << agentCount {
				subset, farthest := []world.AgentIndex(nil), rank{}
				for agent := range world.AgentIndex(agentCount) {
					if agent == center || mask>>agent&1 == 0 {
						continue
					}
					subset = append(subset, agent)
					if frame.getRank(center, agent).exceeds(farthest) {
						farthest = frame.getRank(center, agent)
					}
				}
				require.Equal(t, slices.Equal(expected, subset), frame.hasNeighborSet(center, len(subset), farthest))
			}
		}
	})
}
