//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/loopback"
)

// generateProse returns words with a Zipf distribution, which compress about as well as English.
func generateProse(size int) (prose []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	words := make([][]byte, 5000)
	for index := range words {
		for range 3 + random.IntN(7) {
			words[index] = append(words[index], "eeettaaooiinnsshrdlcumwfgyp"[random.IntN(27)])
		}
	}
	for ranks := rand.NewZipf(random, 1.2, 2, uint64(len(words)-1)); len(prose) < size; {
		prose = append(append(prose, words[ranks.Uint64()]...), ' ')
	}
	return prose
}

// startRewritingModel returns the URL of a model that replaces the private value in every step.
func startRewritingModel(b *testing.B, privateBytes, outputBytes int, minLatency, maxLatency time.Duration) string {
	prose := generateProse(16 << 20)
	drawProse := func(size int) []byte { return prose[rand.N(len(prose)-size):][:size] }
	service := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		time.Sleep(minLatency + rand.N(maxLatency-minLatency+1))
		_, _ = fmt.Fprintf(writer, `{"private":"%s","output":"%s"}`, drawProse(privateBytes), drawProse(outputBytes))
	}))
	b.Cleanup(service.Close)
	return service.URL
}

func (run *largeRun) readServerUsage(b *testing.B) (cpuSeconds, writtenBytes float64) {
	for _, server := range run.Servers {
		process, err := procfs.NewProc(server.GetPID())
		require.NoError(b, err)
		status, err := process.Stat()
		require.NoError(b, err)
		cpuSeconds += status.CPUTime()
		writtenBytes += float64(readProcessIO(b, server.GetPID()).WriteBytes)
	}
	return cpuSeconds, writtenBytes
}

// BenchmarkRewrittenState has 5,000 agents that rewrite 10 KB in each of 60 steps. It needs TMPDIR on a disk.
func BenchmarkRewrittenState(b *testing.B) {
	const agentCount, stepCount, callCount = 5000, 60, 5000 * 60
	path := writeLargeScenario(b, startRewritingModel(b, 10_000, 2500, 0, 0), agentCount, stepCount,
		func(agent int) string { return fmt.Sprint(`"x":`, 2*agent) })
	for b.Loop() {
		run, startTime := startLargeRun(b, 4, 250), time.Now()
		run.completeScenario(path)
		b.ReportMetric(callCount/time.Since(startTime).Seconds(), "steps/s")
		cpuSeconds, writtenBytes := run.readServerUsage(b)
		b.ReportMetric(cpuSeconds*1e6/callCount, "servers-µs/step")
		b.ReportMetric(run.readWorkerSeconds()*1e6/callCount, "worker-µs/step")
		storedBytes := 0.0
		files, _ := filepath.Glob(filepath.Join(run.directory, "*/shard-*/state-*/*"))
		for _, file := range files {
			if info, err := os.Stat(file); err == nil { // A compaction may have deleted it.
				storedBytes += float64(info.Size())
			}
		}
		b.ReportMetric(writtenBytes/storedBytes, "written/stored")
		startTime = time.Now()
		run.runCommand("export", "town", "--output", os.DevNull)
		b.ReportMetric(callCount/time.Since(startTime).Seconds(), "exported/s")
	}
}

// BenchmarkSmallTownBesideHeavyRun measures 25 agents that all see each other, first alone and then beside 5,000 that
// rewrite 50 KB in each step.
func BenchmarkSmallTownBesideHeavyRun(b *testing.B) {
	small := writeLargeScenario(b, startRewritingModel(b, 100, 100, 5*time.Millisecond, 50*time.Millisecond),
		25, 100_000, func(int) string { return `"x":0` })
	heavy := writeLargeScenario(b, startRewritingModel(b, 50_000, 2500, 100*time.Millisecond, time.Second),
		5000, 100_000, func(agent int) string { return fmt.Sprint(`"x":`, 2*agent) })
	for b.Loop() {
		run := startLargeRun(b, 4, 1000)
		readSavedSteps := func(id string) float64 {
			var status struct {
				SavedSteps float64 `json:"saved_steps"`
			}
			require.NoError(b, json.Unmarshal(run.fetchPath("/v1/runs/"+id), &status))
			return status.SavedSteps
		}
		measureRate := func(id string) float64 {
			first, startTime := readSavedSteps(id), time.Now()
			time.Sleep(5 * time.Second)
			return (readSavedSteps(id) - first) / time.Since(startTime).Seconds()
		}
		run.runCommand("submit", small, "--run-id", "small")
		aloneRate := measureRate("small")
		run.runCommand("submit", heavy, "--run-id", "heavy")
		time.Sleep(10 * time.Second)
		b.ReportMetric(measureRate("small")/aloneRate, "small-share")
		b.ReportMetric(measureRate("heavy"), "heavy-steps/s")
		run.Kill()
	}
}
