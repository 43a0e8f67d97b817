package pb

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsageNamesAboveTheLimitShareOneTotal(t *testing.T) {
	totals := map[string]float64{}
	for _, name := range []string{"a", "b", "c", "a", "d", "c"} {
		AddUsage(totals, name, 1, 2)
	}
	require.Equal(t, map[string]float64{"a": 2, "b": 1, OtherUsage: 3}, totals)
}
