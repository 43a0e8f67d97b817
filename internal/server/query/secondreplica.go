package query

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// A missing record leaves a gap in its agent's steps, but nothing in a store shows a missing key of the message index.
// So each list of messages is compared with the keys of a second replica. A further key may also be one whose
// tombstone was lost, so after any difference the replicas check their lists against their records.

// secondReplicaTimeout is what a read waits if all other voters are silent.
const secondReplicaTimeout = time.Second

var errMessageMissing = status.Error(codes.Unavailable, "the replica lacks a message that another one has")

// readComparedMessages fails, so that readShard asks another replica, if the first other voter to answer has a message
// that reader omits. It needs no such answer, since a minority may serve saved steps.
func (cluster *Cluster) readComparedMessages(
	ctx context.Context, reader shardReader, request *pb.ReadMessagesRequest,
) (*pb.MessageList, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keysRequest := proto.CloneOf(request)
	keysRequest.OmitsBodies = true
	voters := cluster.GetRouting().GetShards()[request.GetRun().GetShard()].GetVoters()
	keyLists, pendingCount := make(chan *pb.MessageList, len(voters)), 0
	for _, nodeID := range voters {
		if other := cluster.getReader(nodeID); other != reader {
			pendingCount++
			go func() {
				keys, err := other.ReadMessages(ctx, keysRequest)
				if err != nil {
					keys = nil
				}
				keyLists <- keys
			}()
		}
	}
	list, err := reader.ReadMessages(ctx, request)
	if err != nil {
		return nil, err
	}
	var keys *pb.MessageList
	for timeout := time.After(secondReplicaTimeout); keys == nil && pendingCount > 0; pendingCount-- {
		select {
		case keys = <-keyLists:
		case <-timeout:
			return list, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	isMissing := isAnyMessageMissing(list.GetMessages(), keys.GetMessages())
	if keys != nil && !request.GetVerifiesMessages() &&
		(isMissing || isAnyMessageMissing(keys.GetMessages(), list.GetMessages())) {
		request = proto.CloneOf(request)
		request.VerifiesMessages = true
		return cluster.readComparedMessages(ctx, reader, request)
	}
	if isMissing {
		return nil, errMessageMissing
	}
	return list, nil
}

// isAnyMessageMissing ignores the messages of otherPage after the end of a full page.
func isAnyMessageMissing(page, otherPage []*pb.Message) bool {
	return slices.ContainsFunc(otherPage, func(other *pb.Message) bool {
		index, exists := slices.BinarySearchFunc(page, other, compareMessageKeys)
		return !exists && index < pb.MessagePageSize
	})
}

func compareMessageKeys(a, b *pb.Message) int { return a.GetKey().Compare(b.GetKey()) }
