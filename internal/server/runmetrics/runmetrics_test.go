package runmetrics

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

func formatMetrics(t *testing.T, runs ...*Run) string {
	registry := prometheus.NewPedanticRegistry()
	require.NoError(t, registry.Register(NewCollector(runs, SelectRuns(runs))))
	families, err := registry.Gather()
	require.NoError(t, err)
	var text strings.Builder
	for _, family := range families {
		_, err := expfmt.MetricFamilyToText(&text, family)
		require.NoError(t, err)
	}
	return text.String()
}

func TestSeriesAreBoundedAndKeepActiveRunsAndBudgets(t *testing.T) {
	var runs []*Run
	usage := map[string]float64{"tokens": 7}
	for index := range 250 {
		name := fmt.Sprint("a", index)
		runs, usage[name] = append(runs, &Run{Entry: &pb.Run{Name: name}, State: api.StateCompleted}), 1
	}
	text := formatMetrics(t, append(runs, &Run{
		Entry: &pb.Run{Name: "z", Spec: &pb.RunSpec{Model: &pb.Model{Budget: map[string]float64{"tokens": 9}}}},
		State: api.StatePaused, Status: &api.RunStatus{Usage: usage, RerunUsage: map[string]float64{"tokens": 1}},
	})...)
	require.Equal(t, maxRunCount, strings.Count(text, "outstep_run_agents{"))
	require.Equal(t, maxUsageNameCount, strings.Count(text, "outstep_run_usage{"))
	for _, line := range []string{
		`outstep_runs{state="completed"} 250`, `outstep_run_state{run="z",state="paused"} 1`,
		`outstep_run_usage{name="tokens",run="z"} 8`, `outstep_run_budget{name="tokens",run="z"} 9`,
	} {
		require.Contains(t, text, line+"\n")
	}
}

func TestLatencyBucketsAreCumulative(t *testing.T) {
	calls := &pb.CallMetrics{LatencyCounts: []int64{1, 2, 4}, LatencyMicroseconds: 1_500_000}
	require.Contains(t, formatMetrics(t, &Run{Entry: &pb.Run{Name: "a"}, Activity: &pb.Activity{CallMetrics: calls}}), `
outstep_run_call_seconds_bucket{run="a",le="0.001"} 1
outstep_run_call_seconds_bucket{run="a",le="0.002"} 3
outstep_run_call_seconds_bucket{run="a",le="+Inf"} 7
outstep_run_call_seconds_sum{run="a"} 1.5
`)
}

func TestStepsWithoutACallHaveTheirOwnGauges(t *testing.T) {
	status := &api.RunStatus{SavedSteps: 9, IdleSteps: 2, ReusedSteps: 4}
	text := formatMetrics(t, &Run{Entry: &pb.Run{Name: "a"}, Status: status})
	for name, expected := range map[string]int{"saved": 9, "idle": 2, "reused": 4} {
		require.Contains(t, text, fmt.Sprintf("outstep_run_%s_steps{run=\"a\"} %d\n", name, expected))
	}
}
