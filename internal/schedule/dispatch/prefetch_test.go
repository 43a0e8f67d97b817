package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrefetch_IsDeeperOnlyForShortCallsOnLargeWorkers(t *testing.T) {
	for _, test := range []struct {
		slotCount, expectedWaitingCount int
		latency                         time.Duration
	}{{64, 33, 10 * time.Millisecond}, {64, 5, 100 * time.Millisecond}, {32, 3, 10 * time.Millisecond}} {
		fixture := newFixture(t, int32(test.slotCount))
		fixture.addIsolatedAgents(1000, nil)
		starts := fixture.takeStarts(test.latency)
		fixture.saveSteps(starts[:test.slotCount]...)
		unreportedCount := len(starts) - test.slotCount + len(fixture.takeStarts(0))
		require.Equal(t, test.slotCount+test.expectedWaitingCount, unreportedCount, "%+v", test)
	}
}
