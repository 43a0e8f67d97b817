package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestStatusCountsTheReservationUnlessTheCurrentCoordinatorAnswers(t *testing.T) {
	run := &pb.Run{Ledger: &pb.Ledger{Version: 5, Calls: 100, ReservedCalls: 20}}
	for activity, expectedCount := range map[*pb.Activity]float64{
		nil:                                120,
		{LedgerVersion: 4, CallCount: 95}:  120,
		{LedgerVersion: 5, CallCount: 107}: 107,
		{LedgerVersion: 6, CallCount: 130}: 130,
	} {
		status := buildStatus(run, &pb.Progress{SavedSteps: 90}, nil, activity)
		require.Equal(t, expectedCount, status.Usage[pb.CallsUsage])
	}
}
