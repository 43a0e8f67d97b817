package placement

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

// A server whose disk hangs keeps answering on the network, so no timeout of a peer detects it. Instead it times its
// own file operations, and reports the hang. From then on it counts as failed: its replicas are suspended (see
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
	// A slow operation is reported until recentProbeCount further probes have ended. So a disk that stays slow does
	// not alternate between hung and healthy, and does not look fast to its peers between two operations.
	recentProbeCount = 4
)

// DiskDelays is a measurement of one disk, in multiples of diskLatencyResolution.
type DiskDelays struct {
	// Pending is the age of the oldest unfinished operation.
	Pending time.Duration
	// Latency is the maximum of Pending and the durations of the recent operations.
	Latency time.Duration
}

// DiskTimer measures DiskDelays on a clock that its caller advances. It is not safe for concurrent use.
type DiskTimer struct {
	now time.Duration
	// startTimes has an element for each unfinished operation.
	startTimes []time.Duration
	// longestDurations has the longest operation of each recent period. A period ends with each probe.
	longestDurations [recentProbeCount + 1]time.Duration
	periodIndex      int
}

// AdvanceClock must omit the time in which the process could not run.
func (t *DiskTimer) AdvanceClock(elapsed time.Duration) { t.now += elapsed }

// StartOperation returns the argument for FinishOperation or FinishProbe. Timing starts only after allowance, which a
// healthy disk may need for a large operation.
func (t *DiskTimer) StartOperation(allowance time.Duration) (startTime time.Duration) {
	startTime = t.now + allowance
	t.startTimes = append(t.startTimes, startTime)
	return startTime
}

// FinishOperation ends an operation that has succeeded or failed.
func (t *DiskTimer) FinishOperation(startTime time.Duration) {
	index := slices.Index(t.startTimes, startTime)
	t.startTimes = slices.Delete(t.startTimes, index, index+1)
	t.longestDurations[t.periodIndex] = max(t.longestDurations[t.periodIndex], t.now-startTime)
}

// FinishProbe is FinishOperation for a probe.
func (t *DiskTimer) FinishProbe(startTime time.Duration) {
	t.FinishOperation(startTime)
	t.periodIndex = (t.periodIndex + 1) % len(t.longestDurations)
	t.longestDurations[t.periodIndex] = 0
}

// GetDelays returns the current measurement.
func (t *DiskTimer) GetDelays() (delays DiskDelays) {
	for _, startTime := range t.startTimes {
		delays.Pending = max(delays.Pending, (t.now - startTime).Truncate(diskLatencyResolution))
	}
	delays.Latency = max(delays.Pending, slices.Max(t.longestDurations[:]).Truncate(diskLatencyResolution))
	return delays
}

// detectHungDisk reports whether this server's disk is much slower than those of most peers that it hears.
//
// Only a pending operation begins a hang. After a common outage, the disk that returns last has the highest latency
// for a moment, although it works.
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
