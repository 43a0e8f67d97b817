package coordinator

import (
	"slices"

	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// buildTasks withdraws the starts of aborted runs, whose inputs may be wrong.
func (core *Core) buildTasks(starts []dispatch.Start) {
	for isBuilt := false; !isBuilt; isBuilt = core.tryBuildTasks(starts) {
		if len(core.abortedRuns) > 0 {
			starts = slices.DeleteFunc(starts, func(start dispatch.Start) bool {
				run := core.runs[start.Run]
				if run.isAborted() {
					run.schedule.WithdrawStart(core.now, &start)
				}
				return run.isAborted()
			})
		}
	}
}

// tryBuildTasks uses several cores, since buildTask only reads the runs. It returns false if a panic has aborted one.
func (core *Core) tryBuildTasks(starts []dispatch.Start) (isBuilt bool) {
	if core.output.Tasks = core.output.Tasks[:0]; len(starts) == 0 {
		return true
	}
	defer func() {
		if cause := recover(); cause != nil {
			failure := world.RunUID(0).WrapPanic(cause)
			if failure.Run == 0 || !core.dispatcher.ContainsPanics {
				panic(failure)
			}
			core.abortRun(core.runs[failure.Run], failure)
		}
	}()
	core.closeSentSteps(starts)
	core.output.Tasks = slices.Grow(core.output.Tasks, len(starts))[:len(starts)]
	core.execution.RunRanges(len(starts), func(first, end int) {
		run := core.runs[starts[first].Run]
		defer func() {
			if cause := recover(); cause != nil {
				panic(run.uid.WrapPanic(cause))
			}
		}()
		var remoteInputs []world.RemoteInput
		for index := first; index < end; index++ {
			start := &starts[index]
			if start.Run != run.uid {
				run = core.runs[start.Run]
			}
			run.preloadInputs(starts, index)
			if start.IsReplay {
				core.output.Tasks[index] = core.buildReplay(run, start)
				continue
			}
			task := &core.output.Tasks[index]
			core.buildTask(task, run, start)
			task.Remote = run.load.values.remote.buildInput(start.AgentStep, &remoteInputs, end-index)
			if start.Guessed { // A later message may be inserted among these.
				task.Remote.Inbox = slices.Clone(task.Remote.Inbox)
			}
		}
	})
	for index := range starts {
		if start := &starts[index]; start.KeptInput != nil && !start.IsReplay {
			core.output.Tasks[index].keepInput()
		}
	}
	return true
}

func (core *Core) buildTask(task *Task, run *activeRun, start *dispatch.Start) {
	load := run.load
	*task = Task{
		Start: *start, Session: core.workerSessions[start.Worker].id, Description: run.description,
		Generation: load.generation.GetId(), IDs: load.ids, State: load.board.GetState(start.Agent),
		Private: load.values.agents[start.Agent].private, publics: load.values.publics,
		InputCursor: load.buildInputCursor(start.AgentStep), MinInputCount: load.values.inputs.count,
	}
	if list := load.board.GetNeighborList(start.Agent); list != nil && !start.Predicted {
		task.list = list
		return
	}
	if core.getNeighborBuffer != nil {
		task.Neighbors = core.getNeighborBuffer()
	}
	if start.Predicted {
		task.Neighbors = append(task.Neighbors, start.PredictedNeighbors...)
	} else {
		task.Neighbors = run.schedule.AppendNeighbors(task.Neighbors, start.Agent)
	}
	if load.values.hasBirths() {
		load.values.copyIDs(task)
	}
}
