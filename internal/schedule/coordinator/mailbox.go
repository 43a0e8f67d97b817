package coordinator

import (
	"bytes"
	"slices"
	"sort"

	"outstep/internal/world"
)

// The shards can supply any inbox, so the coordinator's copies of messages are only a cache. A task has its inbox
// if the cache has all of it, and otherwise the cursor from which the worker reads it.
//
// Unless it is a guess, a call for step s starts only once every saved clock is at least s - message_delay. The feeds
// have then delivered every message that is due, and no later message precedes one of them.

const (
	// maxHeldMessageCount applies to one recipient. It is below world.MaxInboxCount, so no held inbox has a backlog.
	maxHeldMessageCount = 512
	// maxOverdueMessageCount limits the messages that wait for the end of one idle period.
	maxOverdueMessageCount = 8
	// messageOverheadBytes covers a world.Message in a slice that grows by doubling.
	messageOverheadBytes = 96
)

// mailbox holds an agent's undelivered messages of the steps from firstHeldStep on.
type mailbox struct {
	// messages is in inbox order. Tasks share its due prefix, which is therefore never overwritten.
	messages      []world.Message
	cursor        world.MessageKey
	firstHeldStep world.Step
}

func (box *mailbox) countMessagesBelow(step world.Step) int {
	return sort.Search(len(box.messages), func(index int) bool { return box.messages[index].Step >= step })
}

func (box *mailbox) dropMessagesBelow(step world.Step, budget *byteBudget) {
	box.firstHeldStep = max(box.firstHeldStep, step)
	count := box.countMessagesBelow(step)
	if count == 0 {
		return
	}
	for _, message := range box.messages[:count] {
		*budget += byteBudget(len(message.Body) + messageOverheadBytes)
	}
	box.messages = append([]world.Message(nil), box.messages[count:]...) // The old array retains the bodies.
}

// addMessage copies the body, which is nil if the feed has omitted it. The messages up to overdueStep wait for the
// end of an idle period.
func (box *mailbox) addMessage(message world.Message, overdueStep world.Step, budget *byteBudget) {
	if box.countMessagesBelow(overdueStep+1) > maxOverdueMessageCount {
		box.dropMessagesBelow(overdueStep+1, budget)
	}
	size := byteBudget(len(message.Body) + messageOverheadBytes)
	switch {
	case message.Step < box.firstHeldStep:
	case message.Body == nil || size > *budget || len(box.messages) == maxHeldMessageCount:
		box.dropMessagesBelow(message.Step+1, budget)
	default:
		index, _ := slices.BinarySearchFunc(box.messages, message, world.CompareMessages)
		message.Body = bytes.Clone(message.Body)
		box.messages = slices.Insert(box.messages, index, message)
		*budget -= size
	}
}

func (box *mailbox) isInboxOmitted() bool { return box.cursor.Step < box.firstHeldStep }

// fillInbox sets the inbox of a call that receives the messages up to lastStep.
func (box *mailbox) fillInbox(input *world.RemoteInput, lastStep world.Step) {
	input.IsInboxOmitted, input.InboxCursor = box.isInboxOmitted(), box.cursor
	if !input.IsInboxOmitted {
		input.Inbox = box.messages[:box.countMessagesBelow(lastStep+1)]
	}
}
