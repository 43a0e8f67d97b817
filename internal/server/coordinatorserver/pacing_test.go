package coordinatorserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/schedule/dispatch"
)

func TestMessagePacer_RequiresAHighRateABacklogAndManySlots(t *testing.T) {
	const saveDelay, highCallCount, lowCallCount = 10 * time.Millisecond, 10_000, 1440
	var pacer messagePacer
	pacer.countCalls(0, highCallCount)
	require.Zero(t, pacer.getInterval(dispatch.Statistics{SlotCount: 20_000}, saveDelay),
		"the first period has not ended")

	pacer.countCalls(ratePeriod, lowCallCount)
	require.Equal(t, 2*time.Millisecond, pacer.getInterval(dispatch.Statistics{SlotCount: 8000}, saveDelay))
	require.Equal(t, saveDelay/2, pacer.getInterval(dispatch.Statistics{SlotCount: 1_000_000}, saveDelay))
	require.Zero(t, pacer.getInterval(dispatch.Statistics{SlotCount: 20_000}, 0), "without a backlog")
	require.Zero(t, pacer.getInterval(dispatch.Statistics{SlotCount: 1000}, saveDelay), "with few slots")
	require.Zero(t, pacer.getInterval(dispatch.Statistics{SlotCount: 32_000, WorkerCount: 4000}, saveDelay),
		"with few calls in each session")

	pacer.countCalls(2*ratePeriod, highCallCount)
	require.Zero(t, pacer.getInterval(dispatch.Statistics{SlotCount: 20_000}, saveDelay), "at a low rate")
	pacer.countCalls(time.Minute, 1)
	require.Zero(t, pacer.getInterval(dispatch.Statistics{SlotCount: 20_000}, saveDelay), "long after a burst")
}
