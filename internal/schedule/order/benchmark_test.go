package order

import (
	"math/rand/v2"
	"testing"

	"outstep/internal/world"
)

// BenchmarkBlockQueue times one Pop and one Push with a million steps queued.
func BenchmarkBlockQueue(b *testing.B) {
	const agentCount = 1_000_000
	queue, random, lastUse := blockQueue{}, rand.New(rand.NewPCG(1, 1)), int64(1<<60)
	queue.AddBlock(block{1, 2, 1, nil}, 0)
	pushStep := func() {
		lastUse--
		queue.Push(world.AgentStep{Step: 2}, world.Position{}, lastUse-random.Int64N(agentCount), 1)
	}
	for range agentCount {
		pushStep()
	}
	for b.Loop() {
		queue.Pop()
		pushStep()
	}
}
