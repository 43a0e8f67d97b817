package e2e

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/cli/client"
	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/world"
)

var (
	reuseStepCount = flag.Int("reuse-steps", 500, "the steps of each fork in BenchmarkForkWithReuse")
	reuseTimeScale = flag.Float64("reuse-time-scale", 0.03, "the stub's time scale in BenchmarkForkWithReuse")
)

// In examples/daily.yaml, the plaza has just filled at the first step, and most agents sleep at the second.
const plazaForkStep, homeForkStep = 140, 220

type reuseBenchmark struct {
	*testing.B
	cluster *localcluster.Cluster
	client  *client.Client
}

type measuredRun struct {
	seconds float64
	// callCount is the stub's own count.
	callCount int64
	// contentDigest covers every position, value and output.
	contentDigest []byte
	// outputs has the steps that are not idle. The stub's output is a digest of the request without its run.
	outputs  map[world.AgentStep]string
	isReused map[world.AgentStep]bool
}

func (b reuseBenchmark) runCommand(arguments ...string) {
	binary, err := os.Executable()
	require.NoError(b, err)
	arguments = append(arguments, "--servers", strings.Join(b.cluster.GetServerAddresses(), ","))
	output, err := exec.Command(binary, arguments...).CombinedOutput()
	require.NoError(b, err, "%s", output)
}

func (b reuseBenchmark) countStubCalls() int64 {
	statistics, err := stub.Client{ModelURL: b.cluster.GetStubURLs()[0]}.GetStatistics(b.Context())
	require.NoError(b, err)
	return statistics.CallCount
}

func (b reuseBenchmark) measureRun(id string, firstStep, lastStep world.Step, settings ...string) measuredRun {
	arguments := []string{"submit", "../../examples/daily.yaml", "--run-id", id}
	for _, setting := range append(settings, fmt.Sprint("steps=", lastStep), "model.url="+b.cluster.GetStubURLs()[0]) {
		arguments = append(arguments, "--set", setting)
	}
	startTime, previousCallCount := time.Now(), b.countStubCalls()
	b.runCommand(arguments...)
	b.runCommand("wait", id)
	measured := measuredRun{
		seconds: time.Since(startTime).Seconds(), callCount: b.countStubCalls() - previousCallCount,
		outputs: map[world.AgentStep]string{}, isReused: map[world.AgentStep]bool{},
	}
	digest, buffer := sha256.New(), []byte(nil)
	selection := api.Selection{FirstStep: firstStep + 1, LastStep: lastStep}
	selection.Omitted.Private = firstStep == 0 // Only the forks' content is compared.
	visit := func(record *world.Record) error {
		if record.IsSpan() { // It repeats the values of the step before.
			buffer = binary.AppendUvarint(buffer[:0], uint64(record.Position.X)<<32|uint64(record.Position.Y))
		} else {
			buffer = world.AppendRecordJSON(buffer[:0], "", record, nil)
			measured.outputs[record.AgentStep] = string(record.Output)
			measured.isReused[record.AgentStep] = record.ReusedFrom != nil
		}
		digest.Write(buffer)
		return nil
	}
	require.NoError(b, b.client.ScanRecords(b.Context(), api.RunReference{ID: id}, selection, visit))
	measured.contentDigest = digest.Sum(nil)
	return measured
}

func (b reuseBenchmark) readPositions(step world.Step) (positions []world.Position) {
	selection := api.Selection{FirstStep: step, LastStep: step, Omitted: api.AllButPositions}
	require.NoError(b, b.client.ScanRecords(b.Context(), api.RunReference{ID: "origin"}, selection,
		func(record *world.Record) error {
			positions = append(positions, record.Position)
			return nil
		}))
	return positions
}

