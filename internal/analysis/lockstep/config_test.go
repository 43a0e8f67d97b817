package lockstep_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestTotalsThatAForkOmitsAreEmpty(t *testing.T) {
	spec := &pb.RunSpec{FirstStep: 5, Lookahead: 3, EarlierTotals: [][]byte{encodeCoins(2)}}
	config := lockstep.NewConfig("fork", spec)
	effects := lockstep.NewEffects(&config, []world.Agent{{ID: "ada"}})
	require.Empty(t, effects.GetTotals(), "step 6 reads step 3")
	effects.EndStep()
	require.Equal(t, encodeCoins(2), effects.GetTotals(), "step 7 reads step 4")
}
