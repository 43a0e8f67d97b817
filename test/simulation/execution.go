package simulation

import (
	"math/rand/v2"

	"outstep/internal/schedule/scoreboard"
	"outstep/test/fixtures/executors"
)

// drawExecution splits even a few agents into tiles, and runs those in a random order.
// Some seeds also leave checks and saves for later decisions, as a large run does.
func drawExecution(seed uint64) scoreboard.Execution {
	random := rand.New(rand.NewPCG(seed, 0))
	return scoreboard.Execution{
		MinSplitLoad: 2, WorkLimit: []int{1, 1000, scoreboard.DefaultWorkLimit}[random.IntN(3)],
		Executor: executors.NewShuffled(random),
	}
}

func (s *Simulation) drawCoordinatorExecution() scoreboard.Execution {
	execution := drawExecution(s.random.Uint64())
	if s.executor != nil {
		execution.Executor, execution.MinSplitLoad = s.executor, 0 // Small tiles would take most of the time.
	}
	return execution
}
