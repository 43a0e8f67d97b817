package coordinator

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/schedule/scoreboard"
	"outstep/test/fixtures/executors"
)

func TestOutputsDoNotDependOnTheExecutor(t *testing.T) {
	spec, trace := loadTrace(t, "daily.yaml", "steps=40", "agents.generate.count=600", "world.width=30000",
		"world.height=30000", "model.stub.venues=30", "model.stub.gathering.agents=100")
	forkCount := 0
	runShuffled := func(taskCount int, runTask func(index int)) {
		forkCount++
		executors.NewShuffled(rand.New(rand.NewPCG(uint64(forkCount), 0)))(taskCount, runTask)
	}
	digests := map[uint64]bool{}
	for _, executor := range []scoreboard.Executor{nil, runShuffled, executors.RunConcurrently} {
		execution := scoreboard.Execution{Executor: executor, MinSplitLoad: 4, WorkLimit: 20_000}
		replay, digest := newReplay(t, spec, trace, execution), xxhash.New()
		replay.onOutput = func(output *Output) {
			for _, task := range output.Tasks {
				fmt.Fprintln(digest, replay.tick, task.Assignment, task.AgentStep)
				for _, neighbor := range task.Neighbors {
					fmt.Fprintln(digest, neighbor.Agent, neighbor.Position, neighbor.Public.Step)
				}
			}
			for _, operation := range output.Operations {
				for _, batch := range operation.Command.GetSaveRecords().GetBatches() {
					fmt.Fprintf(digest, "%d %s", replay.tick, batch.GetRecords())
				}
			}
		}
		replay.runToCompletion()
		digests[digest.Sum64()] = true
	}
	require.Greater(t, forkCount, 100)
	require.Len(t, digests, 1)
}
