package worker

import (
	"slices"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/worker/calltable"
	"outstep/internal/worker/model"
	"outstep/internal/world"
)

// nameCheckInterval separates the lookups of a child that a shard cannot rule out, as before its idle steps are saved.
const nameCheckInterval = 100 * time.Millisecond

// FindFirstSteps implements model.LifeFinder. In a run with births, a lookup returns steps in place of indexes.
func (task *task) FindFirstSteps(ids []string) (map[string]world.Step, error) {
	found, err := task.FindAgents(ids)
	firstSteps := make(map[string]world.Step, len(found))
	for id, step := range found {
		firstSteps[id] = world.Step(step)
	}
	return firstSteps, err
}

// startNameCheck runs on the goroutine that has received the coordinator's confirmation.
func (session *session) startNameCheck(call *calltable.Task, check *calltable.NameCheck) {
	lookup := &task{
		Task:    &calltable.Task{Run: call.Run, Shard: call.Shard, Generation: check.Generation},
		session: session, settings: session.runs[call.Run],
	}
	worker := session.worker
	worker.goroutines.Go(func() {
		for isCurrent := true; isCurrent; isCurrent = isCurrent && contexts.Sleep(worker.ctx, nameCheckInterval) {
			isEqual, isDecided := lookup.compareChildren(check.Children)
			worker.updateTable(func(table *calltable.Table) {
				if isDecided {
					table.FinishNameCheck(check, isEqual)
				}
				isCurrent = table.IsCheckCurrent(check)
			})
		}
	})
}

// compareChildren caches the children that exist, since the coordinator has used their births.
func (task *task) compareChildren(children []world.NamedChild) (isEqual, isDecided bool) {
	ids, found := make([]string, len(children)), map[string]world.AgentIndex{}
	for index, child := range children {
		ids[index] = child.ID
	}
	cache := &task.settings.idCache
	if batch, first, end := cache.findOrEnqueue(task.Generation, ids, found); batch != nil {
		batch.once.Do(func() { task.resolveBatch(batch) })
		if <-batch.done; batch.err != nil {
			return false, true
		}
		if slices.Contains(batch.agents[first:end], int32(model.UndecidedStep)) {
			return false, false
		}
		cache.addResults(task.Generation, batch, first, end, found, world.MaxStep)
	}
	return !slices.ContainsFunc(children, func(child world.NamedChild) bool {
		_, exists := found[child.ID]
		return exists != child.Exists
	}), true
}

// appendChildren appends the records that follow that of their parent.
func appendChildren(buffer []byte, parent *world.Record, children []world.Agent) []byte {
	for index := range children {
		child := world.NewBirthRecord(parent, &children[index])
		buffer = world.AppendRecord(buffer, &child)
	}
	return buffer
}
