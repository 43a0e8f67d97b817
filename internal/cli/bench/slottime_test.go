package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
)

func TestSlotTimeSeparatesCallsDependenciesAndLimits(t *testing.T) {
	tracker := newSlotTracker(20, 100)
	tracker.addStatus(4, &api.Activity{RunningCallCount: 20, ReadyStepCount: 50})
	tracker.addStatus(6, &api.Activity{RunningCallCount: 11, ReadyStepCount: 4})
	tracker.addStatus(7, nil)
	tracker.addStatus(9, &api.Activity{RunningCallCount: 3})
	tracker.addStatus(10, &api.Activity{RunningCallCount: 2})
	for range 50 {
		tracker.addLatency(2 * time.Second)
		tracker.addLatency(0)
	}

	actual := tracker.computeSlotTime()
	require.InDelta(t, 0.15, actual.OtherShare, 1e-9)
	require.Equal(t, SlotTime{
		CallShare: 0.5, DependencyShare: 0.31, LimitShare: 0.04, OtherShare: actual.OtherShare,
		HalfFinishedSeconds: 6, NinetyFinishedSeconds: 9,
	}, actual)
	require.Len(t, tracker.latencies, 50)
}
