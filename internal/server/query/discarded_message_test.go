package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/fakeshards"
	"outstep/test/fixtures/knownbug"
)

func TestAReadReturnsNoDiscardedMessageWhileTheOtherReplicasAreSilent(t *testing.T) {
	var messageCount int
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		node := mailboxNode{Node: &fakeshards.Node{State: &f.state}}
		f.readers.Store(uint64(1), discardingNode{node})
		node.isSilent = true
		f.readers.Store(uint64(2), node)
		f.readers.Store(uint64(3), node)
		for _, route := range f.GetRouting().GetShards() {
			route.Voters = route.GetReplicas()
		}
		list, _ := f.ReadMessages(t.Context(), f.run, testClock, &pb.MailboxKey{}) // A refusal would be correct.
		messageCount = len(list.GetMessages())
	})
	require.Zero(knownbug.ExpectFailure(t), messageCount)
}
