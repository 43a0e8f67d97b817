package simulation

import (
	"bytes"
	"slices"
	"sort"

	"outstep/internal/world"
)

// This file extends a derivation by rooms, follows, messages, totals and param_changes.

// mailbox has every message to one agent. It counts deliveries, and so shares nothing with the product's cursors.
type mailbox struct {
	// messages is in inbox order.
	messages []world.InboxMessage
	// deliveredCounts is indexed by step, and counts the messages that the calls up to that step have received.
	deliveredCounts []int
}

func (state *agentState) isInRoomOf(other *agentState) bool {
	room, _, _ := state.Attributes.Split()
	otherRoom, _, _ := other.Attributes.Split()
	return bytes.Equal(room, otherRoom)
}

// appendFollowedStates appends those that neighbors lacks.
func (d *derivation) appendFollowedStates(neighbors []*agentState, follower *agentState) []*agentState {
	_, follows, _ := follower.Attributes.Split()
	var agents []world.AgentIndex
	if d.town.agentsByID == nil {
		agents = slices.Collect(follows.All())
	}
	for id := range follows.IDs() {
		if agent, isKnown := d.town.agentsByID[string(id)]; isKnown {
			agents = append(agents, agent)
		}
	}
	for _, agent := range agents {
		if state := getState(d.records[agent], follower.Step); state != nil && !slices.Contains(neighbors, state) {
			neighbors = append(neighbors, state)
		}
	}
	return neighbors
}

// groupMessages caches its result, because every derivation reads all earlier states.
func (state *agentState) groupMessages(t *town) map[string][]world.InboxMessage {
	if state.messagesByRecipient == nil && state.Send != nil {
		state.messagesByRecipient = map[string][]world.InboxMessage{}
		for _, sent := range state.Send.ResolveIDs(t.getID) {
			message := world.InboxMessage{From: t.ids[state.Agent], Step: state.Step, Body: sent.Body}
			state.messagesByRecipient[sent.To] = append(state.messagesByRecipient[sent.To], message)
		}
	}
	return state.messagesByRecipient
}

// buildMailbox reads only saved steps, since an idle step sends nothing.
func (d *derivation) buildMailbox(recipient world.AgentIndex) *mailbox {
	var parts [][]world.InboxMessage
	for _, carried := range d.town.carriedMessages {
		if carried.Recipient == recipient {
			message := world.InboxMessage{From: carried.From, Step: carried.Key.Step, Body: carried.Body}
			parts = append(parts, []world.InboxMessage{message})
		}
	}
	for step, endStep := int(d.firstStep)+1, slices.Max(d.savedCounts); step < endStep; step++ {
		for _, records := range d.records {
			if getState(records, world.Step(step)) == nil {
				continue
			}
			if part := records[step].groupMessages(d.town)[d.town.ids[recipient]]; part != nil {
				parts = append(parts, part)
			}
		}
	}
	box := &mailbox{messages: slices.Concat(parts...), deliveredCounts: make([]int, d.firstStep+1)}
	if d.town.agentsByID != nil {
		sortInbox(box.messages)
	}
	return box
}

// listDueMessages requires the agent's state at the step before. The result may exceed world.MaxInboxCount.
func (d *derivation) listDueMessages(step world.AgentStep) []world.InboxMessage {
	if d.rules.Lookahead == 0 {
		return nil
	} else if d.mailboxes[step.Agent] == nil {
		d.mailboxes[step.Agent] = d.buildMailbox(step.Agent)
	}
	box := d.mailboxes[step.Agent]
	countDue := func(step world.Step) int {
		isLater := func(index int) bool { return box.messages[index].Step+d.messageDelay > step }
		return sort.Search(len(box.messages), isLater)
	}
	for next := world.Step(len(box.deliveredCounts)); next < step.Step; next++ {
		count := box.deliveredCounts[next-1]
		if state := d.records[step.Agent][next]; state != nil && !state.IsSpan() && !state.IsBirth() {
			count = min(count+world.MaxInboxCount, countDue(next))
		}
		box.deliveredCounts = append(box.deliveredCounts, count)
	}
	return box.messages[box.deliveredCounts[step.Step-1]:countDue(step.Step)]
}

func (d *derivation) sumCounters(step world.Step) world.Counters {
	if earlier := d.town.spec.EarlierTotals; step < d.firstStep {
		return earlier[len(earlier)-int(d.firstStep-step)]
	}
	sums := map[string]int64{}
	for _, records := range d.records {
		if getState(records, step) != nil {
			_, _, counters := records[step].Attributes.Split()
			for name, amount := range counters.All() {
				sums[string(name)] += amount
			}
		}
	}
	return world.EncodeCounters(sums)
}

func (d *derivation) addRemoteInput(request *world.Request, step world.AgentStep) {
	request.Params = d.town.spec.Params
	for _, change := range d.paramChanges {
		if world.Step(change.Step) <= step.Step {
			request.Params = change.Params
		}
	}
	request.Agent.Attributes = d.records[step.Agent][step.Step-1].Attributes.ResolveIDs(d.town.getID)
	if d.rules.Lookahead > 0 {
		due := d.listDueMessages(step)
		request.HasLookahead, request.Inbox = true, due[:min(len(due), world.MaxInboxCount)]
		request.Totals = d.sumCounters(max(0, step.Step-d.rules.Lookahead))
	}
}
