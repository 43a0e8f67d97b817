package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

func TestAFailoverKeepsTheUsageOfACallWithoutARecord(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, &pb.Model{
		Budget: usageMap{"tokens": 100_000}, MaxUsagePerCall: usageMap{"tokens": 2000},
	})
	fixture.sendReport(fixture.takeOneStart(0),
		&pb.CallReport{Outcome: pb.Outcome_OUTCOME_INVALID, Usage: usageMap{"tokens": 900}})
	progress := run.ledger.GetProgress()
	require.EqualValues(t, 900, (&pb.Run{Ledger: run.PrepareLedger()}).ComputeUsage(progress)["tokens"])
	usage := fixture.failOver().ledger.GetEntry().ComputeUsage(progress)
	require.EqualValues(knownbug.ExpectFailure(t), 900, usage["tokens"])
}
