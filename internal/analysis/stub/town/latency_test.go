package town

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestOutputLengthsAreLognormalWithSigmaOneAndMeanFifty(t *testing.T) {
	town := New(world.Rules{Width: 1000, Height: 1000, Radius: 10, MaxSpeed: 2}, NewSettings())
	counts, total := make([]int, 100_000), 0
	for step := range counts {
		counts[step] = town.CountOutputTokens(NewResident(1, "ada"), world.Step(step), 0, 0)
		total += counts[step]
	}
	slices.Sort(counts)
	require.InDelta(t, 50, float64(total)/float64(len(counts)), 0.7)
	require.Equal(t, 30, counts[len(counts)/2]) // 50 / exp(sigma^2 / 2)
}
