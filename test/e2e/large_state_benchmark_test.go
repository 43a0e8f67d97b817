//go:build linux

package e2e

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"outstep/test/fixtures/loopback"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func readProcessIO(b *testing.B, processID int) procfs.ProcIO {
	process, err := procfs.NewProc(processID)
	require.NoError(b, err)
	counters, err := process.IO()
	require.NoError(b, err)
	return counters
}

func (run *largeRun) readWorkerSeconds() (seconds float64) {
	for _, worker := range run.Workers {
		process, err := procfs.NewProc(worker.GetPID())
		require.NoError(run.t, err)
		status, err := process.Stat()
		require.NoError(run.t, err)
		seconds += status.CPUTime()
	}
	return seconds
}

// BenchmarkLargePrivate needs TMPDIR on a disk, since the kernel counts no writes to tmpfs.
func BenchmarkLargePrivate(b *testing.B) {
	b.Run("edit", newEditedTown(200, 100).measureRun)
	b.Run("append", newGrowingTown(10, 5000).measureRun)
}

func (town *memoryTown) measureRun(b *testing.B) {
	for b.Loop() {
		run, path := startLargeRun(b, 4, 64), town.writeScenario(b)
		startTime := time.Now()
		run.completeScenario(path)
		b.ReportMetric(time.Since(startTime).Seconds(), "wall-s")
		b.ReportMetric(run.readWorkerSeconds()*1e6/float64(town.agentCount*town.stepCount), "worker-µs/call")
		run.runCommand("verify", "town")

		var latencies []float64
		for range 500 {
			agent, step, startTime := rand.N(town.agentCount), rand.N(town.stepCount+1), time.Now()
			record := run.fetchRecord(agent, step)
			latencies = append(latencies, time.Since(startTime).Seconds()*1000)
			require.True(b, bytes.Contains(record, town.buildPrivate(agent, step)), "agent %d, step %d", agent, step)
		}
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)/2], "read-p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100], "read-p99-ms")

		// A process's counter includes those of its children once they have exited, and so their last flush.
		writtenBytes := readProcessIO(b, os.Getpid()).WriteBytes
		run.Stop(b.Context())
		b.ReportMetric(float64(readProcessIO(b, os.Getpid()).WriteBytes-writtenBytes)/1e6, "written-MB")
		b.ReportMetric(float64(run.countReplicaBytes())/(1<<20), "MiB/replica")
	}
}

// BenchmarkCrowdFetch runs 3,000 agents that all see each other's public values of 3 KiB, on 200 one-slot workers.
// Its calls alone take 9 s, and the workers need 1,843 MB of values.
func BenchmarkCrowdFetch(b *testing.B) {
	service := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		latency := time.After(300 * time.Millisecond)
		_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, request.Body, make([]byte, 256<<10))
		<-latency
		fmt.Fprint(writer, "{}")
	}))
	defer service.Close()
	path := writeLargeScenario(b, service.URL, 3000, 2, func(agent int) string {
		return fmt.Sprintf(`"x":0,"public":"%s"`, drawText(agent, 3<<10-2))
	})
	for b.Loop() {
		run := startLargeRun(b, 200, 1)
		startTime := time.Now()
		run.completeScenario(path)
		b.ReportMetric(time.Since(startTime).Seconds(), "wall-s")
		var totalBytes, maxBytes uint64
		for _, server := range run.Servers {
			sentBytes := readProcessIO(b, server.GetPID()).WChar
			totalBytes, maxBytes = totalBytes+sentBytes, max(maxBytes, sentBytes)
		}
		b.ReportMetric(float64(totalBytes)/1e6, "sent-MB")
		b.ReportMetric(float64(maxBytes)/1e6, "busiest-server-MB")
		run.runCommand("verify", "town")
		run.Kill()
	}
}
