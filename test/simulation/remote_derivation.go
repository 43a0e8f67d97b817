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
	for agent := range follows.All() {
		if records := d.records[agent]; len(records) > int(follower.Step) &&
			!slices.Contains(neighbors, records[follower.Step]) {
			neighbors = append(neighbors, records[follower.Step])
		}
	}
	return neighbors
}

// collectMessages reads only saved steps, since an idle step sends nothing.
func (d *derivation) collectMessages() {
	d.mailboxes = make([]mailbox, len(d.records))
	for _, carried := range d.town.carriedMessages {
		message := world.InboxMessage{From: carried.From, Step: carried.Key.Step, Body: carried.Body}
		d.mailboxes[carried.Recipient].messages = append(d.mailboxes[carried.Recipient].messages, message)
	}
	for step := int(d.firstStep) + 1; step < slices.Max(d.savedCounts); step++ {
		for sender, records := range d.records {
			if step >= len(records) || records[step].Send == nil {
				continue
			}
			for recipient, body := range records[step].Send.All() {
				message := world.InboxMessage{From: d.town.ids[sender], Step: world.Step(step), Body: body}
				d.mailboxes[recipient].messages = append(d.mailboxes[recipient].messages, message)
			}
		}
	}
}

// listDueMessages requires the agent's state at the step before. The result may exceed world.MaxInboxCount.
func (d *derivation) listDueMessages(step world.AgentStep) []world.InboxMessage {
	if d.rules.Lookahead == 0 {
		return nil
	} else if d.mailboxes == nil {
		d.collectMessages()
	}
	box := &d.mailboxes[step.Agent]
	countDue := func(step world.Step) int {
		isLater := func(index int) bool { return box.messages[index].Step+d.rules.Lookahead > step }
		return sort.Search(len(box.messages), isLater)
	}
	if box.deliveredCounts == nil {
		box.deliveredCounts = make([]int, d.firstStep+1)
	}
	for next := world.Step(len(box.deliveredCounts)); next < step.Step; next++ {
		count := box.deliveredCounts[next-1]
		if !d.records[step.Agent][next].IsSpan() {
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
		if len(records) > int(step) {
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
