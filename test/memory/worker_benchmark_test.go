//go:build linux

// Package memory measures the peak memory of real worker processes under the largest legal inputs.
package memory

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
	"outstep/test/fixtures/loopback"
)

// binaryVariable names an outstep executable to measure instead of the working tree's.
const binaryVariable = "OUTSTEP_BINARY"

const (
	slotCount      = 250
	modelLatency   = time.Second
	maxWorkerBytes = 1 << 30
)

// workload is a run whose agents all have the same position.
type workload struct {
	name                                             string
	workerCount, agentCount, stepCount, maxNeighbors int
	// idleStepCount of each agent's steps need no call.
	idleStepCount int
	// public is JSON. model holds the model's YAML keys other than url; the default is kind http.
	public, model string
	// buildResponse returns the parts of the response to the model's callCount-th call.
	buildResponse func(callCount int64) []string
}

func listWorkloads() []workload {
	random := make([]byte, world.MaxPrivateBytes) // A worker compresses the records that it holds.
	_, _ = rand.Read(random)                      // It never fails.
	value := base64.StdEncoding.EncodeToString(random)[:world.MaxPrivateBytes-16]
	whitespace := strings.Repeat(" ", 16<<20)
	respondIdle := func(int64) []string { return []string{"{}"} }
	formatString := func(size int) string { return `"` + value[:size-2] + `"` }
	longestPath := fmt.Sprintf(`{"idle":{"steps":%d,"wake":"never","path":[%s[0,0]]}}`,
		world.MaxIdleSteps, strings.Repeat("[1,0],", world.MaxIdleSteps-1))
	return []workload{{
		name: "crowd_3000x16KiB", workerCount: 4, agentCount: 3000, stepCount: 1,
		public: formatString(world.MaxPublicBytes), buildResponse: respondIdle,
	}, {
		name: "crowd_1000x16KiB", workerCount: 4, agentCount: 1000, stepCount: 2,
		public: formatString(world.MaxPublicBytes),
		buildResponse: func(callCount int64) []string {
			return []string{fmt.Sprintf(`{"public":"%08d`, callCount), value[:world.MaxPublicBytes-10], `"}`}
		},
	}, {
		name: "crowd_9000x1KiB", workerCount: 4, agentCount: 9000, stepCount: 1,
		public: formatString(world.MaxInlineBytes), buildResponse: respondIdle,
	}, {
		name: "prompts_500x1KiB", workerCount: 2, agentCount: 500, stepCount: 2,
		public: `{"items":[` + strings.Repeat(`{"a":1},`, 120) + "0]}",
		model:  `kind: openai, openai: {model: m, prompt: "{{range .Neighbors}}{{len .Public}}{{end}}"}`,
		buildResponse: func(int64) []string {
			const reply = `{"say":"hi","destination":null,"remember":""}`
			return []string{fmt.Sprintf(`{"choices":[{"finish_reason":"stop","message":{"content":%q}}]}`, reply)}
		},
	}, {
		name: "records_2MiB", workerCount: 1, agentCount: 250, stepCount: 3, maxNeighbors: 1, public: "0",
		buildResponse: func(callCount int64) []string {
			return []string{fmt.Sprintf(`{"private":"%d`, callCount), value, `","output":"`, value, `"}`}
		},
	}, {
		name: "responses_16MiB", workerCount: 1, agentCount: 250, stepCount: 2, maxNeighbors: 1, public: "0",
		buildResponse: func(int64) []string { return []string{"{", whitespace, "}"} },
	}, {
		name: "paths_100000", workerCount: 2, agentCount: 400, stepCount: 2, maxNeighbors: 1, public: "0",
		idleStepCount: 1, buildResponse: func(int64) []string { return []string{longestPath} },
	}}
}

