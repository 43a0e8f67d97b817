package replica

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// A read counts as a hung disk after a second. Until then it must delay nothing, and then another node must lead.
func TestHost_StalledReadForALaggingFollowerStopsNeitherCommitsNorThatFollower(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var stalledCount atomic.Int64
		resumed := make(chan struct{})
		resumeReads := sync.OnceFunc(func() { close(resumed) })
		defer resumeReads()
		c := createCluster(t, 3, 1)
		c.isInMemory = true
		faultyID := c.startWithFault(func(op errorfs.Op) error {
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

		stallTime, follower := time.Now(), c.nodes[laggingID%3+1].host.GetGroup(0)
		for ; time.Since(stallTime) < 800*time.Millisecond; time.Sleep(100 * time.Millisecond) {
			startTime := time.Now()
			c.write(0, 1)
			require.NoError(t, follower.WaitReadBarrier(t.Context())) // That takes a round of heartbeats.
			require.Less(t, time.Since(startTime), 100*time.Millisecond)
			require.Equal(t, term, follower.view.Load().Term)
		}
		require.EqualValues(t, 1, stalledCount.Load(), "concurrent reads for one follower")

		lagging := c.nodes[laggingID].host
		c.waitUntil("the lagging follower has caught up", lagging.IsReady)
		c.write(0, 1)
		require.Less(t, time.Since(stallTime), 3*time.Second)
		resumeReads()
		c.requireConverged()
		require.Zero(t, lagging.GetGroup(0).log.GetState().StateNumber, "installed checkpoints")
	})
}
