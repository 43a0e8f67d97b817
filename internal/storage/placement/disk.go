package placement

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

// A server whose disk hangs keeps answering on the network, so no timeout of a peer detects it. Instead it times its
// own synchronous writes, and reports the hang. From then on it counts as failed: its replicas are suspended (see
// package consensus), and are rebuilt elsewhere after the healing delay.
//
// A disk hangs only in comparison with the others. If they are slow together, no election or move would help.

const (
	// DiskProbeInterval separates the writes that a server makes only to time its disk, which may be idle.
	DiskProbeInterval = 250 * time.Millisecond
	// diskTimeout equals the time after which the replicas replace a silent leader.
	diskTimeout = time.Second
	// hungDiskFactor exceeds the ratio between disks that stop at the same time. At diskTimeout, the latency that a
	// peer has reported can lag by DiskProbeInterval plus diskLatencyResolution.
	hungDiskFactor = 4
	// diskLatencyResolution keeps the report of a healthy server constant.
	diskLatencyResolution = 200 * time.Millisecond
	// recentProbeCount fast probes end a hang, so a disk that stays slow does not alternate between the two states.
	recentProbeCount = 4
)

// DiskDelays is a measurement of one disk, in multiples of diskLatencyResolution.
type DiskDelays struct {
	// Pending is the age of the oldest unfinished write.
	Pending time.Duration
	// Latency is the maximum of Pending and the durations of the recent probes.
	Latency time.Duration
}

// DiskTimer measures DiskDelays on a clock that its caller advances. It is not safe for concurrent use.
type DiskTimer struct {
	now time.Duration
	// startTimes has an element for each unfinished write, in ascending order.
	startTimes     []time.Duration
	probeDurations [recentProbeCount]time.Duration
	probeCount     int
}

// AdvanceClock must omit the time in which the process could not run.
func (t *DiskTimer) AdvanceClock(elapsed time.Duration) { t.now += elapsed }

// StartWrite returns the argument for FinishWrite or FinishProbe.
func (t *DiskTimer) StartWrite() (startTime time.Duration) {
	t.startTimes = append(t.startTimes, t.now)
	return t.now
}

// FinishWrite ends a write that has succeeded or failed.
func (t *DiskTimer) FinishWrite(startTime time.Duration) {
	index := slices.Index(t.startTimes, startTime)
	t.startTimes = slices.Delete(t.startTimes, index, index+1)
}

// FinishProbe is FinishWrite for a probe.
func (t *DiskTimer) FinishProbe(startTime time.Duration) {
	t.FinishWrite(startTime)
	t.probeDurations[t.probeCount%recentProbeCount] = t.now - startTime
	t.probeCount++
}

// GetDelays returns the current measurement.
func (t *DiskTimer) GetDelays() (delays DiskDelays) {
	if len(t.startTimes) > 0 {
		delays.Pending = (t.now - t.startTimes[0]).Truncate(diskLatencyResolution)
	}
	delays.Latency = max(delays.Pending, slices.Max(t.probeDurations[:]).Truncate(diskLatencyResolution))
	return delays
}

// detectHungDisk reports whether this server's disk is much slower than those of most peers that it hears.
//
// Only a pending write begins a hang. After a common outage, the disk that returns last has the highest latency for a
// moment, although it works.
func (c *Core) detectHungDisk(delays DiskDelays) bool {
	delay := delays.Pending
	if c.hasHungDisk(c.config.NodeID) {
		delay = delays.Latency
	}
	peerCount, fasterCount := 0, 0
	for id, report := range c.reports {
		if id == c.config.NodeID {
			continue
		}
		peerCount++
		if delay > hungDiskFactor*time.Duration(report.GetServer().GetDiskLatencyNanoseconds()) {
			fasterCount++
		}
	}
	return delay >= diskTimeout && 2*fasterCount > peerCount
}

func classifyDisk(isHung bool, delays DiskDelays) consensus.DiskState {
	switch {
	case !isHung:
		return consensus.DiskHealthy
	case delays.Pending >= diskTimeout:
		return consensus.DiskBlocked
	}
	return consensus.DiskRecovering
}

// IsDiskResponsive is false for a hung disk, and also for one that is as slow but no slower than the others.
func IsDiskResponsive(report *pb.ServerReport) bool {
	return time.Duration(report.GetDiskLatencyNanoseconds()) < diskTimeout
}

func (c *Core) hasHungDisk(id uint64) bool { return c.getServerReport(id).GetIsDiskHung() }
