package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// This file reads the messages of a run with births. Those that a fork carries are stored under the initial index of
// their recipient, and all others under the mailbox of its id.

// wrapCarriedMessage gives a carried message the form of the others. Its key keeps its order among them.
func wrapCarriedMessage(recipientID string, carried *pb.Message) world.Message {
	envelope := world.Envelope{To: []byte(recipientID), From: []byte(carried.GetFrom()), Body: carried.GetBody()}
	return world.Message{MessageKey: carried.GetKey().GetMessageKey(), Body: envelope.Encode()}
}

// unwrapMessages takes the sorted messages to one recipient from the start of a step, and skips skippedCount of them.
// Each key has the message's ordinal among those of its step in place of a sender.
func unwrapMessages(messages []world.Message, skippedCount int) (unwrapped []*pb.Message) {
	ordinal := int32(0)
	for index, message := range messages {
		if ordinal++; index == 0 || message.Step != messages[index-1].Step {
			ordinal = 0
		}
		if envelope := world.DecodeEnvelope(message.Body); index >= skippedCount {
			key := &pb.MailboxKey{Step: int32(message.Step), Sender: ordinal}
			unwrapped = append(unwrapped, &pb.Message{Key: key, From: string(envelope.From), Body: envelope.Body})
		}
	}
	return unwrapped
}

// visitIndexPages visits the pages from ascending cursors on, until none is left or visit returns false.
func (cluster *Cluster) visitIndexPages(
	ctx context.Context, request *pb.ReadMessagesRequest, lastStep int32, cursors []*pb.MailboxKey,
	visit func(page []*pb.Message) bool,
) (served []servedData, _ error) {
	for len(cursors) > 0 {
		page, sources, err := cluster.mergeIndexPage(ctx, &pb.ReadMessagesRequest{
			Run: request.GetRun(), Generation: request.GetGeneration(), LastStep: lastStep, Cursors: cursors,
		})
		if served = append(served, sources...); err != nil || !visit(page) || len(page) < pb.MessagePageSize {
			return served, err
		}
		next := proto.CloneOf(page[len(page)-1].GetKey())
		next.SendIndex++
		index := slices.IndexFunc(cursors, func(cursor *pb.MailboxKey) bool {
			return cursor.GetRecipient() == next.GetRecipient()
		})
		cursors = append([]*pb.MailboxKey{next}, cursors[index+1:]...)
	}
	return served, nil
}

