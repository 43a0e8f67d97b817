package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/raftlog"
	"outstep/test/fixtures/knownbug"
)

// startFetch restarts node 3 on disk, behind the leader's log, and returns the checkpoint that it begins to fetch.
func (group *scriptedGroup) startFetch(disk *raftlog.Log) *Checkpoint {
	leader := group.replicas[1]
	for range 20 {
		require.True(group.t, group.commitEntry())
	}
	leader.HandleFlushed(leader.applier.appliedIndex)
	leader.TruncateLog(leader.applier.appliedIndex)
	group.restartReplica(3, disk)
	fetcher := group.replicas[3].fetcher
	require.True(group.t, group.runUntil(5*ticksPerSecond, func() bool { return fetcher.isFetching }))
	term, history := leader.DescribeLog()
	return &Checkpoint{AppliedIndex: leader.applier.appliedIndex, SourceTerm: term, History: history}
}

func TestFoundingKeepsTheEntriesOfAFetchedCheckpoint(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	checkpoint := group.startFetch(group.stopReplica(3))
	group.replicas[3].HandleFetched(checkpoint)
	clear(group.appliedTerms)
	group.startEmpty(1, 2)
	require.True(t, group.commitEntry())
	foundingIndex := getLast(group.findLeader().self.log.history.Epochs).Index
	require.Greater(knownbug.ExpectFailure(t), foundingIndex, checkpoint.AppliedIndex)
}
