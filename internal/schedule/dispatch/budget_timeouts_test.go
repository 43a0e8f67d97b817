package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
)

func TestARunWhoseCallsAllTimeOutReachesItsBudgetPauseQuickly(t *testing.T) {
	const timeout, callCost, affordableCount = 2 * time.Second, 7, 400
	var hosts []string
	for index := range 40 {
		hosts = append(hosts, fmt.Sprint("host", index))
	}
	// The budget admits 8, 8, 16 and 32 calls in the first rounds. Later rounds use all agents or all 80 slots.
	for agentCount, roundCount := range map[int32]time.Duration{160: 9, 60: 10, 40: 13} {
		service, model := newServiceWithoutRuns(t, 4, 20), buildModelAt(hosts...)
		model.Timeout = durationpb.New(timeout)
		run, usage := service.addColdRun(agentCount, 1000, model), usageMap{"tokens": callCost}
		service.respond = func(Start) (time.Duration, *pb.CallReport) {
			return 30 * time.Millisecond, &pb.CallReport{Usage: usage}
		}
		service.observeReport = func(Start, *pb.CallReport) {
			run.SetProgress(addRecord(run.ledger.GetProgress(), usage))
		}
		service.serveCalls(time.Second / 2)
		run.Pause()
		service.serveCalls(time.Second)

		model.Budget = usageMap{"tokens": run.ledger.GetProgress().GetUsage()["tokens"] + affordableCount*callCost}
		run.SetModel(model)
		service.respond, service.observeReport = buildResponder(timeout, pb.Outcome_OUTCOME_FAILED), nil
		run.Resume()
		service.serveCalls(roundCount*timeout + timeout/2)
		require.Len(t, service.Pauses, 1, "%d agents", agentCount)
		require.Contains(t, service.Pauses[0].Cause, "budget")
		require.Equal(t, map[pb.Outcome]int{pb.Outcome_OUTCOME_FAILED: affordableCount}, service.counts)
	}
}