// selectAgent returns the agent with the most neighbors at plazaForkStep, or else the last one that is at its home.
func (b reuseBenchmark) selectAgent(step world.Step) (id string) {
	spec, err := b.client.GetSpec(b.Context(), api.RunReference{ID: "origin"})
	require.NoError(b, err)
	ids, err := b.client.GetAgentIDs(b.Context(), api.RunReference{ID: "origin"})
	require.NoError(b, err)
	homes, positions := b.readPositions(0), b.readPositions(step)
	grid, selectedCount := lockstep.NewGrid(spec.GetRules(), positions), 0
	for agent := range world.AgentIndex(len(ids)) {
		count := len(grid.FindNeighbors(nil, agent))
		if step == plazaForkStep && count > selectedCount || step != plazaForkStep && positions[agent] == homes[agent] {
			id, selectedCount = ids[agent], count
		}
	}
	b.Logf("agent %q has %d neighbors at step %d", id, selectedCount, step)
	return id
}

func (b reuseBenchmark) compareForks(origin measuredRun, firstStep world.Step) {
	editsPath, lastStep := filepath.Join(b.TempDir(), "edits.jsonl"), firstStep+world.Step(*reuseStepCount)
	// The agent has just spoken, in the format that the stub's listeners recognize, and remembers that.
	edit := fmt.Appendf(nil, `{"id":%q,"public":{"says":"%-32s","step":%d},`+
		`"private":{"memory":[{"step":%[3]d,"kind":"said","text":%[2]q}]}}`,
		b.selectAgent(firstStep), "The mayor has resigned.", firstStep)
	require.NoError(b, os.WriteFile(editsPath, edit, 0o600))
	from := fmt.Sprintf("from={run: origin, step: %d, edits: %q}", firstStep, editsPath)
	for b.Loop() {
		plain := b.measureRun("plain", firstStep, lastStep, "agents=null", from)
		b.runCommand("delete", "plain")
		reusing := b.measureRun("reusing", firstStep, lastStep, "agents=null", from, "from.reuse=true")
		b.runCommand("verify", "reusing")
		b.runCommand("delete", "reusing")

		require.Equal(b, plain.contentDigest, reusing.contentDigest)
		changedCount, changedAgents := int64(0), map[world.AgentIndex]bool{}
		for step, output := range plain.outputs {
			isChanged := output != origin.outputs[step]
			if isChanged == reusing.isReused[step] {
				b.Fatalf("step %+v: the input has changed: %t, and it was reused: %[2]t", step, isChanged)
			} else if isChanged {
				changedCount, changedAgents[step.Agent] = changedCount+1, true
			}
		}
		require.Equal(b, changedCount, reusing.callCount)
		b.ReportMetric(float64(len(changedAgents)), "agents-reached")
		b.ReportMetric(float64(plain.callCount), "plain-calls")
		b.ReportMetric(float64(reusing.callCount), "reuse-calls")
		b.ReportMetric(plain.seconds, "plain-s")
		b.ReportMetric(reusing.seconds, "reuse-s")
		b.ReportMetric(100*(1-float64(reusing.callCount)/float64(plain.callCount)), "calls-saved-%")
		b.ReportMetric(100*(1-reusing.seconds/plain.seconds), "time-saved-%")
	}
}

// BenchmarkForkWithReuse edits one of 20,000 agents, and runs the fork with and without reuse on 1,000 slots.
func BenchmarkForkWithReuse(b *testing.B) {
	cluster, err := localcluster.Start(b.Context(), localcluster.Config{
		Directory: b.TempDir(), ShardCount: 3, WorkerCount: 4, SlotCount: 250,
		StubCount: 1, Stub: stub.Options{TimeScale: *reuseTimeScale},
	})
	require.NoError(b, err)
	defer cluster.Kill()
	connection, err := client.New(cluster.GetServerAddresses(), transport.Security{})
	require.NoError(b, err)
	origin := reuseBenchmark{b, cluster, connection}.measureRun("origin", 0, homeForkStep+world.Step(*reuseStepCount))
	b.Run("home", func(b *testing.B) { reuseBenchmark{b, cluster, connection}.compareForks(origin, homeForkStep) })
	b.Run("plaza", func(b *testing.B) { reuseBenchmark{b, cluster, connection}.compareForks(origin, plazaForkStep) })
}
