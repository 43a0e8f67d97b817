package inputcodec

import (
	"outstep/internal/cpucache"
	"outstep/internal/world"
)

// Each id and value that AppendInput copies lies behind two pointers, which miss the CPU
// caches in a large run. These functions are consecutive stages for cpucache.RunAhead.
// They skip a run with births, which passes no ids.

// PreloadHeaders loads the pointers to the ids and public values of an input.
func PreloadHeaders(ids []string, agent world.AgentIndex, input Input) {
	if ids == nil {
		return
	}
	cpucache.Load(&ids[agent])
	cpucache.Load(input.State.Public)
	if input.Remote != nil {
		cpucache.Load(input.Remote)
	}
	for _, neighbor := range input.getCopiedNeighbors() {
		preloadNeighborHeaders(ids, &neighbor)
	}
}

// PreloadBytes loads the ids and values of an input.
func PreloadBytes(ids []string, agent world.AgentIndex, input Input) {
	if ids == nil {
		return
	}
	cpucache.LoadString(ids[agent])
	cpucache.LoadSlice(input.State.Public.Bytes)
	cpucache.LoadSlice(input.Private.Bytes)
	if input.Remote != nil {
		cpucache.LoadSlice(input.Remote.Attributes)
	}
	for _, neighbor := range input.getCopiedNeighbors() {
		preloadNeighborBytes(ids, &neighbor)
	}
}

// preloadNeighbors precedes the encoding of each neighbor of a large input that uses no table.
func preloadNeighbors(ids []string, neighbors []world.Neighbor, index int) {
	if ids == nil {
		return
	}
	cpucache.RunAhead(neighbors, index,
		func(neighbor *world.Neighbor) { preloadNeighborHeaders(ids, neighbor) },
		func(neighbor *world.Neighbor) { preloadNeighborBytes(ids, neighbor) })
}

func preloadNeighborHeaders(ids []string, neighbor *world.Neighbor) {
	cpucache.Load(&ids[neighbor.Agent])
	cpucache.Load(neighbor.Public)
}

func preloadNeighborBytes(ids []string, neighbor *world.Neighbor) {
	cpucache.LoadString(ids[neighbor.Agent])
	cpucache.LoadSlice(neighbor.Public.Bytes)
}

// getCopiedNeighbors returns none for a large input, which would not fit in the CPU caches beside others.
func (input *Input) getCopiedNeighbors() []world.Neighbor {
	if len(input.Neighbors) >= minCachedNeighborCount {
		return nil
	}
	return input.Neighbors
}
