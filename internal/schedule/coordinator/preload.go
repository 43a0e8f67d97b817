package coordinator

import (
	"outstep/internal/cpucache"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// Each of these methods precedes the processing of the item at index, and loads the
// state of later ones into the CPU caches (see cpucache.RunAhead). They affect no decision.

func (run *activeRun) preloadSteps(steps []SavedStep, index int) {
	cpucache.RunAhead(steps, index, cpucache.Load,
		func(saved *SavedStep) {
			run.load.values.preloadStep(saved)
			run.schedule.PreloadAgent(saved.Agent)
		},
		func(saved *SavedStep) {
			run.load.values.preloadRemoteEffects(saved)
			run.schedule.PreloadAdvance(saved.Agent)
		},
		func(saved *SavedStep) { run.schedule.PreloadSettlement(saved.Agent) })
}

func (mirror *Mirror) preloadSteps(steps []SavedStep, index int) {
	preloadValues := mirror.values.preloadStep
	if board := mirror.board; board == nil {
		cpucache.RunAhead(steps, index, preloadValues,
			func(saved *SavedStep) { cpucache.Load(&mirror.initialUpdates[saved.Agent]) })
	} else {
		cpucache.RunAhead(steps, index, preloadValues,
			func(saved *SavedStep) { board.PreloadAgent(saved.Agent) },
			func(saved *SavedStep) { board.PreloadHistory(saved.Agent) })
	}
}

func (table *valueTable) preloadStep(saved *SavedStep) {
	cpucache.Load(&table.agents[saved.Agent])
	if saved.Public.Step == saved.Step {
		cpucache.Load(&table.publics[saved.Agent])
	}
	table.remote.preloadAgent(saved.Agent)
	if table.cursors != nil && saved.Idle.IsDeclared() {
		cpucache.Load(&table.cursors[saved.Agent])
	}
}

func (table *valueTable) preloadCursors(steps []world.AgentStep, index int) {
	cpucache.RunAhead(steps, index,
		func(last *world.AgentStep) {
			cpucache.Load(&table.agents[last.Agent])
			cpucache.Load(&table.cursors[last.Agent])
		},
		func(last *world.AgentStep) { cpucache.LoadSlice(table.cursors[last.Agent].period.Path) })
}

func (run *activeRun) preloadInputs(starts []dispatch.Start, index int) {
	cpucache.RunAhead(starts, index, func(start *dispatch.Start) {
		if start.Run == run.uid && !start.IsReplay { // A replay's agent may have been removed before the load.
			cpucache.Load(&run.load.values.agents[start.Agent])
			run.load.values.remote.preloadAgent(start.Agent)
		}
	})
}

func (table *remoteTable) preloadAgent(agent world.AgentIndex) {
	if table.agents != nil {
		cpucache.Load(&table.agents[agent])
	}
}

func (table *valueTable) preloadRemoteEffects(saved *SavedStep) {
	if table.remote.agents == nil {
		return
	}
	cpucache.LoadSlice(table.remote.agents[saved.Agent].attributes)
	cpucache.LoadSlice(saved.Attributes)
	if saved.ID != nil {
		return
	}
	for recipient := range saved.Send.All() {
		cpucache.Load(&table.agents[recipient])
		cpucache.Load(&table.remote.agents[recipient])
	}
}
