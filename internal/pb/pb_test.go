package pb

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRewoundStepsOfEveryShardCountAsMeasuredCalls(t *testing.T) {
	progress := SumProgress([]*Progress{{SavedSteps: 4, RewoundSteps: 1}, {SavedSteps: 4, RewoundSteps: 2}})
	require.EqualValues(t, 11, new(Run).CountCalls(progress))
	require.Zero(t, (&Run{Ledger: &Ledger{Calls: 11}}).CountUnmeasuredCalls(progress))
}
