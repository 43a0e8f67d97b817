package dispatch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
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

// measureDistantWorker returns the share of its time for which a slot has a call of about a second,
// and the mean time for which a task of the last run waits for a slot.
func measureDistantWorker(
	t *testing.T, roundTripTime time.Duration, agentCounts ...int32,
) (busyShare float64, lastRunWait time.Duration) {
	const slotCount, warmup, window = 64, 10 * time.Second, 20 * time.Second
	fixture, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	fixture.AddWorker(0,
		&pb.Announcement{WorkerId: 1, SlotCount: slotCount, RoundTripTime: durationpb.New(roundTripTime)})
	for _, agentCount := range agentCounts {
		fixture.addIsolatedAgents(agentCount, &pb.Model{CallsPerEndpoint: 1000})
	}
	var (
		events                         timerHeap
		waiting                        []Start
		runningCount, busyCount, ticks int
		// These cover the last run.
		waitTicks, startCount int
	)
	for startTime := fixture.now; fixture.now < startTime+warmup+window; events.fireExpired(fixture.now) {
		for _, start := range fixture.takeStarts(time.Millisecond) {
			events.schedule(fixture.now+roundTripTime/2, func() {
				index := len(waiting)
				for start.IsUrgent && index > 0 && !waiting[index-1].IsUrgent {
					index--
				}
				waiting = slices.Insert(waiting, index, start)
			})
		}
		for ; runningCount < slotCount && len(waiting) > 0; runningCount, waiting = runningCount+1, waiting[1:] {
			start, endTime := waiting[0], fixture.now+time.Duration(random.ExpFloat64()*float64(time.Second))
			if int(start.Run) == len(agentCounts) && fixture.now > startTime+warmup {
				startCount++
			}
			events.schedule(endTime, func() { runningCount-- })
			events.schedule(endTime+roundTripTime/2, func() { fixture.saveSteps(start) })
		}
		if fixture.now > startTime+warmup {
			busyCount, ticks = busyCount+runningCount, ticks+1
			for _, start := range waiting {
				if int(start.Run) == len(agentCounts) {
					waitTicks++
				}
			}
		}
	}
	return float64(busyCount) / float64(ticks*slotCount), time.Duration(waitTicks/startCount) * time.Millisecond
}

func TestDistantWorkerStaysBusyWithSeveralRunsAndDelaysNoSmallOne(t *testing.T) {
	const roundTripTime = 150 * time.Millisecond
	for _, agentCounts := range [][]int32{{1000}, {400, 400, 400}, {60, 60, 60}, {400, 400, 4}} {
		busyShare, wait := measureDistantWorker(t, roundTripTime, agentCounts...)
		require.Greater(t, busyShare, 0.97, agentCounts)
		if slices.Min(agentCounts) == 4 {
			require.Less(t, wait, 30*time.Millisecond)
		}
	}
}
