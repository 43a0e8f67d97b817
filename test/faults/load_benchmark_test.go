//go:build linux

package faults

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/faultyfs"
	"outstep/test/faults/modelservice"
)

// sumMetric returns the total of a Prometheus metric over the labels and servers.
func (h *harness) sumMetric(name string, servers ...*cluster.Process) (total float64) {
	pattern := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (\S+)$`)
	for _, server := range servers {
		_, body := server.FetchPath("/metrics")
		matches := pattern.FindAllSubmatch(body, -1)
		require.NotEmpty(h.t, matches, "%s has no metric %s", server.Name, name)
		for _, match := range matches {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			require.NoError(h.t, err)
			total += value
		}
	}
	return total
}

func (h *harness) getMaxResidentMiB() (maximum float64) {
	for _, server := range h.Servers {
		maximum = max(maximum, server.GetResidentMiB())
	}
	return maximum
}

// getMaxHeapMiB returns the largest server's Go heap just after a forced collection.
func (h *harness) getMaxHeapMiB() (maximum float64) {
	for _, server := range h.Servers {
		server.FetchPath("/debug/pprof/heap?gc=1")
		maximum = max(maximum, h.sumMetric("go_memstats_heap_alloc_bytes", server)/(1<<20))
	}
	return maximum
}

// measureRate returns the saved steps per second during action.
func (h *harness) measureRate(action func()) float64 {
	start, savedSteps := time.Now(), h.getStatus().SavedSteps
	action()
	return float64(h.getStatus().SavedSteps-savedSteps) / time.Since(start).Seconds()
}

func sleepForMeasurement() { time.Sleep(10 * time.Second) }

func runTopologies(b *testing.B, overrides options, measure func(*testing.B, *harness)) {
	for _, layout := range topologies {
		b.Run(layout.String(), func(b *testing.B) {
			h := startHarness(b, setting{layout, modelservice.Plaza, varyingModel, false}, overrides)
			h.allowDuplicates()
			measure(b, h)
			b.ReportMetric(float64(h.requirePromises().DuplicateCount), "duplicates")
		})
	}
}

// BenchmarkFullLoad counts elections and duplicate calls in a minute without
// faults, with a zero-latency model and two busy processes for each core.
func BenchmarkFullLoad(b *testing.B) {
	overrides := getBenchmarkOptions()
	overrides.latency = time.Nanosecond
	runTopologies(b, overrides, func(b *testing.B, h *harness) {
		const electionMetric = "outstep_raft_elections_won_total"
		// Leaders move to their preferred servers after the first elections.
		sleepForMeasurement()
		electionCount := h.sumMetric(electionMetric, h.Servers...)
		ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
		defer cancel()
		for range 2 * runtime.NumCPU() {
			busyLoop := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
			busyLoop.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			require.NoError(b, busyLoop.Start())
			go func() { _ = busyLoop.Wait() }()
		}
		b.ReportMetric(h.measureRate(func() { <-ctx.Done() }), "steps/s")
		b.ReportMetric(h.sumMetric(electionMetric, h.Servers...)-electionCount, "elections")
	})
}

// BenchmarkSlowDisk compares the rate with healthy disks to the rate with one slow disk.
func BenchmarkSlowDisk(b *testing.B) {
	overrides := getBenchmarkOptions()
	overrides.serverBinary = faultyServerBinary
	runTopologies(b, overrides, func(b *testing.B, h *harness) {
		// The rate is higher until the agents outside the plaza have reached the skew limit.
		require.NoError(b, h.observer.WaitForStep(100))
		b.ReportMetric(h.measureRate(sleepForMeasurement), "healthy-steps/s")
		roles := map[string]func() *cluster.Process{"leader": h.findLeader, "follower": h.findFollower}
		for role, findServer := range roles {
			server := findServer()
			server.SetDiskFault(faultyfs.Slow)
			b.ReportMetric(h.measureRate(sleepForMeasurement), role+"-first-10s-steps/s")
			b.ReportMetric(h.measureRate(sleepForMeasurement), role+"-next-10s-steps/s")
			server.SetDiskFault(faultyfs.NoFault)
			b.ReportMetric(h.measureRate(sleepForMeasurement), role+"-healed-steps/s")
		}
	})
}

// BenchmarkRebuild times the recovery of a follower from an empty disk after 500,000 records of 2 KiB.
func BenchmarkRebuild(b *testing.B) {
	overrides := getBenchmarkOptions()
	overrides.outputBytes, overrides.latency = 2048, overrides.latency/4
	runTopologies(b, overrides, func(b *testing.B, h *harness) {
		require.NoError(b, h.observer.WaitForStep(500_000/h.agentCount))
		b.ReportMetric(h.measureRate(sleepForMeasurement), "healthy-steps/s")
		server := h.findFollower()
		cluster.Kill(server)
		server.EraseDisk()
		h.requireProgress()
		start := time.Now()
		server.Start()
		b.ReportMetric(h.measureRate(func() { h.WaitUntilReady() }), "rebuilding-steps/s")
		b.ReportMetric(time.Since(start).Seconds(), "rebuild-s")
	})
}

// BenchmarkStragglerMemory samples server memory every 500 steps of a run whose skew stays at 64.
func BenchmarkStragglerMemory(b *testing.B) {
	h := startHarness(b, setting{topologies[0], modelservice.Straggler, varyingModel, false},
		options{agentCount: *benchmarkAgentCount / 2, stepCount: 5000, slotCount: 100, latency: time.Millisecond,
			outputBytes: 256})
	var residentMiB, heapMiB []float64
	for step := 450; step < h.stepCount; step += 500 {
		require.NoError(b, h.observer.WaitForStep(step))
		residentMiB = append(residentMiB, h.getMaxResidentMiB())
		heapMiB = append(heapMiB, h.getMaxHeapMiB())
	}
	b.Logf("largest server's resident MiB: %.0f; live heap in MiB: %.0f", residentMiB, heapMiB)
	b.ReportMetric(residentMiB[len(residentMiB)/2], "middle-MiB")
	b.ReportMetric(residentMiB[len(residentMiB)-1], "final-MiB")
	h.requirePromises()
}

// BenchmarkBackpressure samples the largest server's memory before a condition and three times during it.
func BenchmarkBackpressure(b *testing.B) {
	manyWorkers := getBenchmarkOptions()
	manyWorkers.workerCount, manyWorkers.slotCount, manyWorkers.latency = 1000, 1, 5*manyWorkers.latency
	for _, condition := range []struct {
		name    string
		options options
		// impose calls sample while the condition holds.
		impose func(h *harness, sample func())
	}{
		{"none", getBenchmarkOptions(), func(_ *harness, sample func()) { repeatThrice(sample)() }},
		{"slow_readers", getBenchmarkOptions(),
			func(h *harness, sample func()) { stallReadersDuring(h, 600, repeatThrice(sample)) }},
		{"stuck_worker", getBenchmarkOptions(),
			func(h *harness, sample func()) { pauseDuring(repeatThrice(sample), h.Workers[0]) }},
		{"rate_limit", getBenchmarkOptions(),
			func(h *harness, sample func()) { limitRateDuring(h, repeatThrice(sample)) }},
		{"1000_workers_reconnect", manyWorkers, func(h *harness, sample func()) {
			repeatThrice(func() {
				killServer(h, h.findLeader())
				sample()
			})()
		}},
	} {
		b.Run(condition.name, func(b *testing.B) {
			h := startHarness(b, setting{topologies[0], modelservice.Plaza, varyingModel, false}, condition.options)
			h.allowDuplicates()
			sampleIndex := 0
			sample := func() {
				sleepForMeasurement()
				b.ReportMetric(h.getMaxResidentMiB(), fmt.Sprintf("resident%d-MiB", sampleIndex))
				b.ReportMetric(h.getMaxHeapMiB(), fmt.Sprintf("heap%d-MiB", sampleIndex))
				sampleIndex++
			}
			sample()
			condition.impose(h, sample)
			b.ReportMetric(float64(h.requirePromises().DuplicateCount), "duplicates")
		})
	}
}

func repeatThrice(action func()) func() {
	return func() {
		for range 3 {
			action()
		}
	}
}
