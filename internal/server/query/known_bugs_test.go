package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/fakeshards"
	"outstep/test/fixtures/knownbug"
)

func TestAReadOmitsNoMessageWhileTheOtherReplicasAreSilent(t *testing.T) {
	var isIncomplete bool
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		silent := mailboxNode{messageCount: 2, isSilent: true}
		for index, node := range []mailboxNode{{messageCount: 1}, silent, silent} {
			node.Node = &fakeshards.Node{State: &f.state}
			f.readers.Store(uint64(index+1), node)
		}
		for _, route := range f.GetRouting().GetShards() {
			route.Voters = route.GetReplicas()
		}
		list, err := f.ReadMessages(t.Context(), f.run, testClock, &pb.MailboxKey{})
		isIncomplete = err == nil && len(list.GetMessages()) < 2*fakeshards.ShardCount
	})
	require.False(knownbug.ExpectFailure(t), isIncomplete)
}
