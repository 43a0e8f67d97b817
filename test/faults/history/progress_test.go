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

func TestCheckFindsAPauseOfOneShardWhileAnotherSaves(t *testing.T) {
	history := &History{Initial: []State{{ID: "a"}, {ID: "b"}}, Observed: Interval{End: 100}}
	addCalls := func(agent string, startTimes ...Time) {
		for index, start := range startTimes {
			call := Call{AgentStep: AgentStep{agent, index + 1}, Start: start, End: start + 1, Outcome: Answered}
			history.Calls = append(history.Calls, call)
		}
	}
	addCalls("a", 0, 20, 40, 60, 80, 100)
	addCalls("b", 0, 10, 20, 90, 100) // Step 2 may have been saved at 11, and step 3 at 90.
	report := &Report{ViolationCounts: map[Property]int{}, examples: map[Property][]string{}}
	checker := &checker{History: history, Report: report}
	checker.checkProgress(Limits{MaxStall: never, MaxSavingPause: 40, ShardCount: 2})
	require.EqualValues(t, 79, report.LongestShardPause)
	require.Contains(t, report.String(), "shard 1 stayed at 2 from 11ns to 90ns")
	require.NotContains(t, report.String(), "shard 0")
}

func TestComputeRatesIgnoresStaleStatusesAndAnIncompleteWindow(t *testing.T) {
	var history History
	require.Empty(t, history.ComputeRates(time.Second))
	for second, savedSteps := range []int{0, 10, 30, 20, 30, 30, 90} {
		history.Statuses = append(history.Statuses, Status{End: Time(second) * time.Second, SavedSteps: savedSteps})
	}
	require.Equal(t, []float64{5, 10, 0}, history.ComputeRates(2*time.Second))
}
