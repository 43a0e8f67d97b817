package pb

import (
	"cmp"
	"fmt"
	"slices"

	"outstep/internal/world"
)

// MessagePageSize is the most messages that one ReadMessagesRequest returns: a full inbox, and the first of the rest.
const MessagePageSize = world.MaxInboxCount + 1

// NewMailboxKey returns the position of key among the messages to recipient.
func NewMailboxKey(recipient world.AgentIndex, key world.MessageKey) *MailboxKey {
	return &MailboxKey{
		Recipient: int32(recipient), Step: int32(key.Step), Sender: int32(key.Agent), SendIndex: key.SendIndex,
	}
}

// GetMessageKey omits the recipient.
func (key *MailboxKey) GetMessageKey() world.MessageKey {
	return world.MessageKey{
		AgentStep: world.AgentStep{Agent: world.AgentIndex(key.GetSender()), Step: world.Step(key.GetStep())},
		SendIndex: key.GetSendIndex(),
	}
}

// Compare orders keys by recipient, and then as an inbox does.
func (key *MailboxKey) Compare(other *MailboxKey) int {
	return cmp.Or(
		cmp.Compare(key.GetRecipient(), other.GetRecipient()), key.GetMessageKey().Compare(other.GetMessageKey()))
}

// SplitInbox returns the inbox of a call and its world.Record.InboxBacklog. list is a page of its due messages.
func (list *MessageList) SplitInbox() (inbox []world.InboxMessage, backlog world.MessageKey) {
	for index, message := range list.GetMessages() {
		if index == world.MaxInboxCount {
			return inbox, message.GetKey().GetMessageKey()
		}
		inbox = append(inbox, message.ConvertToInboxMessage())
	}
	return inbox, world.MessageKey{}
}

// ConvertToInboxMessage requires that From is set.
func (message *Message) ConvertToInboxMessage() world.InboxMessage {
	step := world.Step(message.GetKey().GetStep())
	return world.InboxMessage{From: message.GetFrom(), Step: step, Body: message.GetBody()}
}

// FindEarlierTotals returns the totals of a step before the run's first. They are empty if it has none of that step.
func (spec *RunSpec) FindEarlierTotals(step world.Step) world.Counters {
	totals := spec.GetEarlierTotals()
	if index := len(totals) - int(spec.GetFirstStep()) + int(step); index >= 0 {
		return totals[index]
	}
	return nil
}

// ValidateSections is Record.ValidateSections, and also checks that the run has the settings that record needs.
func (spec *RunSpec) ValidateSections(record *world.Record) error {
	if spec.GetLookahead() == 0 && (record.Send != nil || record.InboxBacklog.Step > 0) {
		return fmt.Errorf("step %d of agent %d uses messages, but the run has no lookahead", record.Step, record.Agent)
	}
	if record.ZeroCounters>>len(spec.GetCounterNames()) != 0 {
		return fmt.Errorf("step %d of agent %d clears a counter that counter_names lacks", record.Step, record.Agent)
	}
	_, _, counters := record.Attributes.Split()
	for name := range counters.All() {
		if !slices.Contains(spec.GetCounterNames(), string(name)) {
			return fmt.Errorf("step %d of agent %d: counter_names lacks %.64q", record.Step, record.Agent, name)
		}
	}
	return record.ValidateSections(int(spec.GetAgentCount()))
}
