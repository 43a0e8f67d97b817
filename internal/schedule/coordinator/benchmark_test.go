package coordinator

import (
	"slices"
	"strings"
	"testing"

	"outstep/internal/analysis/workload"
	"outstep/internal/forkjoin"
	"outstep/internal/schedule/scoreboard"
)

// BenchmarkCore replays the example towns, and times only the Core and its Mirror. Use -benchtime 1x.
func BenchmarkCore(b *testing.B) {
	dailyOverrides := []string{"steps=16", "model.stub.gathering.first_step=0"}
	for _, town := range []struct {
		name, path string
		overrides  []string
	}{
		{"plaza", "plaza.yaml", []string{"steps=60"}},
		{"daily", "daily.yaml", []string{"steps=288"}},
		{"asleep_never", "scale/asleep.yaml", []string{"steps=640"}},
		{"asleep_change", "scale/asleep.yaml", []string{"steps=640", "model.stub.sleep.wake=change"}},
		{"million", "scale/million.yaml", []string{"steps=3"}},
		{"million_daily", "scale/million-daily.yaml", dailyOverrides},
		{"million_regions", "scale/million.yaml", []string{"steps=4"}},
		{"million_daily_regions", "scale/million-daily.yaml", dailyOverrides},
	} {
		b.Run(town.name, func(b *testing.B) {
			spec, trace := loadTrace(b, town.path, town.overrides...)
			for b.Loop() {
				replay := newReplay(b, spec, trace, scoreboard.Execution{
					Executor: forkjoin.Run, WorkLimit: scoreboard.DefaultWorkLimit,
				})
				if strings.HasSuffix(town.name, "_regions") {
					replay.allowRegions()
				}
				replay.runToCompletion()
				replay.reportMetrics(b)
			}
		})
	}
}

func (r *replay) reportMetrics(b *testing.B) {
	stepCount, total := float64(r.trace.AgentCount)*float64(r.trace.LastStep), r.handleDuration
	for _, duration := range r.decideDurations {
		total += duration
	}
	slices.Sort(r.decideDurations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(total)/stepCount, "ns/step")
	b.ReportMetric(float64(total-r.forkDuration)/stepCount, "serial-ns/step")
	b.ReportMetric(float64(r.handleDuration)/stepCount, "handle-ns/step")
	b.ReportMetric(100*float64(r.trace.CountSteps(workload.Call, workload.WakingCall))/stepCount, "calls-%")
	b.ReportMetric(r.decideDurations[len(r.decideDurations)*999/1000].Seconds()*1000, "p99.9-decide-ms")
	b.ReportMetric(slices.Max(r.decideDurations).Seconds()*1000, "max-decide-ms")
	b.ReportMetric(r.loadDuration.Seconds()*1000, "load-ms")
	b.ReportMetric(float64(r.heapBytes-r.initialHeapBytes)/(1<<20), "heap-MiB")
}
