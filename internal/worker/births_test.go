package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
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

// A shard that loses a birth before the coordinator has used it is reopened in the same generation.
func TestChildIsCachedOnlyAfterTheCoordinatorsConfirmation(t *testing.T) {
	settings := &runSettings{Run: &pb.Run{Spec: &pb.RunSpec{MaxAgents: 10}}}
	owner := &task{Task: &calltable.Task{Payload: true}, settings: settings, session: &session{
		worker: &worker{ctx: t.Context(), table: calltable.New(calltable.Limits{})},
	}}
	childID := world.DeriveChildID("ada", 3, 0)
	setResults := func(results ...int32) {
		batch := &idBatch{done: make(chan struct{}), agents: results}
		batch.once.Do(func() { close(batch.done) })
		settings.idCache.nextBatch = batch
	}
	setResults(0, 3)
	found, err := owner.FindFirstSteps([]string{"ada", childID})
	require.NoError(t, err)
	require.Equal(t, map[string]world.Step{"ada": 0, childID: 3}, found)

	children := []world.NamedChild{{ID: childID, Exists: true}}
	for _, test := range []struct {
		result             int32
		isEqual, isDecided bool
	}{{-2, false, false}, {-1, false, true}, {3, true, true}, {-1, true, true}} {
		setResults(test.result)
		isEqual, isDecided := owner.compareChildren(children)
		require.Equal(t, []bool{test.isEqual, test.isDecided}, []bool{isEqual, isDecided}, test)
	}
}
