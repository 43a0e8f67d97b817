package admission

import (
	"testing"
	"time"

	"outstep/internal/pb"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCacheMissesAmongFewCallsAreNotMistakenForAQueue(t *testing.T) {
	const slotCount = 6
	service, respondToMiss := newService(slotCount), respondAfter(time.Second)
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		if started.agent == 0 && started.step%20 == 1 {
			return 40 * time.Millisecond, &pb.CallReport{}
		}
		return respondToMiss(started)
	}
	minWindow := float64(slotCount)
	for range 60 {
		service.serveCalls(time.Second)
		minWindow = min(minWindow, service.controller.getWindow())
	}
	assert.Equal(t, float64(slotCount), minWindow)
}

func TestAFailureOfACallThatRanAloneDoesNotDelayTheNextProbe(t *testing.T) {
	service, remainingFailureCount := newService(9), 0
	service.respond = func(started *call) (time.Duration, *pb.CallReport) {
		if service.openCount == 1 && remainingFailureCount == 0 {
			return respondInASecond(started)
		}
		remainingFailureCount = max(0, remainingFailureCount-1)
		return 2 * time.Millisecond, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED}
	}
	throttle := &service.controller.throttle
	serveUntilCut := func() (successCount int) {
		for cutIndex := throttle.cutIndex; cutIndex == throttle.cutIndex && successCount < 512; {
			successCount += service.serveCalls(100 * time.Millisecond)
		}
		return successCount
	}
	service.serveCalls(5 * time.Minute)
	serveUntilCut()
	cycleLength := serveUntilCut()
	service.serveCalls(30 * time.Second)
	require.Equal(t, 1, service.maxOpenCount)

	remainingFailureCount = 1
	require.LessOrEqual(t, serveUntilCut(), 1)
	assert.Less(t, serveUntilCut(), cycleLength/2)
}
