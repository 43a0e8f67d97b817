package replica

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/contexts"
)

// Only the log blocks, so the probes do not reveal the hang.
func TestHost_LeaderWhoseLogHangsIsSuspendedUntilItResponds(t *testing.T) {
	t.Parallel()
	hang, endHang := context.WithCancel(t.Context())
	defer endHang()
	c, faultyID := startClusterWithFault(t, func(op errorfs.Op) error {
		if isSync(op) && strings.HasSuffix(op.Path, ".segment") {
			<-hang.Done()
		}
		return nil
	})
	hungID, term := c.waitForLeader(0)
	host := c.nodes[hungID].host
	faultyID.Store(hungID)
	result := make(chan error, 1)
	host.GetGroup(0).Propose(term, nil, func(err error) { result <- err })
	require.ErrorIs(t, <-result, ErrNotLeader)
	c.waitUntil("the replica refuses reads", func() bool {
		_, isServing := host.GetGroup(0).GetStateMachine()
		return !isServing
	})
	require.False(t, host.IsReady())
	c.write(0, 10)
	endHang()
	c.requireConverged()
}

// The write only waits for the CPU, as it would after each system call. The test is not parallel, because it
// starves the whole process.
func TestDiskMonitor_DoesNotBlameTheDiskForABusyCPU(t *testing.T) {
	const busyGoroutineCount = 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var monitor diskMonitor
	goroutines.Go(func() { monitor.runClock(ctx, contexts.NewSignal()) })
	for range busyGoroutineCount {
		goroutines.Go(func() {
			for isBusy := true; isBusy; {
				isBusy = ctx.Err() == nil
			}
		})
	}
	startTime := time.Now()
	_ = monitor.timeWrite(func() error {
		for time.Since(startTime) < 1200*time.Millisecond {
			runtime.Gosched()
		}
		require.Less(t, monitor.getDelays().Pending, time.Second)
		return nil
	})
}
