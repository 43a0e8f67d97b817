package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestAServiceThatWaitsForABatchGetsIt(t *testing.T) {
	for _, test := range []struct {
		batchSize, slotCount int
		latency              time.Duration
	}{{33, 33, time.Second}, {100, 256, 3 * time.Second}, {64, 64, 10 * time.Second}, {1000, 1000, 15 * time.Second}} {
		service := newService(t, nil, int32(test.slotCount))
		var batch []CallID
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			if batch = append(batch, start.Call); len(batch) == test.batchSize {
				for _, id := range batch {
					service.scheduleReport(id)(test.latency, &pb.CallReport{})
				}
				batch = nil
			}
			return timeOutCall(start)
		}
		minBatchCount := int(9 * time.Minute / test.latency)
		assert.GreaterOrEqual(t, service.serveCalls(10*time.Minute), minBatchCount*test.batchSize, "%+v", test)
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED], "%+v", test)
	}
}

func TestASilentEndpointGetsAllSlotsAtMostOnce(t *testing.T) {
	for kind, expectedCount := range map[pb.ModelKind]int{
		pb.ModelKind_MODEL_KIND_HTTP: 500, pb.ModelKind_MODEL_KIND_OPENAI: initialWindow,
	} {
		service := newService(t, &pb.Model{Kind: kind}, 500)
		service.respond = timeOutCall
		service.serveCalls(2 * defaultTimeout)
		require.Equal(t, expectedCount, service.maxOpenCount)
		service.serveCalls(5 * defaultTimeout)
		require.Equal(t, 2, service.maxOpenCount)
	}
}

func TestAServerThatStartsSlowlyIsNotHeldAtABatchSize(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Second} {
		service := newService(t, nil, 500)
		freeTime := service.now + 40*time.Second
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			if freeTime+interval >= service.now+defaultTimeout {
				return timeOutCall(start)
			}
			freeTime = max(freeTime, service.now) + interval
			return freeTime - service.now, &pb.CallReport{}
		}
		service.serveCalls(10 * time.Minute)
		assert.InEpsilon(t, int(5*time.Minute/interval), service.serveCalls(5*time.Minute), 0.05)
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED])
		assert.Zero(t, service.runs[0].routes[0].window.batch.size)
	}
}

func TestAServiceThatWasDownIsNotTakenForASilentOne(t *testing.T) {
	for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_UNREACHABLE, pb.Outcome_OUTCOME_REJECTED} {
		for _, downtime := range []time.Duration{25 * time.Second, 45 * time.Second} {
			service := newService(t, nil, 500)
			service.respond = func(Start) (time.Duration, *pb.CallReport) {
				return time.Millisecond, &pb.CallReport{Outcome: outcome}
			}
			service.serveCalls(downtime)
			service.respond = timeOutCall
			service.serveCalls(defaultTimeout / 3)
			assert.LessOrEqual(t, service.maxOpenCount, initialWindow, "%v for %v", outcome, downtime)
		}
	}
}

func TestAFailoverStartsNoBatchSearchOnAKnownEndpoint(t *testing.T) {
	service := newService(t, nil, 500)
	service.respond = timeOutCall
	service.serveCalls(10 * defaultTimeout)
	service.saveLedger(service.runs[0])
	setWindows(service.failOver(), initialWindow)
	service.addWorker(1, 500)
	service.serveCalls(defaultTimeout)
	require.Less(t, service.maxOpenCount, initialWindow)
}
