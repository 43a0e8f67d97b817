package lockstep

import (
	"cmp"
	"fmt"

	"outstep/internal/world"
)

// checkReferences requires that the agents that a record names exist. Trusted records need it too, because later
// inputs are built from them.
func checkReferences(record *world.Record, agentCount int) string {
	if len(record.Attributes)+len(record.Send) == 0 {
		return ""
	}
	_, follows, _ := record.Attributes.Split()
	for followed := range follows.All() {
		if int(followed) >= agentCount || followed == record.Agent {
			return fmt.Sprintf("follows agent index %d, which is not another agent", followed)
		}
	}
	for recipient := range record.Send.All() {
		if int(recipient) >= agentCount {
			return fmt.Sprintf("sends a message to agent index %d, which does not exist", recipient)
		}
	}
	return ""
}

// checkEffects checks the fields of a call's record that later inboxes and moves depend on.
func checkEffects(effects *Effects, record *world.Record) string {
	_, backlog := effects.GetInbox(record.Agent)
	if 0 < backlog.Step && backlog.Step <= effects.firstStep {
		// The rest of a carried message's key is unknown. If it is wrong, then so is the next call's inbox.
		backlog.Agent, backlog.SendIndex = record.InboxBacklog.Agent, record.InboxBacklog.SendIndex
	}
	switch {
	case effects.lookahead == 0 && len(record.Send) > 0:
		return "sends a message, but the run has no lookahead"
	case record.Idle.ElapsedStepCount != 0:
		return fmt.Sprintf("declares an idle period that began %d steps earlier", record.Idle.ElapsedStepCount)
	case record.InboxBacklog != backlog:
		return fmt.Sprintf("saved inbox backlog is %s, but in lockstep it is %s",
			describeBacklog(record.InboxBacklog), describeBacklog(backlog))
	default:
		return ""
	}
}

func describeBacklog(key world.MessageKey) string {
	if key == (world.MessageKey{}) {
		return "empty"
	}
	return fmt.Sprintf("from message %d of agent index %d at step %d", key.SendIndex, key.Agent, key.Step)
}

// compareEffects compares the attributes and messages of a call's record with the model's.
func (snapshot *Snapshot) compareEffects(previous world.Agent, result Result, record *world.Record) string {
	var sent []world.NamedMessage
	for recipient, body := range record.Send.All() {
		sent = append(sent, world.NamedMessage{To: snapshot.getID(recipient), Body: body})
	}
	cause := compareValue("send", formatMessages(sent), formatMessages(result.Send))
	saved, expected := record.Attributes.ResolveIDs(snapshot.getID), result.ApplyTo(previous).Attributes
	if saved == nil && expected == nil {
		return cause
	}
	saved, expected = cmp.Or(saved, &world.NamedAttributes{}), cmp.Or(expected, &world.NamedAttributes{})
	return cmp.Or(
		compareValue("room", fmt.Appendf(nil, "%q", saved.Room), fmt.Appendf(nil, "%q", expected.Room)),
		compareValue("follows", fmt.Appendf(nil, "%q", saved.Follows), fmt.Appendf(nil, "%q", expected.Follows)),
		compareValue("counters", saved.Counters.AppendJSON(nil), expected.Counters.AppendJSON(nil)),
		cause,
	)
}

func formatMessages(messages []world.NamedMessage) (text []byte) {
	for _, message := range messages {
		text = fmt.Appendf(text, "to %q: %s; ", message.To, getValueOrNull(message.Body))
	}
	return text
}
