package replica

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/storage/placement"
)

// This test is sequential: under the race detector, other clusters in the process would delay its heartbeats.
func TestHost_StalledReadForALaggingFollowerDelaysNeitherHeartbeatsNorCommits(t *testing.T) {
	var stalledCount atomic.Int64
	resumed := make(chan struct{})
	resumeReads := sync.OnceFunc(func() { close(resumed) })
	defer resumeReads()
	c, faultyID := startClusterWithFault(t, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
			stalledCount.Add(1)
			<-resumed
		}
		return nil
	})
	leader, term := c.waitForLeader(0)
	laggingID := leader%3 + 1
	c.stop(laggingID)
	c.write(0, 50) // More than the cache holds, and less than the log retains.
	faultyID.Store(leader)
	c.start(laggingID)
	c.waitUntil("the leader reads its log", func() bool { return stalledCount.Load() > 0 })
	// Only the event loop is under test, so the read must not become overdue and suspend the replica.
	c.nodes[leader].host.diskMonitor.useTimer(func(timer *placement.DiskTimer) { timer.AdvanceClock(-time.Hour) })

	require.Never(t, func() bool {
		status := c.nodes[laggingID%3+1].host.GetGroup(0).view.Load()
		return status.Leader != leader || status.Term != term
	}, 2*time.Second, 10*time.Millisecond, "the healthy follower lost its leader")
	c.write(0, 10)
	require.EqualValues(t, 1, stalledCount.Load(), "concurrent reads for one follower")

	resumeReads()
	c.requireConverged()
	require.Zero(t, c.nodes[laggingID].host.GetGroup(0).log.GetContents().State.StateNumber, "installed checkpoints")
}
