package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestDiskTimer_ReportsTheOldestWriteAndTheRecentProbes(t *testing.T) {
	var timer DiskTimer
	probe := timer.StartOperation(0)
	timer.AdvanceClock(time.Second)
	write := timer.StartOperation(0)
	timer.AdvanceClock(time.Second + time.Millisecond)
	require.Equal(t, DiskDelays{Pending: 2 * time.Second, Latency: 2 * time.Second}, timer.GetDelays())

	timer.FinishProbe(probe)
	require.Equal(t, DiskDelays{Pending: time.Second, Latency: 2 * time.Second}, timer.GetDelays())

	timer.FinishOperation(write)
	for range recentProbeCount {
		require.Equal(t, DiskDelays{Latency: 2 * time.Second}, timer.GetDelays())
		timer.FinishProbe(timer.StartOperation(0))
	}
	require.Equal(t, DiskDelays{Latency: time.Second}, timer.GetDelays(), "the write ended after the slow probe")
	timer.FinishProbe(timer.StartOperation(0))
	require.Zero(t, timer.GetDelays())
}

// Under load the large writes of all servers are slow, but do not end together. A peer that is between two of them
// must not look fast.
func TestDiskTimer_RemembersASlowWriteAlthoughProbesAreFast(t *testing.T) {
	var timer DiskTimer
	write := timer.StartOperation(0)
	timer.AdvanceClock(time.Second)
	timer.FinishOperation(write)
	timer.FinishProbe(timer.StartOperation(0))
	require.Equal(t, DiskDelays{Latency: time.Second}, timer.GetDelays())
}

func TestDetectHungDisk(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		delays          DiskDelays
		peerLatencies   []time.Duration
		wasHung, isHung bool
	}{
		"brief delay":                 {DiskDelays{second - 1, second - 1}, []time.Duration{0, 0}, false, false},
		"one of three":                {DiskDelays{second, second}, []time.Duration{0, 0}, false, true},
		"two of three":                {DiskDelays{second, second}, []time.Duration{second, 0}, false, false},
		"two of five":                 {DiskDelays{second, second}, []time.Duration{second, 0, 0, 0}, false, true},
		"beside a slow disk":          {DiskDelays{5 * second, 5 * second}, []time.Duration{second}, false, true},
		"end of a common outage":      {DiskDelays{0, 9 * second}, []time.Duration{0, 0}, false, false},
		"between two very slow syncs": {DiskDelays{0, 2 * second}, []time.Duration{0, 0}, true, true},
		"recovered":                   {DiskDelays{}, []time.Duration{0, 0}, true, false},
	} {
		core := &Core{config: Config{NodeID: 1}}
		core.reports = map[uint64]*pb.NodeReport{1: {Server: &pb.ServerReport{IsDiskHung: test.wasHung}}}
		for index, latency := range test.peerLatencies {
			report := &pb.ServerReport{DiskLatencyNanoseconds: int64(latency)}
			core.reports[uint64(index+2)] = &pb.NodeReport{Server: report}
		}
		require.Equal(t, test.isHung, core.detectHungDisk(test.delays), name)
	}
}
