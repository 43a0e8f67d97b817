package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/world"
)

// These are values of pb.FindAgentsResponse.
const (
	noAgent        = -1
	undecidedAgent = -2
)

// birthPollInterval is the longest time between the lookups of a child for which a read waits.
const birthPollInterval = 100 * time.Millisecond

// Life identifies an agent. In a run with births, its index alone does not.
type Life struct {
	ID        string
	Agent     world.AgentIndex
	FirstStep world.Step
}

// findChildren returns the index of each child, noAgent or undecidedAgent. A child is on its parent's shard.
func (cluster *Cluster) findChildren(ctx context.Context, uid world.RunUID, ids []string) ([]int32, error) {
	responses := make([]*pb.FindChildrenResponse, cluster.GetShardCount())
	group, ctx := errgroup.WithContext(ctx)
	for shard := range responses {
		read := func(ctx context.Context, reader shardReader) (*pb.FindChildrenResponse, error) {
			return reader.FindChildren(ctx, &pb.FindChildrenRequest{Run: newShardRun(shard, uid), Ids: ids})
		}
		group.Go(func() (err error) {
			responses[shard], err = readShard(ctx, cluster, shard, 0, read)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	agents := slices.Repeat([]int32{noAgent}, len(ids))
	for index, id := range ids {
		firstStep, _ := world.ParseChildID(id)
		for _, response := range responses {
			if agent := response.GetAgents()[index]; agent >= 0 {
				agents[index] = agent
			} else if agents[index] == noAgent && world.Step(response.GetMinStep()) < firstStep {
				agents[index] = undecidedAgent
			}
		}
	}
	return agents, nil
}

// findFirstSteps answers a pb.FindAgentsRequest with has_births.
func (cluster *Cluster) findFirstSteps(
	ctx context.Context, uid world.RunUID, initialIDs world.AgentIDs, ids []string,
) ([]int32, error) {
	results := make([]int32, len(ids))
	var childIDs []string
	for _, id := range ids {
		if _, isInitial := initialIDs.FindIndex(id); !isInitial {
			childIDs = append(childIDs, id)
		}
	}
	if childIDs == nil {
		return results, nil
	}
	agents, err := cluster.findChildren(ctx, uid, childIDs)
	for index := 0; err == nil && len(childIDs) > 0; index++ {
		if ids[index] == childIDs[0] {
			if firstStep, _ := world.ParseChildID(ids[index]); agents[0] >= 0 {
				agents[0] = int32(firstStep)
			}
			results[index], childIDs, agents = agents[0], childIDs[1:], agents[1:]
		}
	}
	return results, err
}

// FindLife resolves the id of an agent that is to be read at steps up to lastStep. It returns NotFound if no such agent
// begins by then, and FailedPrecondition if its birth may still be saved after wait.
func (cluster *Cluster) FindLife(
	ctx context.Context, run *pb.Run, id string, lastStep world.Step, wait time.Duration,
) (Life, error) {
	uid, spec := world.RunUID(run.GetUid()), run.GetSpec()
	agent, err := cluster.FindAgent(ctx, uid, id)
	firstStep, isChildID := world.ParseChildID(id)
	if status.Code(err) != codes.NotFound || !spec.HasBirths() || !isChildID {
		return Life{id, agent, world.Step(spec.GetFirstStep())}, err
	}
	if firstStep > lastStep {
		return Life{}, newOutsideLifeError(id, lastStep)
	}
	for deadline := time.Now().Add(wait); ; {
		agents, lookupErr := cluster.findChildren(ctx, uid, []string{id})
		switch remaining := time.Until(deadline); {
		case lookupErr != nil:
			return Life{}, lookupErr
		case agents[0] >= 0:
			return Life{id, world.AgentIndex(agents[0]), firstStep}, nil
		case agents[0] == noAgent:
			return Life{}, cmp.Or(cluster.CheckHistory(ctx, run, firstStep), err)
		case remaining <= 0:
			return Life{}, status.Errorf(codes.FailedPrecondition, "the birth of agent %q is not saved yet", id)
		default:
			contexts.Sleep(ctx, min(remaining, birthPollInterval))
		}
	}
}

// CountStepsUpTo returns the saved steps that a rewind to lastStep, which is above 0, keeps.
func (cluster *Cluster) CountStepsUpTo(ctx context.Context, run *pb.Run, lastStep world.Step) (int64, error) {
	shards, err := cluster.readAllShards(ctx, run, progressOptions{highestStep: lastStep})
	if err != nil {
		return 0, err
	}
	return pb.SumProgress(shards).GetSavedSteps(), nil
}

func newOutsideLifeError(id string, step world.Step) error {
	return status.Errorf(codes.NotFound, "agent %.200q does not exist at step %d", id, step)
}

// mergeEnvelopes is mergeServedMessages for one recipient in a run with births. The index is ordered by the senders'
// indexes, and has the messages to other ids of the same mailbox, so whole steps are read and sorted.
//
// In the cursor and in the result, a key has the message's ordinal among those of its step in place of a sender.
func (cluster *Cluster) mergeEnvelopes(
	ctx context.Context, request *pb.ReadMessagesRequest,
) (_ *pb.MessageList, served []servedData, _ error) {
	start, recipientID := request.GetCursors()[0], request.GetRecipientId()
	cursor := &pb.MailboxKey{Recipient: int32(world.GetMailbox(recipientID)), Step: start.GetStep()}
	var messages []world.Message
	neededCount := int(start.GetSender()) + pb.MessagePageSize
	for cursor != nil && (len(messages) < neededCount || world.Step(cursor.Step) <= messages[neededCount-1].Step) {
		page, pageSources, err := cluster.mergeIndexPage(ctx, &pb.ReadMessagesRequest{
			Run: request.GetRun(), Generation: request.GetGeneration(), LastStep: request.GetLastStep(),
			Cursors: []*pb.MailboxKey{cursor},
		})
		if err != nil {
			return nil, nil, err
		}
		for _, message := range page {
			if string(world.DecodeEnvelope(message.GetBody()).To) == recipientID {
				messages = append(messages, world.Message{MessageKey: message.GetKey().GetMessageKey(),
					Body: message.GetBody()})
			}
		}
		slices.SortFunc(messages, world.CompareMessages)
		messages, served, cursor = messages[:min(len(messages), neededCount)], append(served, pageSources...), nil
		if len(page) == pb.MessagePageSize {
			cursor = proto.CloneOf(page[len(page)-1].GetKey())
			cursor.SendIndex++
		}
	}
	list, ordinal := new(pb.MessageList), int32(0)
	for index, message := range messages {
		if ordinal++; index == 0 || message.Step != messages[index-1].Step {
			ordinal = 0
		}
		if envelope := world.DecodeEnvelope(message.Body); index >= int(start.GetSender()) {
			key := &pb.MailboxKey{Step: int32(message.Step), Sender: ordinal}
			list.Messages = append(list.Messages,
				&pb.Message{Key: key, From: string(envelope.From), Body: envelope.Body})
		}
	}
	return list, served, nil
}
