package coordinator

import (
	"bytes"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// remoteTable derives each world.RemoteInput from the saved steps.
type remoteTable struct {
	runFirstStep, lookahead, messageDelay world.Step
	// agents is nil while the run has neither lookahead nor attributes.
	agents []remoteAgent
	// totals is nil without lookahead.
	totals *totalsTable
	// dueSteps has the arguments of the calls of Scoreboard.WakeAt that updateBoard has yet to make.
	dueSteps []world.AgentStep
	// envelopes has the messages of a run with births that are in no mailbox yet.
	envelopes []world.Message
	// carriedKeys has, for each initial agent of a fork with births, those that updateBoard has yet to take. Until
	// then, the agent's index may be reset, or pass to a child.
	carriedKeys map[world.AgentIndex][]*pb.MailboxKey
}

// remoteAgent fills one cache line.
type remoteAgent struct {
	// attributes is immutable.
	attributes world.Attributes
	mailbox
}

// getFirstLoadedStep returns the lowest step that the steps above minStep depend on.
func getFirstLoadedStep(spec *pb.RunSpec, minStep world.Step) world.Step {
	// Whether an agent at minStep wakes depends on its neighbors one step earlier. Older messages than those that
	// become due at its next step wake nobody, and are left to the shards.
	return max(minStep-max(1, world.Step(spec.GetLookahead())-1), world.Step(spec.GetFirstStep()))
}

func newRemoteTable(spec *pb.RunSpec, firstStep world.Step) remoteTable {
	table := remoteTable{
		runFirstStep: world.Step(spec.GetFirstStep()), lookahead: world.Step(spec.GetLookahead()),
		messageDelay: spec.ResolveMessageDelay(),
	}
	if table.lookahead > 0 {
		table.agents, table.totals = make([]remoteAgent, spec.GetAgentCount()), newTotalsTable(spec, firstStep)
	}
	for agent := 0; agent < len(table.agents) && firstStep > table.runFirstStep; agent++ {
		table.agents[agent].firstHeldStep = firstStep
	}
	return table
}

// addRemoteEffects returns boardUpdate.attributes.
func (table *valueTable) addRemoteEffects(saved *SavedStep) *world.Attributes {
	remote, budget, previousBudget := &table.remote, &table.budgets.message, table.budgets.message
	if remote.agents == nil {
		remote.agents = make([]remoteAgent, len(table.agents))
	}
	// Only the first span of a stream repeats the attributes and the inbox backlog of its source.
	isSelfContained := saved.Step == table.firstStep || saved.IdleStepCount == 0
	if remote.lookahead > 0 && (isSelfContained || !saved.Idle.NeverWakes()) {
		remote.advanceCursor(saved, budget)
	}
	if remote.lookahead > 0 && saved.Send != nil {
		remote.addMessages(saved, table.agents, budget)
	}
	table.heldBytes.message += previousBudget - *budget
	if !isSelfContained {
		return nil
	}
	return remote.replaceAttributes(saved)
}

func (table *remoteTable) advanceCursor(saved *SavedStep, budget *byteBudget) {
	box, step := &table.agents[saved.Agent].mailbox, saved.Idle.FindDeliveryStep(saved.getLastStep())
	box.cursor = world.ComputeInboxCursor(step, table.runFirstStep, table.messageDelay)
	box.dropMessagesBelow(box.cursor.Step, budget)
	if saved.InboxBacklog.Step > 0 {
		box.cursor = saved.InboxBacklog
		table.addDueStep(saved.Agent, step+1)
	}
}

// replaceAttributes returns nil unless saved changes the room or follows.
func (table *remoteTable) replaceAttributes(saved *SavedStep) *world.Attributes {
	agent := &table.agents[saved.Agent]
	if bytes.Equal(agent.attributes, saved.Attributes) {
		return nil
	}
	previousRoom, previousFollows, previousCounters := agent.attributes.Split()
	room, follows, counters := saved.Attributes.Split()
	if table.totals != nil && !bytes.Equal(previousCounters, counters) {
		table.totals.replaceCounters(saved.Step, previousCounters, counters)
	}
	saved.Attributes = bytes.Clone(saved.Attributes)
	agent.attributes = saved.Attributes
	if bytes.Equal(previousRoom, room) && bytes.Equal(previousFollows, follows) {
		return nil
	}
	return &saved.Attributes
}

// addMessages takes the messages that saved sends. recipients is indexed by agent.
func (table *remoteTable) addMessages(saved *SavedStep, recipients []agentValues, budget *byteBudget) {
	key := world.MessageKey{AgentStep: saved.AgentStep}
	for recipient, body := range saved.Send.All() {
		if message := (world.Message{MessageKey: key, Body: body}); saved.ID != nil {
			table.envelopes = append(table.envelopes, message)
		} else {
			table.addMessage(recipient, recipients[recipient].clock, message, budget)
		}
		key.SendIndex++
	}
}

// addMessage takes a message to a recipient with the given clock.
func (table *remoteTable) addMessage(
	recipient world.AgentIndex, clock world.Step, message world.Message, budget *byteBudget,
) {
	table.agents[recipient].addMessage(message, clock-table.messageDelay, budget)
	table.addDueStep(recipient, message.Step+table.messageDelay)
}

// addCarriedKeys takes pb.FollowResponse.CarriedKeys. The messages themselves stay on the shards.
func (table *remoteTable) addCarriedKeys(keys []*pb.MailboxKey) {
	for _, key := range keys {
		box := &table.agents[key.GetRecipient()].mailbox
		box.firstHeldStep = max(box.firstHeldStep, world.Step(key.GetStep())+1)
		dueStep := max(world.Step(key.GetStep())+table.messageDelay, table.runFirstStep+1)
		table.addDueStep(world.AgentIndex(key.GetRecipient()), dueStep)
	}
}

func (table *remoteTable) addDueStep(agent world.AgentIndex, step world.Step) {
	const minCompactedCount = 1 << 20 // Only a Mirror without a scoreboard collects that many.
	if count := len(table.dueSteps); count >= minCompactedCount && count == cap(table.dueSteps) {
		slices.SortFunc(table.dueSteps, world.AgentStep.Compare)
		table.dueSteps = slices.Compact(table.dueSteps)
		table.dueSteps = slices.Grow(table.dueSteps, len(table.dueSteps))
	}
	table.dueSteps = append(table.dueSteps, world.AgentStep{Agent: agent, Step: step})
}

// updateBoard must follow the steps of each feed message, before board releases or derives a step. wakeAt is
// that of board, or of the dispatcher's run that owns it.
func (table *valueTable) updateBoard(board *scoreboard.Scoreboard, wakeAt func(world.AgentIndex, world.Step)) {
	remote := &table.remote
	if remote.lookahead == 0 {
		return
	}
	if table.hasBirths() {
		table.takeCarriedKeys()
		table.deliverEnvelopes(board)
	}
	for _, due := range remote.dueSteps {
		wakeAt(due.Agent, due.Step)
	}
	remote.dueSteps = remote.dueSteps[:0]
	remote.totals.completeSteps(board.GetLowestSavedClock())
}

// holdsInbox reports whether the agent's next task would have its inbox.
func (table *remoteTable) holdsInbox(agent world.AgentIndex) bool {
	return !table.agents[agent].isInboxOmitted()
}

// buildInput returns nil if the run has no remote input. Otherwise it takes the result from the start of slab,
// which it first replaces, if empty, by one of slabLength elements. It only reads the table.
func (table *remoteTable) buildInput(
	step world.AgentStep, slab *[]world.RemoteInput, slabLength int,
) *world.RemoteInput {
	if table.agents == nil {
		return nil
	}
	if len(*slab) == 0 {
		*slab = make([]world.RemoteInput, slabLength)
	}
	input, agent := &(*slab)[0], &table.agents[step.Agent]
	*slab, input.Attributes = (*slab)[1:], agent.attributes
	if table.lookahead > 0 {
		input.HasLookahead, input.TotalsStep = true, max(step.Step-table.lookahead, 0)
		input.Totals = table.totals.getTotals(input.TotalsStep)
		agent.fillInbox(input, step.Step-table.messageDelay)
	}
	return input
}
