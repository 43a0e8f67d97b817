package submission

import (
	"cmp"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// messageReceiver validates the messages that a fork carries, and adds them to the submission's digest.
type messageReceiver struct {
	spec        *pb.RunSpec
	digest      *pb.AgentsDigest
	previousKey *pb.MailboxKey
}

// addMessages sets each key's sender to the message's ordinal among those to its recipient.
func (receiver *messageReceiver) addMessages(messages []*pb.Message) error {
	for _, message := range messages {
		if err := receiver.validateMessage(message); err != nil {
			return status.Errorf(codes.InvalidArgument, "carried_messages: %v", err)
		}
		key, previous := message.GetKey(), receiver.previousKey
		key.Sender, key.SendIndex = 0, 0
		if previous != nil && previous.GetRecipient() == key.GetRecipient() {
			key.Sender = previous.GetSender() + 1
		}
		receiver.previousKey = key
		receiver.digest.AddMessage(world.AgentIndex(key.GetRecipient()), message.ConvertToInboxMessage())
	}
	return nil
}

func (receiver *messageReceiver) validateMessage(message *pb.Message) (err error) {
	key, previous := message.GetKey(), receiver.previousKey
	recipientOrder := cmp.Compare(key.GetRecipient(), previous.GetRecipient())
	if cmp.Or(recipientOrder, cmp.Compare(key.GetStep(), previous.GetStep())) < 0 {
		return errors.New("must be ordered by recipient, then step")
	}
	message.Body, err = world.CompactValue(message.GetBody())
	return cmp.Or(err,
		settings.CheckRange("recipient", key.GetRecipient(), 0, receiver.spec.GetAgentCount()-1),
		settings.CheckRange("step", key.GetStep(), 1, receiver.spec.GetFirstStep()),
		settings.CheckRange("bytes of from", len(message.GetFrom()), 1, world.MaxIDBytes),
		settings.CheckRange("bytes of body", len(message.GetBody()), 1, world.MaxMessageBodyBytes),
	)
}

// buildMessageCommand returns nil unless the shard stores a recipient of messages.
func buildMessageCommand(entry *pb.Run, shard, shardCount int, messages []*pb.Message) *pb.Command {
	stage := &pb.StageAgents{Batch: &pb.RecordBatch{RunUid: entry.GetUid()}}
	for _, message := range messages {
		if world.AgentIndex(message.GetKey().GetRecipient()).GetShard(shardCount) == shard {
			stage.CarriedMessages = append(stage.CarriedMessages, message)
		}
	}
	if stage.CarriedMessages == nil {
		return nil
	}
	return wrapStage(stage)
}
