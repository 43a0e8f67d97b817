package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestCallIsReusedOnlyOnceItIsReportedAndSaved(t *testing.T) {
	fixture := newFixture(t, 2)
	run := fixture.addIsolatedAgents(2, nil)
	starts := fixture.takeStarts(0)
	fixture.reportOutcome(starts[0], pb.Outcome_OUTCOME_SUCCEEDED)
	run.Advance(starts[1].Agent, run.GetState(starts[1].Agent))
	require.Empty(t, fixture.freeCalls)

	run.Advance(starts[0].Agent, run.GetState(starts[0].Agent))
	fixture.reportOutcome(starts[1], pb.Outcome_OUTCOME_SUCCEEDED)
	require.Len(t, fixture.freeCalls, 2)
	require.Len(t, fixture.takeStarts(0), 2)
	require.Empty(t, fixture.freeCalls)
}

func TestQueuedRecheckOfASavedCallReachesNoLaterCall(t *testing.T) {
	const agentCount = 4 * maxStartsPerDecision
	queueRechecks := map[string]func(*fixture, []Start){
		"announced": func(fixture *fixture, starts []Start) { fixture.announceResults(1, starts...) },
		"overdue": func(fixture *fixture, _ []Start) {
			for range 2 {
				fixture.now += unsavedResultInterval
				fixture.Decide(fixture.now)
			}
		},
	}
	for name, queueRecheck := range queueRechecks {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(t, agentCount)
			run := fixture.addIsolatedAgents(agentCount, nil)
			starts := fixture.takeStarts(0)
			for _, start := range starts {
				fixture.reportOutcome(start, pb.Outcome_OUTCOME_SUCCEEDED)
			}
			queueRecheck(fixture, starts)
			fixture.saveLedger(run)
			require.Greater(t, len(fixture.recheckQueue), maxStartsPerDecision)
			saved := starts[agentCount-1]
			run.Advance(saved.Agent, run.GetState(saved.Agent))
			next := fixture.takeOneStart(0)
			require.NotEmpty(t, fixture.rechecks)
			for _, recheck := range fixture.rechecks {
				require.NotEqual(t, next.Call, recheck.Call)
			}
		})
	}
}
