package order

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestMovePacer_ExcludesTheRoundTripFromTheFetchTime(t *testing.T) {
	const latency, roundTripTime = 100 * time.Millisecond, 50 * time.Millisecond
	var pacer movePacer
	report := &pb.CallReport{LatencyMicroseconds: latency.Microseconds()}
	pacer.observeReport(report, latency+roundTripTime, true, false)
	pacer.observeReport(report, latency+roundTripTime+time.Millisecond, true, true)
	require.False(t, pacer.areCallsShort())
	pacer.observeReport(report, 2*latency+roundTripTime, true, true)
	require.True(t, pacer.areCallsShort())
}
