package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// This file has what only a run with births needs. Its tables are indexed like those of any run, but grow, and an
// index passes from a removed agent to a later child (journal/births.md).

// sortBirthsFirst orders steps so that each child precedes its parent's step, as the scoreboard requires. It returns
// the bound of their indexes. steps must have all of a parent's children, or none.
func sortBirthsFirst(steps []SavedStep) (indexCount int) {
	getRank := func(saved *SavedStep) int {
		if saved.IsBirth {
			return 2 * int(saved.Step)
		}
		return 2*int(saved.Step) + 1
	}
	hasBirth := false
	for index := range steps {
		indexCount, hasBirth = max(indexCount, int(steps[index].Agent)+1), hasBirth || steps[index].IsBirth
	}
	if hasBirth {
		slices.SortStableFunc(steps, func(a, b SavedStep) int { return cmp.Compare(getRank(&a), getRank(&b)) })
	}
	return indexCount
}

func (table *valueTable) hasBirths() bool { return table.ids != nil }

func (table *valueTable) reserveAgents(count int) {
	for len(table.agents) < count {
		table.agents = append(table.agents, agentValues{clock: table.firstStep - 1})
	}
	table.ids, table.publics = scoreboard.Extend(table.ids, count), scoreboard.Extend(table.publics, count)
	table.cursors = scoreboard.Extend(table.cursors, count)
	table.remote.agents = scoreboard.Extend(table.remote.agents, count)
}

// beginLife prepares the index for the first step that the table gets of an agent.
func (table *valueTable) beginLife(saved *SavedStep) {
	table.agents[saved.Agent], table.ids[saved.Agent] = agentValues{clock: saved.Step - 1}, string(saved.ID)
	if remote := &table.remote; remote.agents != nil {
		remote.agents[saved.Agent] = remoteAgent{}
		if saved.Step == table.firstStep && table.firstStep > remote.runFirstStep {
			remote.agents[saved.Agent].firstHeldStep = table.firstStep
		}
	}
}

// endLife releases what the table holds for an agent whose last step it has added.
func (table *valueTable) endLife(last world.AgentStep) {
	values, previous := &table.agents[last.Agent], *table.budgets
	table.replacedBytes[last.Step+2] += byteBudget(values.publicBytes) // The scoreboard frees the value then.
	table.budgets.private += byteBudget(len(values.private.Bytes))
	*values, table.publics[last.Agent] = agentValues{clock: last.Step, queuedClock: last.Step}, publicVersions{}
	if table.cursors != nil {
		table.budgets.path += byteBudget(table.cursors[last.Agent].pathBytes)
		table.cursors[last.Agent] = spanCursor{}
	}
	if remote := &table.remote; remote.agents != nil {
		agent := &remote.agents[last.Agent]
		agent.dropMessagesBelow(world.MaxStep+1, &table.budgets.message)
		if _, _, counters := agent.attributes.Split(); counters != nil && remote.totals != nil {
			remote.totals.replaceCounters(last.Step+1, counters, nil)
		}
		agent.attributes = nil
		delete(remote.carriedKeys, last.Agent)
	}
	table.heldBytes.private += previous.private - table.budgets.private
	table.heldBytes.path += previous.path - table.budgets.path
	table.heldBytes.message += previous.message - table.budgets.message
}

func (table *remoteTable) holdCarriedKeys(keys []*pb.MailboxKey) {
	for _, key := range keys {
		if table.carriedKeys == nil {
			table.carriedKeys = map[world.AgentIndex][]*pb.MailboxKey{}
		}
		recipient := world.AgentIndex(key.GetRecipient())
		table.carriedKeys[recipient] = append(table.carriedKeys[recipient], key)
	}
}

// takeCarriedKeys requires the first step of every initial agent.
func (table *valueTable) takeCarriedKeys() {
	if remote := &table.remote; remote.carriedKeys != nil {
		for _, agent := range slices.Sorted(maps.Keys(remote.carriedKeys)) {
			remote.addCarriedKeys(remote.carriedKeys[agent])
		}
		remote.carriedKeys = nil
	}
}

// deliverEnvelopes passes each message to the mailbox of its recipient, unless that is removed. It keeps the messages
// to children whose birth another shard's feed has yet to deliver.
func (table *valueTable) deliverEnvelopes(board *scoreboard.Scoreboard) {
	remote, previousBudget := &table.remote, table.budgets.message
	remote.envelopes = slices.DeleteFunc(remote.envelopes, func(message world.Message) bool {
		envelope := world.DecodeEnvelope(message.Body)
		recipient, isKnown := board.FindAgent(envelope.To)
		if !isKnown {
			board.RequireName(envelope.To, message.AgentStep)
			return !board.MayBeUnborn(envelope.To)
		}
		if envelope.Body == nil {
			message.Body = nil
		}
		if board.IsLiving(recipient) {
			remote.addMessage(recipient, table.agents[recipient].clock, message, &table.budgets.message)
		}
		return true
	})
	remote.dueSteps = slices.DeleteFunc(remote.dueSteps, func(due world.AgentStep) bool {
		return !board.IsLiving(due.Agent)
	})
	table.heldBytes.message += previousBudget - table.budgets.message
}

