package bench

import (
	"bytes"
	"context"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
)

// Probe returns a process's CPU time since it started, and its resident memory.
type Probe func(ctx context.Context) (cpuSeconds float64, residentBytes uint64, err error)

// NewLocalProbe reads a process on this machine from /proc, which holds its exact peak memory.
func NewLocalProbe(getPID func() int) Probe {
	return func(context.Context) (float64, uint64, error) {
		process, err := procfs.NewProc(getPID())
		if err != nil {
			return 0, 0, err
		}
		times, err := process.Stat()
		if err != nil {
			return 0, 0, err
		}
		status, err := process.NewStatus()
		return times.CPUTime(), status.VmHWM, err
	}
}

// NewMetricsProbe reads a process from its Prometheus metrics, which hold only its current memory.
func NewMetricsProbe(getBody func(ctx context.Context, path string) ([]byte, error)) Probe {
	return func(ctx context.Context) (cpuSeconds float64, residentBytes uint64, err error) {
		metrics, err := ReadMetrics(ctx, getBody)
		return metrics["process_cpu_seconds_total"], uint64(metrics["process_resident_memory_bytes"]), err
	}
}

// ReadMetrics returns a server's counters and gauges by name, each summed over its labels.
func ReadMetrics(
	ctx context.Context, getBody func(ctx context.Context, path string) ([]byte, error),
) (map[string]float64, error) {
	body, err := getBody(ctx, "/metrics?runs=false")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	sums := make(map[string]float64)
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			sums[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sums, nil
}

// ResourceUsage covers the processes of one role that answered a probe during the run.
type ResourceUsage struct {
	Role             string  `json:"role"`
	ProcessCount     int     `json:"processes"`
	CPUSeconds       float64 `json:"total_cpu_seconds"`
	MaxCPUSeconds    float64 `json:"max_cpu_seconds"`
	MaxResidentBytes uint64  `json:"max_resident_bytes"`
}

// resourceMeter accumulates the usage of processes from their first successful probe.
type resourceMeter struct {
	usage  ResourceUsage
	probes []Probe
	// processes[i] is nil until probes[i] succeeds.
	processes []*processTimes
}

type processTimes struct{ latestSeconds, totalSeconds float64 }

func newResourceMeter(role string, probes []Probe) *resourceMeter {
	return &resourceMeter{ResourceUsage{Role: role}, probes, make([]*processTimes, len(probes))}
}

// sampleProcesses skips a process that does not answer, since a benchmark may include faults.
func (meter *resourceMeter) sampleProcesses(ctx context.Context) {
	for index, probe := range meter.probes {
		probeContext, cancel := context.WithTimeout(ctx, resourceInterval)
		cpuSeconds, residentBytes, err := probe(probeContext)
		cancel()
		if err != nil {
			continue
		}
		if meter.processes[index] == nil {
			meter.processes[index] = &processTimes{latestSeconds: cpuSeconds}
			meter.usage.ProcessCount++
		}
		process := meter.processes[index]
		if hasRestarted := cpuSeconds < process.latestSeconds; hasRestarted {
			process.latestSeconds = 0
		}
		process.totalSeconds += cpuSeconds - process.latestSeconds
		meter.usage.CPUSeconds += cpuSeconds - process.latestSeconds
		process.latestSeconds = cpuSeconds
		meter.usage.MaxCPUSeconds = max(meter.usage.MaxCPUSeconds, process.totalSeconds)
		meter.usage.MaxResidentBytes = max(meter.usage.MaxResidentBytes, residentBytes)
	}
}
