package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/go-json-experiment/json"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/stub"
)

// Report holds the results of a run whose every record equals the reference.
type Report struct {
	AgentCount int `json:"agents"`
	// These two are set only for a run with births.
	IDCount        int   `json:"ids,omitzero"`
	SavedStepCount int64 `json:"saved_steps,omitzero"`
	StepCount      int   `json:"steps"`
	SlotCount      int   `json:"slots"`
	MaxSkew        int   `json:"max_skew"`
	stub.Options
	// Notice is backend.GPUNotice on a GPU backend.
	Notice           string  `json:"notice,omitzero"`
	HedgeBudget      float64 `json:"hedging_budget"`
	PredictionBudget float64 `json:"prediction_budget"`
	ServerCount      int     `json:"servers"`
	ShardCount       int     `json:"shards"`
	ReplicaCount     int     `json:"replicas"`
	WorkerCount      int     `json:"workers"`

	SubmitSeconds float64 `json:"submit_seconds"`
	// WallSeconds runs from the return of the submission to the first status that shows completion.
	WallSeconds    float64 `json:"wall_seconds"`
	StepsPerSecond float64 `json:"steps_per_second"`
	// TenthRates holds the steps per second within each tenth of the saved steps.
	TenthRates []float64 `json:"steps_per_second_by_tenth"`

	LowerBoundSeconds     float64 `json:"computed_lower_bound_seconds"`
	CriticalPathSeconds   float64 `json:"computed_critical_path_seconds"`
	PinnedLockstepSeconds float64 `json:"computed_pinned_lockstep_seconds"`
	SharedLockstepSeconds float64 `json:"computed_shared_lockstep_seconds"`
	Efficiency            float64 `json:"efficiency"`
	PinnedSpeedup         float64 `json:"speedup_over_pinned_lockstep"`
	SharedSpeedup         float64 `json:"speedup_over_shared_lockstep"`

	ReversingLockstepSeconds float64 `json:"computed_reversing_lockstep_seconds"`
	ReversingSpeedup         float64 `json:"speedup_over_reversing_lockstep"`

	// A GPU backend has no other lockstep than the best, which GPULockstep describes.
	BestLockstepSeconds float64              `json:"computed_best_lockstep_seconds"`
	BestSpeedup         float64              `json:"speedup_over_best_lockstep"`
	GPULockstep         baseline.GPULockstep `json:"best_lockstep,omitzero"`

	// NoOverheadSeconds is the wall time of the same scoreboard and dispatcher in virtual time, where only calls
	// take time, or 0 if that was not simulated. OverheadShare is WallSeconds / NoOverheadSeconds - 1.
	NoOverheadSeconds float64 `json:"computed_without_overhead_seconds"`
	OverheadShare     float64 `json:"overhead_share"`

	baseline.Progress
	progressTracker *baseline.ProgressTracker

	SlotTime SlotTime `json:"slot_time"`
	slots    slotTracker

	IdleStepCount int64 `json:"idle_steps"`
	// CallCount excludes the rejected calls.
	CallCount int64 `json:"calls"`
	// DuplicateCallCount counts the calls beyond the required ones, hedges and discarded predictions included.
	DuplicateCallCount int64 `json:"duplicate_calls"`
	CanceledCallCount  int64 `json:"canceled_calls"`
	backend.Counters

	Resources       []ResourceUsage `json:"resources"`
	CallLatency     Distribution    `json:"call_latency,omitzero"`
	DispatchLatency Distribution    `json:"dispatch_latency,omitzero"`
	ReadLatency     Distribution    `json:"point_read_latency,omitzero"`
	SnapshotLatency Distribution    `json:"snapshot_latency,omitzero"`

	// RecordBytes is the mean size of an exported record.
	RecordBytes            float64 `json:"record_bytes"`
	ExportRecordsPerSecond float64 `json:"export_records_per_second"`
	VerifyRecordsPerSecond float64 `json:"verify_records_per_second"`
	CheckedRecordCount     int64   `json:"records_equal_to_reference"`
	CheckSeconds           float64 `json:"reference_check_seconds"`
}

// countRequiredCalls returns the number of agent steps that are not idle.
func (report *Report) countRequiredCalls() int64 {
	return report.countAgentSteps() - report.IdleStepCount
}

// countAgentSteps returns the calls and the idle steps. With births, it is an estimate until the run is complete.
func (report *Report) countAgentSteps() int64 {
	return cmp.Or(report.SavedStepCount, int64(report.AgentCount*report.StepCount))
}

// hasBaselines is false if nothing but outstep takes time, or if the baselines need a trace that is too large.
func (report *Report) hasBaselines() bool {
	if report.Backend.HasGPU() {
		return report.canHoldTrace()
	}
	return report.TimeScale > 0 || !report.Backend.IsZero()
}

// Distribution summarizes latency samples by nearest-rank percentiles.
type Distribution struct {
	SampleCount int `json:"samples"`
	// FailureCount counts failed requests, which are not among the samples.
	FailureCount int     `json:"failures"`
	P50          float64 `json:"p50_ms"`
	P99          float64 `json:"p99_ms"`
	Max          float64 `json:"max_ms"`
}

func summarizeSamples(samples []time.Duration) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	slices.Sort(samples)
	getMilliseconds := func(quantile float64) float64 {
		return float64(samples[int(math.Ceil(quantile*float64(len(samples))))-1]) / float64(time.Millisecond)
	}
	return Distribution{
		SampleCount: len(samples), P50: getMilliseconds(0.5), P99: getMilliseconds(0.99), Max: getMilliseconds(1),
	}
}

