package query

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/test/fixtures/fakeshards"
)

// mailboxNode has messageCount messages on every shard.
type mailboxNode struct {
	*fakeshards.Node
	messageCount int32
	isSilent     bool
}

func (node mailboxNode) ReadMessages(ctx context.Context, request *pb.ReadMessagesRequest) (*pb.MessageList, error) {
	if node.isSilent {
		return nil, staySilent(ctx, 0)
	}
	list := new(pb.MessageList)
	for index := range node.messageCount {
		key := &pb.MailboxKey{Sender: request.GetRun().GetShard(), SendIndex: index}
		list.Messages = append(list.Messages, &pb.Message{Key: key})
	}
	return list, nil
}

func TestAReadOmitsNoMessageThatASecondReplicaHas(t *testing.T) {
	lacking, complete, silent := mailboxNode{messageCount: 1}, mailboxNode{messageCount: 2}, mailboxNode{isSilent: true}
	for name, test := range map[string]struct {
		nodes            []mailboxNode
		expectedDuration time.Duration
	}{
		"the first lacks one":     {[]mailboxNode{lacking, silent, complete}, 0},
		"the second lacks one":    {[]mailboxNode{complete, silent, lacking}, 0},
		"only one replica serves": {[]mailboxNode{complete, silent, silent}, secondReplicaTimeout},
	} {
		runInVirtualTime(t, func(t *testing.T, f *fixture) {
			for index, node := range test.nodes {
				node.Node = &fakeshards.Node{State: &f.state}
				f.readers.Store(uint64(index+1), node)
			}
			for _, route := range f.GetRouting().GetShards() {
				route.Voters = route.GetReplicas()
			}
			startTime := time.Now()
			list, err := f.ReadMessages(t.Context(), f.run, testClock, &pb.MailboxKey{})
			require.NoError(t, err, name)
			require.Len(t, list.GetMessages(), 2*fakeshards.ShardCount, name)
			require.Equal(t, test.expectedDuration, time.Since(startTime), name)
		})
	}
}

// discardingNode has a message that a rewind has discarded, and halts when it verifies it.
type discardingNode struct{ mailboxNode }

func (node discardingNode) ReadMessages(ctx context.Context, request *pb.ReadMessagesRequest) (*pb.MessageList, error) {
	if request.GetVerifiesMessages() {
		return nil, status.Error(codes.Unavailable, "the store has halted")
	}
	node.messageCount++
	return node.mailboxNode.ReadMessages(ctx, request)
}

func TestAReadReturnsNoMessageThatARewindHasDiscarded(t *testing.T) {
	for faultyID := uint64(1); faultyID <= 2; faultyID++ {
		runInVirtualTime(t, func(t *testing.T, f *fixture) {
			node := mailboxNode{Node: &fakeshards.Node{State: &f.state}, messageCount: 1}
			f.readers.Store(faultyID, discardingNode{node})
			f.readers.Store(3-faultyID, node)
			node.isSilent = true
			f.readers.Store(uint64(3), node)
			for _, route := range f.GetRouting().GetShards() {
				route.Voters = route.GetReplicas()
			}
			list, err := f.ReadMessages(t.Context(), f.run, testClock, &pb.MailboxKey{})
			require.NoError(t, err)
			require.Len(t, list.GetMessages(), fakeshards.ShardCount)
		})
	}
}
