//go:build linux

package cluster

import (
	"context"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

// LimitCPU pauses the process for the rest of each period in which it has used quota, until ctx ends. Unlike a
// fixed duty cycle, that share does not shrink on a busy machine. It may run in another goroutine than the test's.
func (process *Process) LimitCPU(ctx context.Context, quota, period time.Duration) {
	const pollInterval = time.Millisecond
	for maxCPUTime := process.readCPUTime(); ctx.Err() == nil; {
		// An excess counts toward the next period only, so that a late poll does not cause a pause of seconds.
		endTime, cpuTime := time.Now().Add(period), process.readCPUTime()
		maxCPUTime = min(max(maxCPUTime, cpuTime-quota), cpuTime) + quota
		for process.readCPUTime() < maxCPUTime && time.Now().Before(endTime) {
			time.Sleep(pollInterval)
		}
		assert.NoError(process.cluster.t, process.command.Process.Signal(syscall.SIGSTOP))
		time.Sleep(time.Until(endTime))
		assert.NoError(process.cluster.t, process.command.Process.Signal(syscall.SIGCONT))
	}
}

func (process *Process) readCPUTime() time.Duration {
	const schedulerClock = 2 // This is the encoding of clock_getcpuclockid(3).
	var cpuTime unix.Timespec
	clockID := int32(^process.command.Process.Pid<<3 | schedulerClock)
	assert.NoError(process.cluster.t, unix.ClockGettime(clockID, &cpuTime))
	return time.Duration(cpuTime.Nano())
}
