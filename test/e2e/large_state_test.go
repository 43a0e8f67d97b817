package e2e

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
)

// drawText returns text that a compressor can shrink only by a quarter.
func drawText(seed, size int) []byte {
	random := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(random) // it never fails
	return base64.StdEncoding.AppendEncode(nil, random)[:size]
}

// memoryTown is a run of isolated agents whose private values are a function of agent and step.
type memoryTown struct {
	agentCount, stepCount int
	buildPrivate          func(agent, step int) []byte
}

// newEditedTown overwrites 8 bytes of 100 KiB at each step.
func newEditedTown(agentCount, stepCount int) *memoryTown {
	texts := make([][]byte, agentCount)
	for agent := range texts {
		texts[agent] = fmt.Appendf(nil, `"%s"`, drawText(agent, 100<<10-2))
	}
	return &memoryTown{agentCount, stepCount, func(agent, step int) []byte {
		private := slices.Clone(texts[agent])
		for edit := 1; edit <= step; edit++ {
			copy(private[1+edit*7919%100_000:], fmt.Sprintf("%08d", edit))
		}
		return private
	}}
}

// newGrowingTown appends 44 bytes to a list at each step.
func newGrowingTown(agentCount, stepCount int) *memoryTown {
	const entryBytes = 44
	lists := make([][]byte, agentCount)
	for agent := range lists {
		for text := range slices.Chunk(drawText(agent, stepCount*(entryBytes-3)), entryBytes-3) {
			lists[agent] = fmt.Appendf(lists[agent], `,"%s"`, text)
		}
	}
	return &memoryTown{agentCount, stepCount, func(agent, step int) []byte {
		return fmt.Appendf(nil, `{"step":%d,"memory":[0%s]}`, step, lists[agent][:step*entryBytes])
	}}
}

// writeScenario starts a model that checks the private value of every request.
func (town *memoryTown) writeScenario(t testing.TB) string {
	var wrongInputCount atomic.Int64
	service := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := make([]byte, request.ContentLength)
		_, _ = io.ReadFull(request.Body, body)
		var step, agent int
		_, _ = fmt.Fscanf(bytes.NewReader(body), `{"run":"town","seed":1,"step":%d,"agent":{"id":"a%d"`, &step, &agent)
		_, rest, _ := bytes.Cut(body, []byte(`"private":`))
		if !bytes.HasPrefix(rest, town.buildPrivate(agent, step-1)) {
			wrongInputCount.Add(1)
		}
		_, _ = writer.Write(slices.Concat([]byte(`{"private":`), town.buildPrivate(agent, step), []byte("}")))
	}))
	t.Cleanup(func() {
		service.Close()
		require.Zero(t, wrongInputCount.Load())
	})
	return writeLargeScenario(t, service.URL, town.agentCount, town.stepCount, func(agent int) string {
		return fmt.Sprintf(`"x":%d,"private":%s`, 10*agent, town.buildPrivate(agent, 0))
	})
}

func writeLargeScenario(t testing.TB, url string, agentCount, stepCount int, formatMembers func(int) string) string {
	var lines strings.Builder
	for agent := range agentCount {
		fmt.Fprintf(&lines, `{"id":"a%d","y":0,%s}`+"\n", agent, formatMembers(agent))
	}
	directory := t.TempDir()
	writeFile(t, directory, "agents.jsonl", lines.String())
	return writeFile(t, directory, "town.yaml", fmt.Sprintf(`{seed: 1, steps: %d, world: {width: 9999, height: 1},
  radius: 1, max_speed: 0, agents: {file: agents.jsonl}, model: {kind: http, url: %q}}`, stepCount, url))
}

// largeRun is the only run of its cluster, and has the id "town".
type largeRun struct {
	*localcluster.Cluster
	t         testing.TB
	directory string
}

func startLargeRun(t testing.TB, workerCount, slotCount int) *largeRun {
	config := localcluster.Config{Directory: t.TempDir(), WorkerCount: workerCount, SlotCount: slotCount}
	started, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(started.Kill)
	run := &largeRun{started, t, config.Directory}
	waitUntil(t, "every worker has joined", func() bool {
		return bytes.Contains(run.fetchPath("/v1/cluster"), fmt.Append(nil, `"worker_count":`, workerCount))
	})
	return run
}

func (run *largeRun) runCommand(arguments ...string) {
	runOutstep(run.t, append(arguments, "--servers", strings.Join(run.GetServerAddresses(), ","))...)
}

func (run *largeRun) completeScenario(path string) {
	run.runCommand("submit", path, "--run-id", "town")
	run.runCommand("wait", "town")
}

// fetchPath returns nil while the server does not answer.
func (run *largeRun) fetchPath(path string) []byte {
	response, err := http.Get("http://" + run.Servers[0].Address + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func (run *largeRun) fetchRecord(agent, step int) []byte {
	return run.fetchPath(fmt.Sprintf("/v1/runs/town/agents/a%d/steps/%d", agent, step))
}

// countReplicaBytes returns a third of the size of all files.
func (run *largeRun) countReplicaBytes() (size int64) {
	_ = filepath.Walk(run.directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // A server may have deleted the file.
			size += info.Size()
		}
		return nil
	})
	return size / 3
}

func TestLargePrivateValueIsStoredAsItsChanges(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	// Whole values would take 20 MB in either town.
	for name, town := range map[string]*memoryTown{"edit": newEditedTown(2, 100), "append": newGrowingTown(6, 400)} {
		t.Run(name, func(t *testing.T) {
			run := startLargeRun(t, 2, 4)
			emptyBytes := run.countReplicaBytes()
			run.completeScenario(town.writeScenario(t))
			require.Less(t, run.countReplicaBytes()-emptyBytes, int64(3<<20))
			for step := range town.stepCount + 1 {
				require.True(t, bytes.Contains(run.fetchRecord(1, step), town.buildPrivate(1, step)), "step %d", step)
			}
			run.runCommand("verify", "town")
		})
	}
}
