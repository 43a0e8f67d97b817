package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"outstep/internal/pb"
)

func TestAServiceThatWaitsForABatchGetsIt(t *testing.T) {
	for _, test := range []struct {
		batchSize, slotCount int
		latency              time.Duration
	}{{33, 33, time.Second}, {100, 256, 3 * time.Second}, {64, 64, 10 * time.Second}, {1000, 1000, 15 * time.Second}} {
		service := newService(test.slotCount)
		var batch []*call
		service.respond = func(started *call) (time.Duration, *pb.CallReport) {
			batch = append(batch, started)
			if len(batch) == test.batchSize {
				for _, member := range batch {
					service.scheduleReport(member, test.latency, &pb.CallReport{})
				}
				batch = nil
			}
			return timeOutCall(started)
		}
		minBatchCount := int(9 * time.Minute / test.latency)
		assert.GreaterOrEqual(t, service.serveCalls(10*time.Minute), minBatchCount*test.batchSize, "%+v", test)
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED], "%+v", test)
	}
}

func TestAServerThatStartsSlowlyIsNotHeldAtABatchSize(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Second} {
		service := newService(500)
		freeTime := service.now + 40*time.Second
		service.respond = func(started *call) (time.Duration, *pb.CallReport) {
			if freeTime+interval >= service.now+defaultTimeout {
				return timeOutCall(started)
			}
			freeTime = max(freeTime, service.now) + interval
			return freeTime - service.now, &pb.CallReport{}
		}
		service.serveCalls(10 * time.Minute)
		assert.InEpsilon(t, int(5*time.Minute/interval), service.serveCalls(5*time.Minute), 0.05)
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED])
		assert.Zero(t, service.controller.window.batch.size)
	}
}

func TestAServiceThatWasDownIsNotTakenForAnUnresponsiveOne(t *testing.T) {
	for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_UNREACHABLE, pb.Outcome_OUTCOME_REJECTED} {
		for _, downtime := range []time.Duration{25 * time.Second, 45 * time.Second} {
			service := newService(500)
			service.respond = func(*call) (time.Duration, *pb.CallReport) {
				return time.Millisecond, &pb.CallReport{Outcome: outcome}
			}
			service.serveCalls(downtime)
			service.respond = timeOutCall
			service.serveCalls(defaultTimeout / 3)
			assert.LessOrEqual(t, service.maxOpenCount, InitialWindow, "%v for %v", outcome, downtime)
		}
	}
}
