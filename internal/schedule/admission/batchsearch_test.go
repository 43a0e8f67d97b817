package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"outstep/internal/pb"
)

func TestAServiceThatWaitsForABatchKeepsGettingIt(t *testing.T) {
	for _, test := range []struct {
		batchSize, slotCount int
		latency              time.Duration
	}{{33, 33, time.Second}, {100, 256, 3 * time.Second}, {64, 64, 10 * time.Second}, {1000, 1000, 15 * time.Second}} {
		service := newService(test.slotCount)
		var waiting []*call
		service.respond = func(started *call) (time.Duration, *pb.CallReport) {
			waiting = append(slices.DeleteFunc(waiting, func(other *call) bool { return !other.isOpen }), started)
			if len(waiting) == test.batchSize {
				for _, member := range waiting {
					service.scheduleReport(member, test.latency, &pb.CallReport{})
				}
				waiting = nil
			}
			return timeOutCall(started)
		}
		service.serveCalls((firstSearchTimeouts + 2) * defaultTimeout)
		minBatchCount := int(9 * time.Minute / test.latency)
		assert.GreaterOrEqual(t, service.serveCalls(10*time.Minute), minBatchCount*test.batchSize, "%+v", test)
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_FAILED], "%+v", test)
	}
}

func TestAnEndpointThatHangsGetsFewSearchesForABatch(t *testing.T) {
	service := newService(4 * maxBatchSize)
	service.respond = timeOutCall
	service.serveCalls(100 * defaultTimeout)
	assert.LessOrEqual(t, service.counts[pb.Outcome_OUTCOME_FAILED], InitialWindow+100*minWindow+2*maxBatchSize)
}
