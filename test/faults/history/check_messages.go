package history

import "sort"

// MaxInboxLength is the number of due messages that one call gets at most.
const MaxInboxLength = 1000

// MessageCounts describes the messages of the exported steps.
type MessageCounts struct {
	DeliveredCount int
	// OverflowCount is the number of calls that left due messages for a later call.
	OverflowCount int
	// LongestDelay is the greatest number of steps from the sending of a message to its delivery.
	LongestDelay int
}

// exportedMessage is a message in the export.
type exportedMessage struct {
	step int
	hash uint64
}

// mailbox holds an agent's undelivered messages in the order of delivery, including those that are not yet sent.
type mailbox []exportedMessage

// countDue returns the number of messages that were sent at lastStep or earlier.
func (messages mailbox) countDue(lastStep int) int {
	return sort.Search(len(messages), func(index int) bool { return messages[index].step > lastStep })
}

func (messages mailbox) buildInbox(dueCount int) (inbox Inbox) {
	for _, message := range messages[:min(dueCount, MaxInboxLength)] {
		inbox.appendMessage(message.hash)
	}
	return inbox
}

// deliverMessages returns what remains of messages after a call at step.
func (counts *MessageCounts) deliverMessages(messages mailbox, dueCount, step int) mailbox {
	if dueCount == 0 {
		return messages
	} else if dueCount > MaxInboxLength {
		counts.OverflowCount++
	}
	deliveredCount := min(dueCount, MaxInboxLength)
	counts.DeliveredCount += deliveredCount
	counts.LongestDelay = max(counts.LongestDelay, step-messages[0].step)
	return messages[deliveredCount:]
}

// checkDelivery requires that the calls whose responses were saved got each message exactly once, in order and in
// the first call from its due step on. The replay has assigned each message to one inbox.
func (checker *checker) checkDelivery() {
	for call, agent := range checker.iterateExportedCalls {
		replayed := &checker.replayed[call.Step][agent]
		// A discarded prediction may have another inbox and an equal result. The record then has a better match.
		isSaved := checker.answerTimes[call.Step][agent] == never && call.Outcome == Answered &&
			call.ResultHash == checker.Export.records[call.Step][agent].resultHash
		if isSaved && call.Inbox != replayed.inbox {
			checker.addViolation(Delivery, "call %v from %s at %v got %d messages that differ from the %d due ones",
				call.AgentStep, call.Worker, call.Start, call.Inbox.MessageCount, replayed.inbox.MessageCount)
		}
	}
}
