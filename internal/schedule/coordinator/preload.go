package coordinator

import (
	"runtime"

	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// These functions read the state of a batch's agents in a short loop, in which the cache misses overlap
// (see dispatch/preload.go). They affect no decision. KeepAlive keeps the compiler from removing the reads.

func (table *valueTable) preloadValues(steps []SavedStep) {
	var sum world.Step
	for index := range steps {
		sum += table.agents[steps[index].Agent].clock
	}
	runtime.KeepAlive(sum)
}

func (table *valueTable) preloadCursors(steps []world.AgentStep) {
	var sum int
	for _, last := range steps {
		cursor := &table.cursors[last.Agent]
		sum += int(table.agents[last.Agent].clock+cursor.step) + len(cursor.period.Path)
	}
	runtime.KeepAlive(sum)
}

func (run *activeRun) preloadInputs(starts []dispatch.Start) {
	var sum world.Step
	for index := range starts {
		if start := &starts[index]; start.Run == run.uid {
			sum += run.load.values.agents[start.Agent].clock + run.schedule.GetClock(start.Agent)
		}
	}
	runtime.KeepAlive(sum)
}

func (mirror *Mirror) preloadBoard(steps []SavedStep) {
	var sum world.Step
	for index := range steps {
		sum += mirror.board.GetClock(steps[index].Agent) + mirror.board.GetSavedClock(steps[index].Agent)
	}
	runtime.KeepAlive(sum)
}