// stepGrouper holds back the records of the last step in a chunk of stored ones, because the children and parents of
// that step may continue in the next chunk.
type stepGrouper struct {
	held []SavedStep
	// hasFirstStep is set once the stream has delivered every record of its first step.
	hasFirstStep bool
}

// takeWholeSteps returns the records that can be applied. They are valid until the next call.
func (grouper *stepGrouper) takeWholeSteps(steps []SavedStep, progress *pb.Progress) (whole []SavedStep) {
	if progress != nil && len(grouper.held) == 0 {
		return steps
	}
	all := append(grouper.held, steps...)
	count := len(all)
	if progress == nil && count > 0 {
		count, _ = slices.BinarySearchFunc(all, all[count-1].Step, func(saved SavedStep, step world.Step) int {
			return cmp.Compare(saved.Step, step)
		})
	}
	if grouper.held = all; count > 0 {
		grouper.held = slices.Clone(all[count:])
	}
	return all[:count]
}

// applyStepsWithBirths is the part of ApplySteps that differs. The number of agents at the first step is not known
// before a stream has passed that step, nor is the number of saved steps below it.
func (mirror *Mirror) applyStepsWithBirths(shard int, steps []SavedStep, progress *pb.Progress) (mismatch string) {
	view, grouper, expectedProgress := &mirror.shards[shard], &mirror.groupers[shard], progress
	steps = grouper.takeWholeSteps(steps, progress)
	count := sortBirthsFirst(steps)
	mirror.values.reserveAgents(count)
	if mirror.board != nil {
		mirror.board.ReserveIndexes(count)
	} else {
		mirror.initialUpdates = scoreboard.Extend(mirror.initialUpdates, count)
	}
	if view.progress == nil {
		expectedProgress = nil
	}
	mismatch = view.acceptSteps(mirror.values, steps, expectedProgress, mirror.preloadSteps,
		func(update boardUpdate) string {
			mirror.addUpdate(update)
			return ""
		})
	if expectedProgress == nil {
		view.savedStepCount = progress.GetSavedSteps()
	}
	if mismatch == "" && !grouper.hasFirstStep && (progress != nil || len(steps) > 0) {
		grouper.hasFirstStep = true
		mirror.countInitialPart()
	}
	return mismatch
}

// getID returns the id of the latest agent with this index.
func (load *load) getID(agent world.AgentIndex) string {
	if load.values.hasBirths() {
		return load.values.ids[agent]
	}
	return load.ids[agent]
}

// copyIDs gives the task the ids of its input, since the table changes while the task is encoded.
func (table *valueTable) copyIDs(task *Task) {
	task.IDs, task.InputIDs = nil, table.listInputIDs(task.Agent, task.Neighbors)
}

// listInputIDs returns those of neighbors and then that of agent, or nil in a run without births.
func (table *valueTable) listInputIDs(agent world.AgentIndex, neighbors []world.Neighbor) []string {
	if !table.hasBirths() {
		return nil
	}
	ids := make([]string, 0, len(neighbors)+1)
	for _, neighbor := range neighbors {
		ids = append(ids, table.ids[neighbor.Agent])
	}
	return append(ids, table.ids[agent])
}

// reuseStepState is what a load has told one shard about vacant indexes.
type reuseStepState struct {
	sentStep    world.Step
	isProposing bool
}

// observePopulation follows new progress.
func (core *Core) observePopulation(run *activeRun, progress *pb.Progress) {
	load := run.load
	for shard := range load.feeds {
		feed, step := &load.feeds[shard], load.board.GetReuseStep()
		state := &feed.reuseStep
		if state.isProposing || step <= state.sentStep || feed.progress.GetRemovalCount() == 0 {
			continue
		}
		*state = reuseStepState{step, true}
		put := &pb.PutReuseStep{RunUid: uint64(run.uid), Generation: load.generation.GetId(), Step: int32(step)}
		command := &pb.Command{Kind: &pb.Command_PutReuseStep{PutReuseStep: put}}
		core.repeatUntilAnswered(load, Operation{Kind: Propose, Shard: shard, Command: command}, func(OperationEnded) {
			state.isProposing = false
		})
	}
	err := core.catalog.Get(run.uid).CheckMaxAgents(progress)
	// A shard ignores a family for which it has no indexes.
	if err == nil && len(load.values.agents) > world.MaxAgentCount-world.MaxSpawnCount*core.shardCount {
		err = fmt.Errorf("one shard holds about %d agents, which is its limit, because a child stays on its parent's "+
			"shard; continue in a fork, which spreads the agents again", world.MaxAgentCount/core.shardCount)
	}
	if err != nil && !run.isPaused && !run.hasEnded() {
		core.pauseRun(run, err.Error(), nil)
	}
}

// hasEnded reports whether no agent has a further step.
func (run *activeRun) hasEnded() bool {
	return run.schedule.GetLowestSavedClock() == run.getFinalStep() || run.load.board.CountLiving() == 0
}

func describeLostDependency(board *scoreboard.Scoreboard, dependent world.AgentStep) string {
	return fmt.Sprintf("step %d of agent %q was computed after a step or a birth that no shard has",
		dependent.Step, board.GetID(dependent.Agent))
}
