package lockstep

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"

	"outstep/internal/world"
)

// ForEachAgent visits every agent on up to concurrency goroutines, or one per
// core for 0. Each goroutine has its own Scratch. The returned error is that of
// the lowest failing agent; higher agents may then be skipped.
func ForEachAgent[Scratch any](agentCount, concurrency int, visit func(*Scratch, world.AgentIndex) error) error {
	concurrency = cmp.Or(concurrency, runtime.GOMAXPROCS(0))
	chunkSize := max(1, min(256, agentCount/(4*concurrency)))
	// Chunks are claimed in order and always finished, so every agent below a failure is visited.
	chunkErrors := make([]error, (agentCount+chunkSize-1)/chunkSize)
	var nextChunk atomic.Int64
	var hasFailed atomic.Bool
	var group sync.WaitGroup
	for range min(concurrency, len(chunkErrors)) {
		group.Go(func() {
			var scratch Scratch
			for !hasFailed.Load() {
				chunk := int(nextChunk.Add(1) - 1)
				if chunk >= len(chunkErrors) {
					return
				}
				for agent := chunk * chunkSize; agent < min(agentCount, (chunk+1)*chunkSize); agent++ {
					if err := visit(&scratch, world.AgentIndex(agent)); err != nil {
						chunkErrors[chunk] = err
						hasFailed.Store(true)
						return
					}
				}
			}
		})
	}
	group.Wait()
	return cmp.Or(chunkErrors...)
}
