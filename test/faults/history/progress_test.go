package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckFindsPausesInSaving(t *testing.T) {
	limits := defaultLimits
	limits.MaxSavingPause = 10
	requireViolations(t, limits, mutations{
		"at the limit":  func(*History) {},
		"within outage": func(h *History) { h.Statuses[2].End, h.Outages = 39, []Interval{{30, 31}} },
	})
	requireViolations(t, limits, mutations{
		"in mid-run": func(h *History) { h.Statuses[2].End = 39 },
		"at the end": func(h *History) { h.Observed.End = 49 },
	}, Progress)
}

func TestComputeRatesIgnoresStaleStatusesAndAnIncompleteWindow(t *testing.T) {
	var history History
	require.Empty(t, history.ComputeRates(time.Second))
	for second, savedSteps := range []int{0, 10, 30, 20, 30, 30, 90} {
		history.Statuses = append(history.Statuses, Status{End: Time(second) * time.Second, SavedSteps: savedSteps})
	}
	require.Equal(t, []float64{5, 10, 0}, history.ComputeRates(2*time.Second))
}
