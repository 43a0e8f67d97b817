package world

import (
	"bytes"
	"cmp"
	"fmt"
)

// GetInboxCursor returns a key that separates the agent's delivered messages from its undelivered ones, once the
// record is saved. The inbox of its next call, at step s, is the first MaxInboxCount messages from that key on that
// were sent by step s - delay. A span must have the InboxBacklog of its source, as the first step of a scan does.
func (record *Record) GetInboxCursor(firstStep, delay Step) MessageKey {
	if record.InboxBacklog.Step > 0 {
		return record.InboxBacklog
	}
	return ComputeInboxCursor(record.Idle.FindDeliveryStep(record.GetLastStep()), firstStep, delay)
}

// FindDeliveryStep returns the last step up to clock at which a due message was, or would have been, delivered.
// period is that of the agent's record at clock.
func (period *IdlePeriod) FindDeliveryStep(clock Step) Step {
	if period.NeverWakes() {
		return period.SourceStep
	}
	return clock
}

// ComputeInboxCursor is Record.GetInboxCursor for an agent without a backlog, in a run that begins at firstStep.
func ComputeInboxCursor(deliveryStep, firstStep, delay Step) (cursor MessageKey) {
	if deliveryStep > firstStep {
		cursor.Step = max(deliveryStep-delay+1, 0)
	}
	return cursor
}

// ComputeRecheckDigest returns what a recheck compares before it saves an earlier call's record. It also covers the
// inbox backlog, which that record takes from its input although the request lacks it.
func ComputeRecheckDigest(requestDigest uint64, inboxBacklog MessageKey) uint64 {
	if inboxBacklog.Step == 0 {
		return requestDigest
	}
	return ComputeDigest(fmt.Append(nil, requestDigest, inboxBacklog))
}

// Message is a message whose sender is an agent of the run.
type Message struct {
	MessageKey
	Body []byte
}

// CompareMessages orders messages as an inbox does, also if their bodies are envelopes.
func CompareMessages(a, b Message) int {
	senderOrder := bytes.Compare(DecodeEnvelope(a.Body).From, DecodeEnvelope(b.Body).From)
	return cmp.Or(cmp.Compare(a.Step, b.Step), senderOrder, a.Compare(b.MessageKey))
}

// RemoteInput is the part of a step's input that only a run with attributes or lookahead has.
type RemoteInput struct {
	Attributes Attributes
	// The fields below require HasLookahead. Totals is that of the states at TotalsStep.
	Totals     Counters
	Inbox      []Message
	TotalsStep Step
	// If IsInboxOmitted, the inbox must be read from the shards, from InboxCursor on.
	InboxCursor                  MessageKey
	HasLookahead, IsInboxOmitted bool
}
