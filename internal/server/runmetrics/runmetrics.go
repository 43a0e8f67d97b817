// Package runmetrics converts the state of runs to Prometheus metrics. It keeps nothing
// between scrapes, so the series of a deleted run end by themselves.
package runmetrics

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

// Run ids and usage names are the only label values that users choose, so these two bound the number of series.
const (
	maxRunCount       = 100
	maxUsageNameCount = 16
)

var (
	states      = []string{api.StateRunning, api.StatePaused, api.StateCompleted, api.StateCanceled}
	bottlenecks = []string{"slots", "backend", "limit", "dependencies", "outstep"}
)

// Run is what one scrape has read of a run.
type Run struct {
	Entry *pb.Run
	// State is one of the states of package api.
	State string
	// Status is nil if a shard did not answer, and Activity if the coordinator did not.
	Status   *api.RunStatus
	Activity *pb.Activity
}

// SelectRuns returns the runs that get series: running ones first, then paused, then ended, each in id order.
func SelectRuns(runs []*Run) []*Run {
	sorted := slices.SortedFunc(slices.Values(runs), func(a, b *Run) int {
		return cmp.Or(slices.Index(states, a.State)-slices.Index(states, b.State),
			strings.Compare(a.Entry.GetName(), b.Entry.GetName()))
	})
	return sorted[:min(len(sorted), maxRunCount)]
}

// NewCollector counts all runs by state, and describes the selected ones.
func NewCollector(runs, selected []*Run) prometheus.Collector {
	return prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		countsByState := map[string]float64{}
		for _, run := range runs {
			countsByState[run.State]++
		}
		description := prometheus.NewDesc("outstep_runs", "Runs in the state.", []string{"state"}, nil)
		for _, state := range states {
			output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, countsByState[state], state)
		}
		for _, run := range selected {
			seriesWriter{output, []string{"run"}, []string{run.Entry.GetName()}}.writeRun(run)
		}
	})
}

type seriesWriter struct {
	output                  chan<- prometheus.Metric
	labelNames, labelValues []string
}

func (writer seriesWriter) withLabel(name, value string) seriesWriter {
	return seriesWriter{
		writer.output, append(slices.Clip(writer.labelNames), name), append(slices.Clip(writer.labelValues), value),
	}
}

func (writer seriesWriter) describeMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("outstep_run_"+name, help, writer.labelNames, nil)
}

func (writer seriesWriter) writeGauge(name, help string, value float64) {
	writer.output <- prometheus.MustNewConstMetric(
		writer.describeMetric(name, help), prometheus.GaugeValue, value, writer.labelValues...)
}

func (writer seriesWriter) writeCounter(name, help string, count int64) {
	writer.output <- prometheus.MustNewConstMetric(
		writer.describeMetric(name, help), prometheus.CounterValue, float64(count), writer.labelValues...)
}

// writeEnumeration writes a gauge for each of values, which is 1 for current and otherwise 0.
func (writer seriesWriter) writeEnumeration(name, help string, values []string, current string) {
	for _, value := range values {
		gauge := 0.0
		if value == current {
			gauge = 1
		}
		writer.withLabel(name, value).writeGauge(name, help, gauge)
	}
}

func (writer seriesWriter) writeRun(run *Run) {
	spec := run.Entry.GetSpec()
	writer.writeEnumeration("state", "1 for the run's state.", states, run.State)
	writer.writeGauge("agents", "Agents of the run.", float64(spec.GetAgentCount()))
	writer.writeGauge("last_step", "The step at which the run is completed.", float64(spec.GetSteps()))
	if status := run.Status; status != nil {
		writer.writeGauge("min_step", "The lowest clock.", float64(status.MinStep))
		writer.writeGauge("max_step", "The highest clock.", float64(status.MaxStep))
		writer.writeGauge("saved_steps", "Saved agent steps.", float64(status.SavedSteps))
		writer.writeGauge("idle_steps", "Saved agent steps that are idle.", float64(status.IdleSteps))
		writer.writeGauge("reused_steps", "Saved agent steps that a fork reused.", float64(status.ReusedSteps))
		writer.writeGauge("skipped_steps", "Agent steps that were saved with an error.", float64(status.SkippedSteps))
		writer.writeUsage(status, spec.GetModel().GetBudget())
	}
	if calls := run.Activity.GetCallMetrics(); calls != nil {
		writer.writeActivity(run.Activity)
		writer.writeOutcomes(calls)
		writer.writeLatency(calls)
		writer.writeBackend(calls)
	}
}

