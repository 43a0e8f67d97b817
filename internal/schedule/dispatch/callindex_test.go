package dispatch

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallIndexEqualsOneMapForEachWorker(t *testing.T) {
	var index callIndex
	random, workers, expected := rand.New(rand.NewPCG(1, 1)), []*worker{{}, {}}, []map[CallID]*call{{}, {}}
	for range 2000 {
		number, id := random.IntN(len(workers)), CallID(random.IntN(8)<<random.IntN(12))
		holder, calls := workers[number], expected[number]
		require.Same(t, calls[id], index.findCall(holder, id))
		require.Nil(t, index.findCall(nil, id))
		if calls[id] == nil {
			calls[id] = &call{id: id, worker: holder}
			index.addCall(calls[id])
		} else {
			index.removeCall(calls[id])
			delete(calls, id)
		}
		require.True(t, slices.Equal(slices.SortedFunc(maps.Values(calls), compareCallIDs), holder.listCalls()))
	}
}
