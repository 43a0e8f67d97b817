package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

const messagesPerBlock = 1000

func (cut *cut) addCarriedMessage(spec *pb.RunSpec, key *pb.MailboxKey) {
	dueStep := max(key.GetStep()+int32(spec.ResolveMessageDelay()), spec.GetFirstStep()+1)
	cut.addDueMessage(world.AgentStep{Agent: world.AgentIndex(key.GetRecipient()), Step: world.Step(dueStep)})
}

// writeCarriedMessages writes the messages that a fork has taken from its origin, which are in no record.
func writeCarriedMessages(ctx context.Context, source Source, run *pb.Run, cut *cut, file *backupfile.Writer) error {
	if cut.firstStep == 0 || run.GetSpec().GetLookahead() == 0 {
		return nil
	}
	list := new(pb.MessageList)
	block := &pb.BackupBlock{Kind: &pb.BackupBlock_CarriedMessages{CarriedMessages: list}}
	err := source.ScanUndeliveredMessages(ctx, run, cut.firstStep, func(message *pb.Message) (err error) {
		cut.addCarriedMessage(run.GetSpec(), message.GetKey())
		list.Messages = append(list.Messages, message)
		if len(list.Messages) == messagesPerBlock {
			err = file.WriteBlock(block)
			list.Messages = nil
		}
		return err
	})
	if err != nil || len(list.Messages) == 0 {
		return err
	}
	return file.WriteBlock(block)
}

// ReadCarriedMessages passes the messages that a fork has taken from its origin to visit, in chunks.
func (reader *Reader) ReadCarriedMessages(visit func([]*pb.Message) error) error {
	spec := reader.Header.GetRun().GetSpec()
	var previousKey *pb.MailboxKey
	for reader.block.GetCarriedMessages() != nil {
		messages := reader.block.GetCarriedMessages().GetMessages()
		for _, message := range messages {
			if err := validateMessage(spec, message, previousKey); err != nil {
				return backupfile.NewInvalidError("carried message: %w", err)
			}
			previousKey = message.GetKey()
			reader.cut.addCarriedMessage(spec, previousKey)
			recipient := world.AgentIndex(previousKey.GetRecipient())
			reader.inboxes.addCarriedMessage(pendingMessage{recipient, previousKey.GetMessageKey()})
		}
		if err := visit(messages); err != nil {
			return err
		}
		if err := reader.advanceBlock(); err != nil {
			return err
		}
	}
	return nil
}

func validateMessage(spec *pb.RunSpec, message *pb.Message, previousKey *pb.MailboxKey) error {
	key := message.GetKey()
	if key.Compare(previousKey) <= 0 || key.GetSender() < 0 || key.GetSendIndex() != 0 {
		return errors.New("its key is invalid or out of order")
	}
	return cmp.Or(
		settings.CheckRange("lookahead", spec.GetLookahead(), 1, world.MaxSkew),
		settings.CheckRange("recipient", key.GetRecipient(), 0, spec.GetAgentCount()-1),
		settings.CheckRange("step", key.GetStep(), 1, spec.GetFirstStep()),
		settings.CheckRange("bytes of from", len(message.GetFrom()), 1, world.MaxIDBytes),
		settings.CheckRange("bytes of body", len(message.GetBody()), 1, world.MaxMessageBodyBytes),
		checkBody(message.GetBody()),
	)
}

// checkBody requires a body that can be copied into a request.
func checkBody(body []byte) error {
	if compact, err := world.CompactValue(bytes.Clone(body)); err != nil || len(compact) < len(body) {
		return fmt.Errorf("the message body %.64q is not compact JSON", body)
	}
	return nil
}

// checkMessages checks the message bodies and the inbox backlog of the agent's next record.
func (reader *Reader) checkMessages(record *world.Record) error {
	if reader.inboxes == nil {
		return nil // RunSpec.ValidateSections has refused both.
	}
	for _, body := range record.Send.All() {
		if err := checkBody(body); err != nil {
			return fmt.Errorf("step %d of agent %d: %w", record.Step, record.Agent, err)
		}
	}
	return reader.inboxes.addRecord(record)
}
