package store

import (
	"bytes"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// A batch of a run with births has each parent's record directly followed by those of its children, which have the
// parent's index. Such a family is accepted or ignored as a whole, and each child is stored under a slot of this shard.

// decodeFamilies is decodeRecords for families. It skips a child that does not follow its parent.
func decodeFamilies(
	batch []byte, visit func(parent *world.Record, encoded []byte, children []world.Record) error,
) error {
	var parent, next world.Record
	var children []world.Record
	var encodedParent []byte
	finishFamily := func() error {
		if encodedParent == nil {
			return nil
		}
		return visit(&parent, encodedParent, children)
	}
	for len(batch) > 0 {
		remaining, err := world.DecodeStoredRecord(batch, &next)
		switch {
		case err != nil:
		case !next.IsBirth():
			err = finishFamily()
			parent, next, encodedParent, children = next, parent, batch[:len(batch)-len(remaining)], children[:0]
		case next.AgentStep == parent.AgentStep && bytes.Equal(next.Parent, parent.ID):
			children = append(children, next)
			next.Usage = nil
		}
		if err != nil {
			return err
		}
		batch = remaining
	}
	return finishFamily()
}

// validateChildren returns an error unless the response of parent can have spawned children.
func (layout layout) validateChildren(parent *world.Record, children []world.Record) error {
	if len(children) > world.MaxSpawnCount || len(children) > 0 && (parent.IsSpan() || parent.IsSkipped()) {
		return newArgumentError("step %d of agent %q cannot have %d children", parent.Step, parent.ID, len(children))
	}
	for index := range children {
		child := &children[index]
		if string(child.ID) != world.DeriveChildID(string(parent.ID), parent.Step, index) {
			return newArgumentError("child %d of step %d of agent %q has the id %q", index, parent.Step, parent.ID,
				child.ID)
		}
		if err := layout.validateRecord(child); err != nil {
			return err
		}
	}
	return nil
}

// writeFamilies is writeRecords for a run with births. store is called for each accepted record.
func (run *run) writeFamilies(records []byte, store func(record *world.Record, encoded []byte) error) error {
	table := &run.pending.table
	return decodeFamilies(records, func(parent *world.Record, encoded []byte, children []world.Record) error {
		localIndex := run.getLocalIndex(parent.Agent)
		hasIndexes := len(table.clocks)+len(children) <= run.countLocalAgents(world.MaxAgentCount)
		if localIndex >= len(table.slots) || table.slots[localIndex].isVacant() || parent.ID == nil || !hasIndexes ||
			run.validateChildren(parent, children) != nil || !run.acceptRecord(parent) {
			return nil
		}
		err := store(parent, encoded)
		for index := 0; err == nil && index < len(children); index++ {
			child := &children[index]
			child.Agent = world.AgentIndex(table.addChild(child.Step, run.getReuseStep())*run.shardCount + run.shard)
			run.pending.steps = append(run.pending.steps, child.AgentStep)
			err = store(child, world.AppendRecord(nil, child))
		}
		if parent.IsRemoved {
			table.removeAgent(run.layout, localIndex)
		}
		return err
	})
}

// writeStagedLives is writeFamilies before the first generation. A restored child stands alone, and has the index that
// addChild gives it: a new one, or the first vacancy.
func (run *run) writeStagedLives(records []byte, store func(record *world.Record, encoded []byte) error) error {
	table := &run.pending.table
	return decodeRecords(records, func(record *world.Record, encoded []byte) error {
		localIndex := run.getLocalIndex(record.Agent)
		switch {
		case !record.IsBirth():
			if localIndex >= len(table.slots) || table.slots[localIndex].isVacant() || !run.acceptRecord(record) {
				return nil
			}
		case run.validateRecord(record) != nil || !run.hasStep(record.Step) ||
			!table.restoreChild(localIndex, record.Step):
			return nil
		default:
			run.pending.steps = append(run.pending.steps, record.AgentStep)
		}
		if record.IsRemoved {
			table.removeAgent(run.layout, localIndex)
		}
		return store(record, encoded)
	})
}

// reusePermit is the latest pb.PutReuseStep.
type reusePermit struct {
	generation uint64
	step       world.Step
}

// getReuseStep returns a step below every clock until the current generation has set one.
func (run *run) getReuseStep() world.Step {
	if permit := run.pending.reuse; permit.generation != 0 && permit.generation == run.pending.getGeneration() {
		return permit.step
	}
	return noStep
}

func (update *update) putReuseStep(put *pb.PutReuseStep) error {
	return update.modifyRun(put.GetRunUid(), func(run *run) bool {
		return run.pending.getGeneration() == put.GetGeneration() && world.Step(put.GetStep()) > run.getReuseStep()
	}, func(run *run) error {
		run.pending.reuse = reusePermit{put.GetGeneration(), world.Step(put.GetStep())}
		return nil
	})
}

// publishLives precedes the rest of publishBatch. It also ends each wait that a birth or a removal may have decided.
func (run *run) publishLives(progress *pb.Progress) {
	table, published := &run.pending.table, &run.published
	for len(published.clocks) < len(table.clocks) {
		published.clocks, published.slots = append(published.clocks, 0), append(published.slots, slot{})
	}
	for _, last := range run.pending.steps {
		index := run.getLocalIndex(last.Agent)
		published.slots[index] = table.slots[index]
	}
	if progress.GetBirthCount() == published.progress.GetBirthCount() &&
		progress.GetRemovalCount() == published.progress.GetRemovalCount() {
		return
	}
	for _, last := range run.pending.steps { // Either clock may jump by any number of steps.
		published.clocks[run.getLocalIndex(last.Agent)] = last.Step
	}
	published.progress = progress
	for step := range run.waiters {
		if run.checkSaved(step) == nil || run.isVacant(step.Agent) {
			run.wakeWaiter(step)
		}
	}
}

// isVacant reports whether the latest agent with this index is removed. It requires Store.mutex.
func (run *run) isVacant(agent world.AgentIndex) bool {
	slots, index := run.published.slots, run.getLocalIndex(agent)
	return agent != AllAgents && index < len(slots) && slots[index].isVacant()
}

// checkLife reports whether the agent that began at firstStep has saved step, as opposed to being removed before it.
// It requires Store.mutex.
func (run *run) checkLife(step world.AgentStep, firstStep world.Step) (exists bool, err error) {
	if err := run.checkRecordSaved(world.AgentStep{Agent: step.Agent, Step: firstStep}); err != nil {
		return false, err
	}
	found := run.published.slots[run.getLocalIndex(step.Agent)].findLife(firstStep)
	if found.first != firstStep {
		return false, newArgumentError("no agent with index %d has the first step %d", step.Agent, firstStep)
	}
	if step.Step < found.first || step.Step > found.last {
		return false, nil
	}
	return true, run.checkSaved(step)
}

// copyLives fixes the agents that a scan of a run with births covers. It requires Store.mutex.
func (scan *scan) copyLives() {
	if published := &scan.run.published; scan.run.hasBirths {
		scan.slots = slices.Clone(published.slots)
		scan.LastStep = min(scan.LastStep, world.Step(published.progress.GetMaxStep()))
		if scan.agents == nil {
			scan.agentCount = int64(len(scan.slots))
			return
		}
		scan.agents = slices.DeleteFunc(scan.agents, func(agent world.AgentIndex) bool {
			return scan.run.getLocalIndex(agent) >= len(scan.slots)
		})
		scan.agentCount = int64(len(scan.agents))
	}
}

// hasAgentAt reports whether the index of key belongs to an agent at its step.
func (scan *scan) hasAgentAt(key world.AgentStep) bool {
	return scan.slots == nil || key.Step <= scan.slots[scan.run.getLocalIndex(key.Agent)].findLife(key.Step).last
}
