package dispatch

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestLatencyBucketsIncludeTheirUpperBound(t *testing.T) {
	for microseconds, expectedIndex := range map[int64]int{
		0: -1, 1: 0, 1000: 0, 1001: 1, 1_024_000: 10, 1_024_001: 11, math.MaxInt64: latencyBucketCount - 1,
	} {
		var counters callCounters
		counters.observeReport(&pb.CallReport{LatencyMicroseconds: microseconds})
		require.Equal(t, expectedIndex, slices.Index(counters.latencyCounts[:], 1), microseconds)
	}
	require.Len(t, callCounters{}.outcomeCounts, len(pb.Outcome_name))
}

func BenchmarkCountReport(b *testing.B) {
	counters, report := new(callCounters), new(pb.CallReport)
	for b.Loop() {
		report.LatencyMicroseconds = (report.LatencyMicroseconds + 777_777) % (1 << 23)
		counters.observeReport(report)
	}
}
