package coordinator

import (
	"slices"

	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// buildTasks only reads the runs, so it can use several cores.
func (core *Core) buildTasks(starts []dispatch.Start) {
	if len(starts) == 0 {
		return
	}
	core.output.Tasks = slices.Grow(core.output.Tasks, len(starts))[:len(starts)]
	core.execution.RunRanges(len(starts), func(first, end int) {
		run := core.runs[starts[first].Run]
		for index := first; index < end; index++ {
			start, neighbors := &starts[index], []world.Neighbor(nil)
			if start.Run != run.uid {
				run = core.runs[start.Run]
			}
			run.preloadInputs(starts, index)
			if core.getNeighborBuffer != nil {
				neighbors = core.getNeighborBuffer()
			}
			session := core.workerSessions[start.Worker].id
			core.output.Tasks[index] = run.buildTask(session, *start, neighbors)
		}
	})
}

func (run *activeRun) buildTask(session SessionID, start dispatch.Start, neighbors []world.Neighbor) Task {
	if start.Predicted {
		neighbors = append(neighbors, start.PredictedNeighbors...)
	} else {
		neighbors = run.schedule.AppendNeighbors(neighbors, start.Agent)
	}
	return Task{
		Start: start, Session: session, Description: run.description, Generation: run.load.generation.GetId(),
		IDs: run.load.ids, State: run.schedule.GetState(start.Agent),
		Private: run.load.values.agents[start.Agent].private, Neighbors: neighbors,
	}
}
