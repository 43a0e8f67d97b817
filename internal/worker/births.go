package worker

import (
	"slices"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/worker/calltable"
	"outstep/internal/worker/model"
	"outstep/internal/world"
)

// undecidedNameInterval is the time between the lookups of a name that an unsaved step decides.
const undecidedNameInterval = 100 * time.Millisecond

// FindFirstSteps implements model.LifeFinder. In a run with births, a lookup returns steps in place of indexes.
func (task *task) FindFirstSteps(ids []string) (map[string]world.Step, error) {
	found, err := task.FindAgents(ids)
	firstSteps := make(map[string]world.Step, len(found))
	for id, step := range found {
		firstSteps[id] = world.Step(step)
	}
	return firstSteps, err
}

// decideNames follows the report of a call whose record is held. A draining worker gives the record up, because the
// step that decides may need another worker.
func (task *task) decideNames(ids []string) {
	worker, cache := task.session.worker, &task.settings.idCache
	for isUndecided := true; isUndecided && contexts.Sleep(worker.ctx, undecidedNameInterval); {
		isInvalid := false
		batch, first, end := cache.findOrEnqueue(task.getIDGeneration(), ids, map[string]world.AgentIndex{})
		if batch == nil {
			ids = nil
		} else {
			batch.once.Do(func() { task.resolveBatch(batch) })
			<-batch.done
			isInvalid = batch.err != nil || slices.Contains(batch.agents[first:end], -1)
			if !isInvalid && !slices.Contains(batch.agents[first:end], int32(model.UndecidedStep)) {
				ids = nil
			}
		}
		worker.updateTable(func(table *calltable.Table) {
			if isInvalid || ids == nil || worker.draining.Load() {
				table.DecideNames(task.Task, ids == nil)
			}
			isUndecided = table.IsUndecided(task.Task)
		})
	}
}

// appendChildren appends the records that follow that of their parent.
func appendChildren(buffer []byte, parent *world.Record, children []world.Agent) []byte {
	for index := range children {
		child := world.NewBirthRecord(parent, &children[index])
		buffer = world.AppendRecord(buffer, &child)
	}
	return buffer
}
