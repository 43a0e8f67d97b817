package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Node 2 had begun an election when it served the checkpoint, and failed before any peer saw its term.
// The leader needs node 3 for a quorum, and its term never reaches that of the checkpoint.
func TestCheckpointFromATermWithoutALeaderIsReplacedByTheLeaders(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	leader, disk := group.replicas[1], group.stopReplica(3)
	require.True(t, group.commitEntry())
	group.runTicks(ticksPerSecond)
	leader.HandleFlushed(leader.applier.appliedIndex)
	leader.TruncateLog(leader.applier.appliedIndex)
	group.restartReplica(3, disk)
	follower := group.replicas[3]
	require.True(t, group.runUntil(ticksPerSecond, func() bool { return follower.fetcher.isFetching }))
	follower.fetcher.source = follower.sessions.findByNodeID(2)

	term, history := leader.DescribeLog()
	checkpoint := Checkpoint{AppliedIndex: leader.applier.appliedIndex, SourceTerm: term + 1, History: history}
	group.stopReplica(2)
	follower.HandleFetched(new(checkpoint))
	isRepeated := func() bool { return follower.fetcher.fetched == nil && follower.fetcher.isFetching }
	require.True(t, group.runUntil(ticksPerSecond, isRepeated))
	require.EqualValues(t, 1, follower.fetcher.source.nodeID)

	checkpoint.SourceTerm = term
	follower.HandleFetched(&checkpoint)
	require.True(t, group.commitEntry())
}