// BenchmarkWorkerMemory reports the largest worker's peak resident memory and the repeated model calls.
// It fails if a worker exceeds maxWorkerBytes or a call is repeated.
func BenchmarkWorkerMemory(b *testing.B) {
	binary := os.Getenv(binaryVariable)
	if binary == "" {
		binary = filepath.Join(b.TempDir(), "outstep")
		output, err := exec.Command("go", "build", "-o", binary, "outstep/cmd/outstep").CombinedOutput()
		require.NoError(b, err, "%s", output)
	}
	for _, workload := range listWorkloads() {
		b.Run(workload.name, func(b *testing.B) {
			for b.Loop() {
				workload.measureRun(b, binary)
			}
		})
	}
}

func (workload *workload) measureRun(b *testing.B, binary string) {
	var callCount atomic.Int64
	service := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		parts := workload.buildResponse(callCount.Add(1))
		buffer := make([]byte, 256<<10) // io.Discard alone would read 8 KiB at a time
		_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, request.Body, buffer)
		time.Sleep(modelLatency)
		if len(parts) == 1 { // a known length lets the worker read more responses at once
			writer.Header().Set("Content-Length", fmt.Sprint(len(parts[0])))
		}
		for _, part := range parts {
			for size := 0; len(part) > 0; part = part[size:] {
				size = copy(buffer, part)
				_, _ = writer.Write(buffer[:size])
			}
		}
	}))
	defer service.Close()

	var output bytes.Buffer
	command := exec.CommandContext(b.Context(), binary, "run", "scenario.yaml",
		"--workers", fmt.Sprint(workload.workerCount), "--slots", fmt.Sprint(slotCount))
	command.Dir, command.Stderr = workload.writeScenario(b, service.URL), &output
	require.NoError(b, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	var peakBytes uint64
	for len(exited) == 0 {
		peakBytes = max(peakBytes, readPeakWorkerBytes(b, command.Process.Pid))
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(b, <-exited, "%s", &output)
	require.Positive(b, peakBytes, "no worker process was found")
	b.ReportMetric(float64(peakBytes>>20), "MiB/worker")
	repeatedCount := int(callCount.Load()) - workload.agentCount*(workload.stepCount-workload.idleStepCount)
	b.ReportMetric(float64(repeatedCount), "repeated-calls")
	assert.LessOrEqual(b, int(peakBytes>>20), maxWorkerBytes>>20, "peak MiB of the largest worker")
	assert.Zero(b, repeatedCount, "repeated calls; standard error of outstep run:\n%s", &output)
}

// writeScenario returns the directory of scenario.yaml.
func (workload *workload) writeScenario(b *testing.B, modelURL string) string {
	directory := b.TempDir()
	scenario := fmt.Appendf(nil, `{seed: 1, steps: %d, world: {width: 9, height: 9}, radius: 1, max_speed: 1,
  max_neighbors: %d, agents: {file: agents.jsonl}, model: {%s, url: %q}}`,
		workload.stepCount, workload.maxNeighbors, cmp.Or(workload.model, "kind: http"), modelURL)
	require.NoError(b, os.WriteFile(filepath.Join(directory, "scenario.yaml"), scenario, 0o600))
	var agents []byte
	for index := range workload.agentCount {
		agents = fmt.Appendf(agents, `{"id":"a%d","x":0,"y":0,"public":%s}`+"\n", index, workload.public)
	}
	require.NoError(b, os.WriteFile(filepath.Join(directory, "agents.jsonl"), agents, 0o600))
	return directory
}

// readPeakWorkerBytes skips processes that exit while it reads them.
func readPeakWorkerBytes(b *testing.B, parentPID int) (peakBytes uint64) {
	processes, err := procfs.AllProcs()
	require.NoError(b, err)
	for _, process := range processes {
		if stat, _ := process.Stat(); stat.PPID != parentPID {
			continue
		}
		if arguments, _ := process.CmdLine(); slices.Contains(arguments, "worker") {
			status, _ := process.NewStatus()
			peakBytes = max(peakBytes, status.VmHWM)
		}
	}
	return peakBytes
}
