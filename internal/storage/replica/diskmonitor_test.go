package replica

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/contexts"
	"outstep/test/fixtures/longtest"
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

// The log and the probes work, so the leader keeps committing.
func TestHost_LeaderIsSuspendedIfAnyFileOperationHangs(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, kind := range map[string]errorfs.OpKind{
		"create": errorfs.OpCreate, "write": errorfs.OpFileWrite, "sync": errorfs.OpFileSync,
		"link": errorfs.OpLink, "read": errorfs.OpFileReadAt,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hang, endHang := context.WithCancel(t.Context())
			defer endHang()
			c, faultyID := startClusterWithFault(t, func(op errorfs.Op) error {
				if op.Kind == kind && strings.HasSuffix(op.Path, ".table") {
					<-hang.Done()
				}
				return nil
			})
			hungID, _ := c.waitForLeader(0)
			host := c.nodes[hungID].host
			faultyID.Store(hungID)
			result := make(chan error, 1)
			go func() { result <- writeAndReadTable(host.config.FS, host.config.Directory) }()
			c.waitUntil("the replica refuses reads", func() bool {
				_, isServing := host.GetGroup(0).GetStateMachine()
				return !isServing
			})
			c.write(0, 10)
			endHang()
			require.NoError(t, <-result)
			c.requireConverged()
		})
	}
}

func TestHost_StopsAlthoughItsDiskHangs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		hang, endHang := context.WithCancel(t.Context())
		c := createCluster(t, 3, 1)
		c.isInMemory = true
		faultyID := c.startWithFault(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, "PROBE") {
				<-hang.Done()
			}
			return nil
		})
		defer time.Sleep(time.Second) // The abandoned goroutines close the files.
		defer endHang()
		faultyID.Store(1)
		c.waitUntil("the disk hangs", func() bool { return !c.nodes[1].host.IsReady() })
		c.nodes[1].cancel()
		require.ErrorContains(t, c.waitForExit(1), "the disk has not responded")
	})
}

// writeAndReadTable uses fs as a state machine does in a flush, a checkpoint and a read.
func writeAndReadTable(fs vfs.FS, directory string) error {
	path := fs.PathJoin(directory, "1.table")
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, writeError := file.Write([]byte{1})
	_, readError := file.ReadAt([]byte{0}, 0)
	return errors.Join(writeError, readError, file.Sync(), file.Close(), fs.Link(path, path+".table"))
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
	monitor.startOperation(0)
	for time.Since(startTime) < 1200*time.Millisecond {
		runtime.Gosched()
	}
	require.Less(t, monitor.getDelays().Pending, time.Second)
}

func TestTimedFS_AllowsASyncTimeForItsUnsyncedBytes(t *testing.T) {
	const syncDuration = 2 * time.Second
	var monitor diskMonitor
	slowFS := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSync(op) {
			monitor.timer.AdvanceClock(syncDuration)
		}
		return nil
	}))
	file, err := timedFS{slowFS, &monitor}.Create("table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, 2*minDiskBytesPerSecond))
	require.NoError(t, errors.Join(err, file.Sync()))
	require.Zero(t, monitor.getDelays())

	require.NoError(t, errors.Join(file.Sync(), file.Close()))
	require.Equal(t, syncDuration, monitor.getDelays().Latency)
}

// The sequence is that of Pebble, which starts the writeback of a table with SyncTo, and of a scrub.
func TestTimedFS_AllowsTimeForEveryLargeTransfer(t *testing.T) {
	var monitor diskMonitor
	slowFS := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpCreate {
			monitor.timer.AdvanceClock(2 * time.Second)
		}
		return nil
	}))
	file, err := timedFS{slowFS, &monitor}.Create("table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content := make([]byte, 2*minDiskBytesPerSecond)
	_, writeError := file.Write(content)
	_, syncError := file.SyncTo(int64(len(content)))
	_, readError := file.ReadAt(content, 0)
	require.NoError(t, errors.Join(writeError, syncError, readError, file.Sync()))
	require.Zero(t, monitor.getDelays())
}

// A commit costs each replica two operations, a write and a sync.
func BenchmarkDiskMonitor_Operation(b *testing.B) {
	var monitor diskMonitor
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			monitor.finishOperation(monitor.startOperation(0))
		}
	})
}
