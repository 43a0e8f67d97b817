package simulation

import (
	"cmp"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// This file completes a request as package worker does, and merges the shards' messages as package query does.

// inboxRead is the state of reading an inbox that the task omits.
type inboxRead struct {
	remainingShardCount int
	messages            []*pb.Message
}

func (t *task) copyRemoteInput() {
	t.request.Params = t.Description.Spec.FindParams(t.Step)
	if t.Remote == nil {
		return
	}
	t.attributes = t.Remote.Attributes
	t.request.Agent.Attributes = t.attributes.ResolveIDs(t.worker.getTown(t.Run).getID)
	t.request.HasLookahead, t.request.Totals = t.Remote.HasLookahead, t.Remote.Totals
	for _, message := range t.Remote.Inbox {
		envelope := world.DecodeEnvelope(message.Body)
		converted := world.InboxMessage{From: string(envelope.From), Step: message.Step, Body: envelope.Body}
		if envelope.From == nil {
			converted.From = t.IDs[message.Agent]
		}
		t.request.Inbox = append(t.request.Inbox, converted)
	}
	if t.Remote.IsInboxOmitted {
		t.inboxRead.remainingShardCount = t.worker.shardCount
	}
}

func (t *task) computeRecheckDigest() uint64 {
	return t.receipt.ExtendDigest(world.ComputeRecheckDigest(t.requestDigest, t.inboxBacklog))
}

// fetchMessages reads the next shard from any of its replicas, since each must refuse steps that it lacks.
func (t *task) fetchMessages() {
	w, read := t.worker, &t.inboxRead
	request := &pb.ReadMessagesRequest{
		Run: &pb.ShardRun{RunUid: uint64(t.Run)}, Generation: t.Generation,
		Cursors:  []*pb.MailboxKey{pb.NewMailboxKey(t.Agent, t.Remote.InboxCursor)},
		LastStep: int32(t.Step - w.getMessageDelay()),
	}
	if w.hasBirths {
		request.Cursors = append(request.Cursors,
			pb.NewMailboxKey(world.GetMailbox(t.request.Agent.ID), t.Remote.InboxCursor))
		if int32(t.oracleStep.Agent) >= w.agentCount { // The carried messages of the index are another agent's.
			request.Cursors = request.Cursors[1:]
		}
	}
	var page *pb.MessageList
	shard := read.remainingShardCount - 1
	w.callReplica(cmp.Or(w.drawReplica(shard), w.findLeader(shard)), func(r *replica, respond func(error)) {
		var err error
		page, err = r.machine.ReadMessages(request)
		respond(err)
	}, func(err error) {
		if err != nil {
			w.updateLater(w.drawRetryDelay(), t.loadInput)
			return
		}
		read.messages = append(read.messages, page.Messages...)
		read.remainingShardCount--
		if read.remainingShardCount == 0 {
			t.mergeMessages()
		}
		w.updateLater(0, t.loadInput)
	})
}

func (t *task) mergeMessages() {
	t.worker.counts[inboxReadEvent]++
	merged := &pb.MessageList{Messages: t.inboxRead.messages}
	slices.SortFunc(merged.Messages, func(a, b *pb.Message) int { return a.Key.Compare(b.Key) })
	if t.worker.hasBirths {
		t.request.Inbox, t.inboxRead.messages = t.selectEnvelopes(merged.Messages), nil
		return
	}
	for _, message := range merged.Messages {
		if message.From == "" {
			message.From = t.IDs[message.Key.Sender]
		}
	}
	t.request.Inbox, t.inboxBacklog = merged.SplitInbox()
	t.inboxRead.messages = nil
}
