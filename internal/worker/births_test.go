package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestCachedNameIsLookedUpAgainInANewGeneration(t *testing.T) {
	cache, ids := new(idCache), []string{world.DeriveChildID("ada", 3, 0)}
	cache.findOrEnqueue(1, nil, nil)
	cache.agents.Add(idKey{1, ids[0]}, 3)
	for generation, isCached := range map[uint64]bool{1: true, 2: false} {
		batch, _, _ := cache.findOrEnqueue(generation, ids, map[string]world.AgentIndex{})
		require.Equal(t, isCached, batch == nil, "generation %d", generation)
	}
}
