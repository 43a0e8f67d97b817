package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

// The result has reported its cost, but until it is saved the budget charges it max_usage_per_call.
func TestUndecidedResultDoesNotPauseABudgetThatIsNotSpent(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.addIsolatedAgents(2, &pb.Model{Budget: usageMap{"tokens": 100}, MaxUsagePerCall: usageMap{"tokens": 60}})
	start := fixture.takeOneStart(time.Second)
	fixture.sendReport(start, &pb.CallReport{HasContent: true, Usage: usageMap{"tokens": 1}})
	require.Empty(t, fixture.takeStarts(time.Second))
	require.Empty(t, fixture.Pauses)
	fixture.MarkUndecided(start.Worker, start.Call)
	fixture.takeStarts(time.Second)
	require.Empty(knownbug.ExpectFailure(t), fixture.Pauses)
}
