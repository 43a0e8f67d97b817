package budget

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

func TestAnEstimatedBudgetChargesPaidCallsOf40MillisecondsThatReportNoUsage(t *testing.T) {
	const affordableCount = 90
	spender, callCount := newSpender(1, &pb.Model{Budget: usageMap{"tokens": 10_000}}), 0
	spender.saveSteps(10, usageMap{"tokens": 100})
	for ; callCount < 10*affordableCount && spender.startCalls() > 0; callCount++ {
		spender.endCall(&pb.CallReport{HasContent: true, LatencyMicroseconds: 40_000})
	}
	require.LessOrEqual(knownbug.ExpectFailure(t), callCount, affordableCount)
}
