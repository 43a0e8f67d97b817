package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"outstep/internal/pb"
)

var respondWithTimeout = buildResponder(defaultTimeout, pb.Outcome_OUTCOME_FAILED)

// A new dispatcher also follows each failover.
func TestAWorkerThatHangsFromTheStartDelaysItsStepsOnlyBriefly(t *testing.T) {
	for _, workerCount := range []int{2, 4, 20} {
		service := newServiceWithoutRuns(t, workerCount, 8)
		run := service.addColdRun(int32(8*workerCount), 1, buildModelAt("a"))
		service.injectFault(respondWithTimeout, func(start Start) bool { return start.Worker == 1 })
		service.serveCalls(minStallDuration + 3*time.Second)
		assert.Positive(t, run.board.GetLowestClock(), "%d workers", workerCount)
	}
}

func TestSlowAgentsAtAFixedIntervalAreNotRepeated(t *testing.T) {
	respondSlowly := buildResponder(18*time.Second, pb.Outcome_OUTCOME_SUCCEEDED)
	for _, workerCount := range []int{2, 3, 4, 8, 20} {
		for offset := range workerCount {
			for _, firstSlowStep := range []int{1, 5} {
				service := newServiceWithoutRuns(t, workerCount, 8)
				service.addRun(int32(8*workerCount), 1, buildModelAt("a"))
				service.injectFault(respondSlowly, func(start Start) bool {
					return int(start.Agent)%workerCount == offset && int(start.Step) >= firstSlowStep
				})
				service.serveCalls(time.Minute)
				assert.Zero(t, service.counts[pb.Outcome_OUTCOME_CANCELED],
					"%d workers, offset %d, from step %d", workerCount, offset, firstSlowStep)
			}
		}
	}
}

func TestAnOutageThatBeginsWithTheLastCallsOfAStepCausesNoPause(t *testing.T) {
	for _, agentCount := range []int32{21, 22} {
		service, model := newServiceWithoutRuns(t, 4, 8), buildModelAt("a")
		model.MaxConcurrentCalls = 20
		service.addRun(agentCount, 0, model)
		callCount := 0
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			callCount++
			if callCount > 20 {
				return rejectCall(0)
			}
			return time.Second + time.Duration(start.Agent)*100*time.Millisecond, &pb.CallReport{}
		}
		service.serveCalls(12 * time.Minute)
		assert.Empty(t, service.Pauses, "%d agents", agentCount)
	}
}
