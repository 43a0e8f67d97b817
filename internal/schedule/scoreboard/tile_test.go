package scoreboard

import (
	"pgregory.net/rapid"

	"outstep/internal/forkjoin"
	"outstep/internal/world"
)

func drawExecution(t *rapid.T) Execution {
	return Execution{
		Executor:     forkjoin.Run,
		MinSplitLoad: rapid.SampledFrom([]int{2, 8, 0}).Draw(t, "min_split_load"),
		WorkLimit:    rapid.SampledFrom([]int{0, 3000, 1}).Draw(t, "work_limit"),
	}
}

func drainUntilSettled(board *Scoreboard, ready []world.AgentIndex) []world.AgentIndex {
	for !board.IsSettled() {
		ready = board.DrainReady(ready)
	}
	return ready
}