func (writer seriesWriter) writeUsage(status *api.RunStatus, budget map[string]float64) {
	names := []string{pb.CallsUsage}
	for _, name := range append(slices.Sorted(maps.Keys(budget)), slices.Sorted(maps.Keys(status.Usage))...) {
		if len(names) < maxUsageNameCount && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for _, name := range names {
		named := writer.withLabel("name", name)
		named.writeGauge("usage", "The total of the usage name, with what reruns took from its budget.",
			status.Usage[name]+status.RerunUsage[name])
		if limit, ok := budget[name]; ok {
			named.writeGauge("budget", "The usage at which the run pauses.", limit)
		}
	}
}

func (writer seriesWriter) writeActivity(activity *pb.Activity) {
	writer.writeGauge("stalled_seconds", "Time since the last saved step or failover; 0 while paused.",
		activity.GetStalled().AsDuration().Seconds())
	writer.writeGauge("running_calls", "Model calls in flight.", float64(activity.GetRunningCallCount()))
	writer.writeGauge("ready_steps", "Steps that wait for no other agent.", float64(activity.GetReadyStepCount()))
	writer.writeEnumeration("bottleneck", "1 for what limited the run in the last seconds.", bottlenecks,
		activity.GetBottleneck())
	writer.writeCounter("predictions_total", "Calls on a predicted input.", activity.GetPredictionCount())
	writer.writeCounter("prediction_hits_total", "Predictions that proved true.", activity.GetPredictionHitCount())
	for cause, count := range map[string]int64{
		"failure": activity.GetCallMetrics().GetRetryCount(), "lost": activity.GetCallMetrics().GetLostCount(),
		"hedge": activity.GetHedgeCount(),
	} {
		writer.withLabel("cause", cause).writeCounter("repeated_calls_total", "Calls to be made again.", count)
	}
}

func (writer seriesWriter) writeOutcomes(calls *pb.CallMetrics) {
	for index, count := range calls.GetOutcomeCounts() {
		switch outcome := pb.Outcome(index); outcome {
		case pb.Outcome_OUTCOME_CANCELED:
		case pb.Outcome_OUTCOME_SUCCEEDED:
			writer.writeCounter("succeeded_calls_total", "Calls with a valid response.", count)
		default:
			cause := strings.ToLower(strings.TrimPrefix(outcome.String(), "OUTCOME_"))
			writer.withLabel("cause", cause).writeCounter("failed_calls_total", "Calls that failed.", count)
		}
	}
}

func (writer seriesWriter) writeLatency(calls *pb.CallMetrics) {
	countsByBound, totalCount := map[float64]uint64{}, uint64(0)
	for index, count := range calls.GetLatencyCounts() {
		totalCount += uint64(count)
		if index < len(calls.GetLatencyCounts())-1 {
			countsByBound[math.Ldexp(0.001, index)] = totalCount
		}
	}
	writer.output <- prometheus.MustNewConstHistogram(
		writer.describeMetric("call_seconds", "Time that the model service took for a successful call."),
		totalCount, float64(calls.GetLatencyMicroseconds())/1e6, countsByBound, writer.labelValues...)
}

func (writer seriesWriter) writeBackend(calls *pb.CallMetrics) {
	writer.writeGauge("backend_concurrency_limit", "Concurrent calls that admission control allows the endpoints.",
		calls.GetConcurrencyLimit())
	writer.writeGauge("backend_rate_limit", "Calls per second that admission control allows the endpoints, or +Inf.",
		calls.GetRateLimit())
	writer.writeGauge("endpoints", "Model servers of the run.", float64(calls.GetEndpointCount()))
	writer.writeGauge("failing_endpoints", "Model servers that fail or are silent.",
		float64(calls.GetFailingEndpointCount()))
}
