package inputcodec

import (
	"runtime"

	"outstep/internal/world"
)

// Preload reads the ids and values that Encode will copy. Each lies behind two pointers, which miss the CPU caches in
// a large run. In a loop over several inputs these misses overlap, whereas Encode would wait for each in turn.
func Preload(ids []string, agent world.AgentIndex, input Input) {
	sum := sumEnds(ids[agent]) + sumEnds(input.State.Public.Bytes) + sumEnds(input.Private.Bytes)
	if len(input.Neighbors) < minCachedNeighborCount {
		for index := range input.Neighbors {
			neighbor := &input.Neighbors[index]
			sum += sumEnds(ids[neighbor.Agent]) + sumEnds(neighbor.Public.Bytes)
		}
	}
	runtime.KeepAlive(sum)
}

func sumEnds[Bytes string | []byte](bytes Bytes) byte {
	if len(bytes) == 0 {
		return 0
	}
	return bytes[0] + bytes[len(bytes)-1]
}