// WriteText writes the report as a table.
func (report *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(table, "%s\t%s\n", label, fmt.Sprintf(format, arguments...))
	}
	writeDistribution := func(label string, distribution Distribution) {
		if distribution != (Distribution{}) {
			writeRow(label, "p50 %.2f ms, p99 %.2f ms, max %.2f ms (%d samples, %d failures)",
				distribution.P50, distribution.P99, distribution.Max, distribution.SampleCount,
				distribution.FailureCount)
		}
	}
	writeRow("workload", "%d agents, %d steps, %.0f B records, time scale %g, max skew %d",
		report.AgentCount, report.StepCount, report.RecordBytes, report.TimeScale, report.MaxSkew)
	if report.HedgeBudget > 0 || report.PredictionBudget > 0 {
		writeRow("extra call budgets", "hedging %g, prediction %g, at redraw share %g; computed times assume neither",
			report.HedgeBudget, report.PredictionBudget, report.RedrawShare)
	}
	if !report.Backend.IsZero() {
		encoded, err := json.Marshal(report.Backend)
		if err != nil {
			return err
		}
		writeRow("backend", "%s", encoded)
	}
	if report.Backend.HasGPU() {
		writeRow("notice", "%s", report.Notice)
		writeRow("cached prompt tokens", "%.1f%%", 100*report.GetCachedShare())
	}
	writeRow("cluster", "servers %d, shards %d, replicas %d, workers %d, slots %d",
		report.ServerCount, report.ShardCount, report.ReplicaCount, report.WorkerCount, report.SlotCount)
	writeRow("wall time", "%.2f s, after %.2f s to submit", report.WallSeconds, report.SubmitSeconds)
	writeRow("saved steps/s", "%.0f; by tenth %.0f", report.StepsPerSecond, report.TenthRates)
	slots := &report.SlotTime
	writeRow("slot time", "%.1f%% in calls; waiting: %.1f%% for dependencies, %.1f%% for limits; %.1f%% other",
		100*slots.CallShare, 100*slots.DependencyShare, 100*slots.LimitShare, 100*slots.OtherShare)
	writeRow("slots finished", "half at %.2f s, 90%% at %.2f s", slots.HalfFinishedSeconds, slots.NinetyFinishedSeconds)
	if report.hasBaselines() {
		writeRow("lower bound (computed)", "%.2f s; critical path %.2f s",
			report.LowerBoundSeconds, report.CriticalPathSeconds)
		writeRow("efficiency", "%.3f", report.Efficiency)
		if report.NoOverheadSeconds > 0 {
			writeRow("without overhead (computed)", "%.2f s; measured %+.1f%%",
				report.NoOverheadSeconds, 100*report.OverheadShare)
		}
		writeRow("best lockstep (computed)", "%.2f s; speedup %.2fx", report.BestLockstepSeconds, report.BestSpeedup)
		if report.Backend.HasGPU() {
			writeRow("settings of that lockstep", "%s", report.GPULockstep)
		} else {
			writeRow("pinned lockstep (computed)", "%.2f s; speedup %.2fx",
				report.PinnedLockstepSeconds, report.PinnedSpeedup)
			writeRow("shared lockstep (computed)", "%.2f s; speedup %.2fx",
				report.SharedLockstepSeconds, report.SharedSpeedup)
		}
		if report.Backend.Cache.AgentCount > 0 {
			writeRow("reversing lockstep (computed)", "%.2f s; speedup %.2fx",
				report.ReversingLockstepSeconds, report.ReversingSpeedup)
			writeRow("cache hits", "%.1f%%", 100*report.GetHitShare())
		}
		writeRow("share of attainable rate", "%.1f%%; %s", 100*report.AttainedShare, report.FormatWindowShares())
		if report.IDCount == 0 {
			writeRow("snapshot lag", "mean %.1f steps, max %.1f; at most %.1f s between snapshots",
				report.MeanSnapshotLag, report.MaxSnapshotLag, report.MaxSnapshotInterval)
		}
	}
	if report.IDCount > 0 {
		writeRow("population", "%d ids, %d agent steps", report.IDCount, report.SavedStepCount)
	}
	if report.IdleStepCount > 0 {
		writeRow("idle steps", "%d (%.1f%%)",
			report.IdleStepCount, 100*float64(report.IdleStepCount)/float64(report.countAgentSteps()))
	}
	writeRow("model calls", "%d; %d duplicates (%.2f%%), %d canceled", report.CallCount, report.DuplicateCallCount,
		100*float64(report.DuplicateCallCount)/float64(report.countRequiredCalls()), report.CanceledCallCount)
	if report.Backend.Limits != (backend.Limits{}) {
		writeRow("rejections", "%d; %.3f for each accepted call",
			report.RejectionCount, float64(report.RejectionCount)/float64(report.CallCount))
	}
	for _, usage := range report.Resources {
		writeRow(usage.Role+" processes", "%d; CPU %.1f µs/step, %.2f cores, busiest %.2f; largest peak memory %s",
			usage.ProcessCount, 1e6*usage.CPUSeconds/float64(report.countAgentSteps()),
			usage.CPUSeconds/report.WallSeconds, usage.MaxCPUSeconds/report.WallSeconds,
			humanize.IBytes(usage.MaxResidentBytes))
	}
	writeDistribution("call", report.CallLatency)
	writeDistribution("unblocked to call started", report.DispatchLatency)
	writeDistribution("point read", report.ReadLatency)
	writeDistribution("snapshot", report.SnapshotLatency)
	writeRow("export", "%.0f records/s", report.ExportRecordsPerSecond)
	if report.IDCount == 0 {
		writeRow("verify", "%.0f records/s", report.VerifyRecordsPerSecond)
	}
	writeRow("reference check", "all %d records equal lockstep (%.1f s)",
		report.CheckedRecordCount, report.CheckSeconds)
	return table.Flush()
}
