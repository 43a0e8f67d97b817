package backup

import (
	"cmp"
	"fmt"
	"slices"

	"outstep/internal/world"
)

// inboxTracker repeats the delivery of messages, to compute the inbox backlog that each call must have.
//
// A call takes all due messages or exactly MaxInboxCount, so only every MaxInboxCount-th due message can become a
// backlog, and the others are only counted. Apart from those keys, it holds the keys of the last delay steps.
type inboxTracker struct {
	firstStep, delay world.Step
	// inboxes is indexed by agent.
	inboxes []inbox
	// backlogs has the keys that the next calls of an agent must name, in order.
	backlogs map[world.AgentIndex][]world.MessageKey
	// pending has the messages that are not due yet. From sortPending on, they are ordered by step.
	pending []pendingMessage
}

type inbox struct {
	// dueCount is the number of due messages from cursor on.
	cursor   world.MessageKey
	dueCount int64
}

type pendingMessage struct {
	recipient world.AgentIndex
	key       world.MessageKey
}

func newInboxTracker(agentCount int, firstStep, delay world.Step) *inboxTracker {
	return &inboxTracker{
		firstStep: firstStep, delay: delay,
		inboxes: make([]inbox, agentCount), backlogs: map[world.AgentIndex][]world.MessageKey{},
	}
}

// addCarriedMessage requires each recipient's keys in ascending order.
func (tracker *inboxTracker) addCarriedMessage(message pendingMessage) {
	if message.key.Step+tracker.delay <= tracker.firstStep+1 {
		tracker.markDue(message)
	} else {
		tracker.pending = append(tracker.pending, message)
	}
}

// sortPending must be called between the last carried message and the first record.
func (tracker *inboxTracker) sortPending() {
	slices.SortStableFunc(tracker.pending, func(a, b pendingMessage) int { return cmp.Compare(a.key.Step, b.key.Step) })
}

func (tracker *inboxTracker) markDue(message pendingMessage) {
	inbox := &tracker.inboxes[message.recipient]
	if message.key.Compare(inbox.cursor) < 0 {
		return
	}
	if inbox.dueCount > 0 && inbox.dueCount%world.MaxInboxCount == 0 {
		tracker.backlogs[message.recipient] = append(tracker.backlogs[message.recipient], message.key)
	}
	inbox.dueCount++
}

// addRecord checks the inbox backlog of the next record of the cut, which has every message that is due by then.
func (tracker *inboxTracker) addRecord(record *world.Record) error {
	if record.Step == tracker.firstStep || record.IsSpan() && record.Idle.NeverWakes() {
		return nil // It neither sends nor receives.
	}
	for len(tracker.pending) > 0 && tracker.pending[0].key.Step+tracker.delay <= record.Step {
		tracker.markDue(tracker.pending[0])
		tracker.pending = tracker.pending[1:]
	}
	inbox, expected := &tracker.inboxes[record.Agent], world.MessageKey{}
	if inbox.dueCount > world.MaxInboxCount && !record.IsSpan() {
		keys := tracker.backlogs[record.Agent]
		expected, tracker.backlogs[record.Agent] = keys[0], keys[1:]
		inbox.dueCount -= world.MaxInboxCount
	} else {
		delete(tracker.backlogs, record.Agent)
		inbox.dueCount = 0
	}
	if record.InboxBacklog != expected {
		return fmt.Errorf("step %d of agent %d: the inbox backlog is %s, but the backup's messages imply %s",
			record.Step, record.Agent, describeBacklog(record.InboxBacklog), describeBacklog(expected))
	}
	inbox.cursor = record.GetInboxCursor(tracker.firstStep, tracker.delay)
	key := world.MessageKey{AgentStep: record.AgentStep}
	for recipient := range record.Send.All() {
		tracker.pending = append(tracker.pending, pendingMessage{recipient, key})
		key.SendIndex++
	}
	return nil
}

func describeBacklog(key world.MessageKey) string {
	if key.Step == 0 {
		return "none"
	}
	return fmt.Sprintf("message %d of sender %d at step %d", key.SendIndex, key.Agent, key.Step)
}
