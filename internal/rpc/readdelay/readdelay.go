// Package readdelay measures how long data that has arrived at this process waits until a goroutine reads it, and
// exempts a few sockets from that wait.
//
// While every processor is busy, the Go runtime polls the network only every 10 ms, and takes at most 128 ready
// sockets each time. With thousands of clients, a message can then wait for a second in the kernel's list of ready
// sockets, where no metric of the runtime counts it. journal/overload.md has the measurements.
//
// The poller belongs to the process, and so does the state of this package.
package readdelay

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	probeInterval = 25 * time.Millisecond
	// While a probe is pending, each priority socket is read once per priorityReadInterval.
	priorityReadInterval = 5 * time.Millisecond
)

type measurement struct {
	// latestDelay is that of the last completed probe, from the time at which it was due.
	latestDelay   time.Duration
	nextProbeTime time.Time
}

var current atomic.Pointer[measurement]

var delaySeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "outstep_read_delay_seconds", Help: "Time from the arrival of a worker's message until this server reads it.",
	Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
})

// Get returns the delay of the latest probe, or the age of the pending one if that is greater. It includes the time
// for which the operating system has not run the process. It is 0 before Start.
func Get() time.Duration {
	latest := current.Load()
	if latest == nil {
		return 0
	}
	return max(latest.latestDelay, time.Since(latest.nextProbeTime))
}

// Start measures until the process exits. Further calls have no effect.
var Start = sync.OnceValue(func() error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	rawReader, err := reader.SyscallConn()
	if err != nil {
		return err
	}
	go runProbes(func() { passThroughPoller(rawReader, writer) })
	return nil
})

func runProbes(sendProbe func()) {
	var isPending atomic.Bool
	var retryTimer atomic.Pointer[time.Timer]
	retryTimer.Store(time.AfterFunc(time.Hour, func() {
		if isPending.Load() {
			retryPriorityReads()
			retryTimer.Load().Reset(priorityReadInterval)
		}
	}))
	for dueTime := time.Now(); ; time.Sleep(probeInterval) {
		isPending.Store(true)
		retryTimer.Load().Reset(priorityReadInterval)
		sendProbe()
		isPending.Store(false)
		retryTimer.Load().Stop()
		now := time.Now()
		current.Store(&measurement{latestDelay: now.Sub(dueTime), nextProbeTime: now.Add(probeInterval)})
		delaySeconds.Observe(now.Sub(dueTime).Seconds())
		dueTime = now.Add(probeInterval)
	}
}

// passThroughPoller writes a byte to a pipe, and reads it only when the poller reports it. An ordinary Read would
// find the byte without waiting. No operation can fail, because the pipe is never closed and holds at most one byte.
func passThroughPoller(reader syscall.RawConn, writer *os.File) {
	var buffer [1]byte
	isWritten := false
	_ = reader.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), buffer[:])
			return true
		}
		_, _ = writer.Write(buffer[:])
		isWritten = true
		return false
	})
}
