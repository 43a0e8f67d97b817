package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestAFixedConcurrencyServesAServiceThatWaitsForABatch(t *testing.T) {
	for _, test := range []struct {
		batchSize, slotCount int
		latency              time.Duration
	}{{33, 33, time.Second}, {100, 256, 3 * time.Second}, {64, 64, 10 * time.Second}, {1000, 1000, 15 * time.Second}} {
		service := newService(test.slotCount)
		service.controller.FixConcurrency(test.batchSize)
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
		batchCount := int(10 * time.Minute / test.latency)
		assert.Equal(t, batchCount*test.batchSize, service.serveCalls(10*time.Minute), "%+v", test)
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED], "%+v", test)
	}
}

func TestARateLimitCausesFewRejectionsUnderAFixedConcurrency(t *testing.T) {
	const slotCount, interval = 200, 2 * time.Second
	service, respond, freeTime := newService(slotCount), respondAfter(20*time.Second), time.Duration(0)
	service.controller.FixConcurrency(slotCount)
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		if freeTime > service.now+5*interval {
			return rejectCall(0)
		}
		freeTime = max(freeTime, service.now) + interval
		return respond(started)
	}
	service.serveCalls(time.Hour)
	successCount := service.serveCalls(time.Hour)
	require.InEpsilon(t, int(time.Hour/interval), successCount, 0.05)
	require.Less(t, service.counts[pb.Outcome_OUTCOME_REJECTED], successCount/20)
}