// mergeEnvelopes is mergeServedMessages for one recipient. The index is ordered by the senders' indexes, and has the
// messages to other ids of the same mailbox, so whole steps are read and sorted.
//
// In the cursor and in the result, a key has the message's ordinal among those of its step in place of a sender.
func (cluster *Cluster) mergeEnvelopes(
	ctx context.Context, request *pb.ReadMessagesRequest,
) (_ *pb.MessageList, served []servedData, err error) {
	start, recipientID, firstStep := request.GetCursors()[0], request.GetRecipientId(), request.GetFirstStep()
	var messages []world.Message
	neededCount := int(start.GetSender()) + pb.MessagePageSize
	addPage := func(page []*pb.Message) (needsMore bool) {
		for _, message := range page {
			if message.GetKey().GetStep() <= firstStep {
				messages = append(messages, wrapCarriedMessage(recipientID, message))
			} else if string(world.DecodeEnvelope(message.GetBody()).To) == recipientID {
				messages = append(messages, world.Message{MessageKey: message.Key.GetMessageKey(), Body: message.Body})
			}
		}
		slices.SortFunc(messages, world.CompareMessages)
		messages = messages[:min(len(messages), neededCount)]
		return len(messages) < neededCount ||
			len(page) > 0 && world.Step(page[len(page)-1].GetKey().GetStep()) <= messages[neededCount-1].Step
	}
	if 0 < firstStep && start.GetStep() <= firstStep {
		ids, err := cluster.GetAgentIDs(ctx, world.RunUID(request.GetRun().GetRunUid()))
		if agent, isInitial := world.AgentIDs(ids).FindIndex(recipientID); isInitial {
			cursors := []*pb.MailboxKey{{Recipient: int32(agent), Step: start.GetStep()}}
			served, err = cluster.visitIndexPages(ctx, request, min(firstStep, request.GetLastStep()), cursors, addPage)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	cursor := &pb.MailboxKey{Recipient: int32(world.GetMailbox(recipientID)), Step: max(start.GetStep(), firstStep+1)}
	sources, err := cluster.visitIndexPages(ctx, request, request.GetLastStep(), []*pb.MailboxKey{cursor}, addPage)
	return &pb.MessageList{Messages: unwrapMessages(messages, int(start.GetSender()))}, append(served, sources...), err
}

type recipient struct {
	id       string
	cursor   world.MessageKey
	messages []world.Message
}

// ScanUndeliveredEnvelopes is ScanUndeliveredMessages for a run with births. It omits the agents that step removes, and
// holds the messages of maxCursorsPerRead agents at a time. The caller must confirm the history.
func (cluster *Cluster) ScanUndeliveredEnvelopes(
	ctx context.Context, run *pb.Run, step world.Step, visit func(recipientID string, message *pb.Message) error,
) error {
	delay, firstStep := run.GetSpec().ResolveMessageDelay(), world.Step(run.GetSpec().GetFirstStep())
	if delay == 0 {
		return nil
	}
	var recipients []recipient
	scan := &api.ScanRequest{Selection: api.Selection{FirstStep: step, LastStep: step, Omitted: api.AllButPositions}}
	err := cluster.ScanSelection(ctx, run, scan, func(record *world.Record, _ []byte) error {
		if !record.IsRemoved {
			recipients = append(recipients,
				recipient{id: string(record.ID), cursor: record.GetInboxCursor(firstStep, delay)})
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortFunc(recipients, func(a, b recipient) int { return cmp.Compare(a.id, b.id) })
	for chunk := range slices.Chunk(recipients, maxCursorsPerRead) {
		if err := cluster.readUndelivered(ctx, run, step, chunk); err != nil {
			return err
		}
		for _, current := range chunk {
			slices.SortFunc(current.messages, world.CompareMessages)
			for _, message := range unwrapMessages(current.messages, int(current.cursor.Agent)) {
				if err := visit(current.id, message); err != nil {
					return err
				}
			}
		}
		clear(chunk)
	}
	return nil
}

// readUndelivered gives each of recipients its messages from the step of its cursor to lastStep.
func (cluster *Cluster) readUndelivered(
	ctx context.Context, run *pb.Run, lastStep world.Step, recipients []recipient,
) error {
	ids, err := cluster.GetAgentIDs(ctx, world.RunUID(run.GetUid()))
	if err != nil {
		return err
	}
	firstStep, recipientsByID := run.GetSpec().GetFirstStep(), map[string]*recipient{}
	var carriedCursors, cursors []*pb.MailboxKey
	mailboxSteps := map[world.AgentIndex]int32{}
	for index := range recipients {
		current := &recipients[index]
		step, mailbox := int32(current.cursor.Step), world.GetMailbox(current.id)
		if agent, isInitial := world.AgentIDs(ids).FindIndex(current.id); isInitial && step <= firstStep {
			carriedCursors = append(carriedCursors, &pb.MailboxKey{Recipient: int32(agent), Step: step})
		}
		step = max(step, firstStep+1)
		recipientsByID[current.id], mailboxSteps[mailbox] = current, min(step, cmp.Or(mailboxSteps[mailbox], step))
	}
	for _, mailbox := range slices.Sorted(maps.Keys(mailboxSteps)) {
		cursors = append(cursors, &pb.MailboxKey{Recipient: int32(mailbox), Step: mailboxSteps[mailbox]})
	}
	addPage := func(page []*pb.Message) bool {
		for _, stored := range page {
			message := world.Message{MessageKey: stored.GetKey().GetMessageKey(), Body: stored.GetBody()}
			if stored.GetKey().GetStep() <= firstStep {
				message = wrapCarriedMessage(ids[stored.GetKey().GetRecipient()], stored)
			}
			if current := recipientsByID[string(world.DecodeEnvelope(message.Body).To)]; current != nil &&
				message.Step >= current.cursor.Step {
				current.messages = append(current.messages, message)
			}
		}
		return true
	}
	request := &pb.ReadMessagesRequest{Run: newRecordSource(0, run)}
	if _, err = cluster.visitIndexPages(ctx, request, firstStep, carriedCursors, addPage); err == nil {
		_, err = cluster.visitIndexPages(ctx, request, int32(lastStep), cursors, addPage)
	}
	return err
}
