//go:build linux

package faults

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/server"
	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
	"outstep/test/faults/observer"
)

const (
	runID = "observed"
	// maxStall separates a slow recovery from none. The benchmarks measure recovery times.
	maxStall      = 20 * time.Second
	stubTimeScale = 0.03
)

//go:embed testdata/stub-plaza.yaml
var stubScenario []byte

type modelKind string

const (
	deterministicModel modelKind = "deterministic"
	varyingModel       modelKind = "varying"
	stubModel          modelKind = "stub"
	// cachingModel is varyingModel behind a cache by Idempotency-Key.
	cachingModel modelKind = "caching"
)

type topology struct{ shardCount, serverCount, replicaCount int }

func (layout topology) String() string {
	name := fmt.Sprintf("%don%d", layout.shardCount, layout.serverCount)
	if layout.replicaCount != 3 {
		name += fmt.Sprint("r", layout.replicaCount)
	}
	return name
}

// listInitialVoters returns the ascending node ids of each shard in a new cluster without zones.
func (layout topology) listInitialVoters() [][]int {
	voters := make([][]int, layout.shardCount)
	for shard := range voters {
		for index := range layout.replicaCount {
			voters[shard] = append(voters[shard], 1+(shard*layout.replicaCount+index)%layout.serverCount)
		}
		slices.Sort(voters[shard])
	}
	return voters
}

var (
	oneOnThree   = topology{1, 3, 3}
	threeOnThree = topology{3, 3, 3}
	// In fiveOnFive, no two shards have the same replicas. In sixOnSix, the shards have two disjoint sets of replicas.
	fiveOnFive = topology{5, 5, 3}
	sixOnSix   = topology{6, 6, 3}

	topologies = []topology{oneOnThree, threeOnThree, sixOnSix}
	workloads  = []modelservice.Workload{modelservice.Plaza, modelservice.Straggler}
)

// setting holds the dimensions of the matrix other than the fault.
type setting struct {
	topology
	workload    modelservice.Workload
	model       modelKind
	speculative bool
}

func (selected setting) String() string {
	mode := "conservative"
	if selected.speculative {
		mode = "speculative"
	}
	return fmt.Sprintf("%v-%s-%s-%s", selected.topology, selected.workload, selected.model, mode)
}

// options holds what a fault or benchmark may change. A zero value selects the default.
type options struct {
	binary, serverBinary                                       *binary
	agentCount, stepCount, workerCount, slotCount, outputBytes int
	latency, modelTimeout                                      time.Duration
	cacheSize, urlCount                                        int
	hasLargeValues, hasIdlePeriods                             bool
	lookahead                                                  int
	hasMessageFlood                                            bool
	script                                                     *modelservice.Script
	tuning                                                     server.Tuning

	healingDelay, maxSavingPause time.Duration
	zones                        []string
	// hasMoves permits replicas to end on other servers than those of listInitialVoters.
	hasMoves                               bool
	hasDirectWorkers, startsOnFirstRelease bool
	// limitsShardPauses applies maxSavingPause to each shard.
	limitsShardPauses bool
	// holdsMoves enables holdMoves.
	holdsMoves bool
	// hasManyWorkers makes each slot a worker, and gives each process one core.
	hasManyWorkers bool
	hasArchive     bool
}

// harness is a cluster with one observed run.
type harness struct {
	*cluster.Cluster
	setting
	options

	t         testing.TB
	directory string
	recorder  *history.Recorder
	service   *modelservice.Service
	observer  *observer.Observer
	// town is the model of the observed run. A new one begins with paramChanges.
	town         *modelservice.Town
	paramChanges []history.ParamChange
	// maxDuplicateCount is 0 until a fault raises it.
	maxDuplicateCount int
	// hasChangedRecord is set by a fault that makes replicas differ.
	hasChangedRecord bool
	// recoveryCount counts the commands of acceptReportedLoss.
	recoveryCount int
	// archiveURL outlives a cluster.
	archiveURL string
}

// startHarness returns once the workload has reached its steady state.
func startHarness(t testing.TB, selected setting, overrides options) *harness {
	h := &harness{t: t, setting: selected, options: overrides, recorder: history.NewRecorder()}
	h.binary = cmp.Or(h.binary, productBinary)
	h.agentCount, h.stepCount = cmp.Or(h.agentCount, 160), cmp.Or(h.stepCount, 1_000_000)
	h.workerCount, h.slotCount = cmp.Or(h.workerCount, 4), cmp.Or(h.slotCount, 20)
	if h.lookahead > 0 {
		h.paramChanges = modelservice.ListParamChanges()
	}
	if h.hasArchive {
		h.archiveURL = "file://" + createDirectory(t)
	}
	h.startCluster()
	h.startRun()
	h.requireProgress()
	return h
}

func (h *harness) isBenchmark() bool {
	_, isBenchmark := h.t.(*testing.B)
	return isBenchmark
}

func (h *harness) getSlotsPerWorker() int {
	if h.speculative {
		// Hedges and predictions use only spare slots.
		return h.agentCount * 3 / 2 / h.workerCount
	}
	return h.slotCount
}

func (h *harness) getInitialBinaryPath() string {
	if h.startsOnFirstRelease {
		return firstReleaseBinary.getPath(h.t)
	}
	return h.binary.getPath(h.t)
}

// startCluster starts the servers of h.topology in a new directory.
func (h *harness) startCluster() {
	h.directory = createDirectory(h.t)
	if h.holdsMoves {
		h.tuning.Replica.HoldDirectory = h.directory
	}
	events, err := os.Create(filepath.Join(h.directory, "events.log"))
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = events.Close() })
	config := cluster.Config{
		Binary: h.getInitialBinaryPath(), Directory: h.directory,
		ServerCount: h.serverCount, ShardCount: h.shardCount, SlotCount: h.getSlotsPerWorker(),
		ReplicaCount: h.replicaCount, ServerFlags: h.listServerFlags(), Zones: h.zones,
		HasDirectWorkers: h.hasDirectWorkers,
		NewModelHandler:  func(worker string) http.Handler { return h.service.NewHandler(worker) },
		LogEvent: func(format string, arguments ...any) {
			fmt.Fprintf(events, "%s %.3fs %s\n",
				time.Now().Format(time.StampMilli), h.recorder.GetTime().Seconds(), fmt.Sprintf(format, arguments...))
		},
	}
	if !h.isBenchmark() {
		// Many clusters share the machine, and idle threads that spin cost a third of its CPU time.
		config.Environment = []string{"GOMAXPROCS=2"}
	}
	if h.hasManyWorkers {
		config.SweepBinary, config.Environment = sweepBinary.getPath(h.t), []string{"GOMAXPROCS=1"}
	}
	if h.serverBinary != nil {
		config.FaultyServerBinary = h.serverBinary.getPath(h.t)
	}
	config.CreatesClusterAtStart = h.startsOnFirstRelease
	h.Cluster = cluster.Start(h.t, config)
}

// listServerFlags omits --replicas where the default must give h.replicaCount.
func (h *harness) listServerFlags() (flags []string) {
	if h.tuning != (server.Tuning{}) {
		text, err := json.Marshal(h.tuning)
		require.NoError(h.t, err)
		flags = append(flags, "--tuning", string(text))
	}
	if h.serverCount >= 5 && h.replicaCount == 3 && !h.startsOnFirstRelease {
		flags = append(flags, "--replicas", "3")
	}
	if h.hasArchive {
		flags = append(flags, "--archive", h.archiveURL)
	}
	if h.healingDelay != 0 {
		flags = append(flags, "--healing-delay", h.healingDelay.String())
	}
	return flags
}

// startRun starts the model and the workers. It restores the run, or without restoreArguments submits it.
func (h *harness) startRun(restoreArguments ...string) {
	scenario := h.startModel()
	h.StartWorkers(h.workerCount)
	h.WaitUntilReady()
	config := observer.Config{
		Binary: h.getInitialBinaryPath(), GetServers: h.GetAddresses, Directory: h.directory,
		GetActiveServers: func() []string { return cluster.ListAddresses(h.GetActiveServers()) },
		RunID:            runID, Scenario: scenario, RestoreArguments: restoreArguments,
		MaxSavingPause: h.maxSavingPause,
		MaxStall:       maxStall, HasVariableSize: h.isBenchmark(), SlotCount: h.workerCount * h.getSlotsPerWorker(),
	}
	if h.limitsShardPauses {
		config.ShardCount = h.shardCount
	}
	var err error
	h.observer, err = observer.Start(h.t.Context(), h.recorder, config)
	require.NoError(h.t, err)
}

// createDirectory returns a directory that is kept only if the test fails.
func createDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("", "outstep-faults")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs and data directories: %s", directory)
			// A subtest's own output appears only after the last case of its test.
			fmt.Printf("FAIL: %s; its logs are in %s\n", t.Name(), directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return directory
}

func (h *harness) buildTown() *modelservice.Town {
	return &modelservice.Town{
		Lookahead: h.lookahead, HasMessageFlood: h.hasMessageFlood, ParamChanges: h.paramChanges,
		Workload: h.workload, AgentCount: h.agentCount, StepCount: h.stepCount,
		Varying: h.model == varyingModel || h.model == cachingModel, Latency: cmp.Or(h.latency, 40*time.Millisecond),
		OutputBytes: h.outputBytes, HasLargeValues: h.hasLargeValues, CacheSize: h.cacheSize,
		HasIdlePeriods: h.hasIdlePeriods, Script: h.script,
	}
}

func (h *harness) startModel() observer.Scenario {
	town := h.buildTown()
	h.town = town
	scenario, model := observer.NewTownScenario(town), modelservice.Model(town)
	if h.model == stubModel {
		var err error
		scenario, err = observer.ParseStubScenario(stubScenario)
		require.NoError(h.t, err)
		scenario.StepCount, model = h.stepCount, modelservice.Upstream(h.StartStub(stubTimeScale))
	}
	h.service = modelservice.New(h.recorder, model)
	h.service.CachesByKey = h.model == cachingModel
	scenario.ModelURL, scenario.URLCount, scenario.Speculative = cluster.ModelURL, h.urlCount, h.speculative
	scenario.ModelTimeout = cmp.Or(h.modelTimeout, scenario.ModelTimeout)
	return scenario
}

func (h *harness) getStatus() history.Status { return h.recorder.GetFrontier().Status }

// waitForStatus returns a status that was requested after this call began.
func (h *harness) waitForStatus() history.Status {
	h.t.Helper()
	start := h.recorder.GetTime()
	h.WaitUntil("a server reports the run's status", func() bool { return h.getStatus().Start > start })
	return h.getStatus()
}

// requirePause waits until the run is paused with expectedText in the reason.
func (h *harness) requirePause(expectedText string) {
	h.t.Helper()
	h.WaitUntil(fmt.Sprintf("the run is paused with %q in the reason", expectedText), func() bool {
		status := h.waitForStatus()
		return status.State == "paused" && strings.Contains(status.Reason, expectedText)
	})
}

// controlRun runs a command on the observed run and requires exit status 0.
func (h *harness) controlRun(command string, flags ...string) {
	h.t.Helper()
	require.NoError(h.t, h.observer.RunCommand(h.t.Context(), append([]string{command, runID}, flags...)...))
}

// assertRefusedResume expects exit status 1 and expectedText. The test continues, so that its history is checked.
func (h *harness) assertRefusedResume(expectedText string) {
	h.t.Helper()
	err := h.observer.RunCommand(h.t.Context(), "resume", runID)
	assert.Regexp(h.t, "(?s)exit status 1:.*"+expectedText, fmt.Sprint(err), "error of resume")
}

// requireProgress waits for more steps than the calls made so far can account for.
func (h *harness) requireProgress() {
	h.t.Helper()
	before := h.waitForStatus()
	require.NoError(h.t, h.observer.WaitForStep(before.MinStep+3))
	h.WaitUntil("saved_steps grows by two steps per agent", func() bool {
		return h.getStatus().SavedSteps >= min(before.SavedSteps+2*h.agentCount, h.agentCount*h.stepCount)
	})
}

// waitForStartedCalls waits until the history has every call that a worker has started.
func (h *harness) waitForStartedCalls() {
	h.t.Helper()
	requestCount := h.WaitForModelRequests()
	h.WaitUntil("every request is recorded", func() bool { return h.recorder.GetFrontier().CallCount >= requestCount })
}

// allowDuplicates lifts the limit for a fault that has no promise about duplicate
// calls. Every worker may count as crashed once, together with the coordinator.
func (h *harness) allowDuplicates() {
	h.maxDuplicateCount = history.Unlimited
	h.recordWorkerLoss(h.workerCount, 0, true)
}

// allowOneDuplicatePerAgent is for a fault in which each worker loses its coordinator
// at most once. The calls that all workers hold at that time are for different agents.
func (h *harness) allowOneDuplicatePerAgent() {
	if h.maxDuplicateCount != history.Unlimited {
		h.maxDuplicateCount += h.agentCount
	}
	h.recordWorkerLoss(h.workerCount, 0, true)
}

// recordWorkerLoss declares the loss of workerCount workers, each with at least heldCallCount calls at the model.
func (h *harness) recordWorkerLoss(workerCount, heldCallCount int, includesCoordinator bool) {
	slotCount := h.getSlotsPerWorker()
	prefetchedCount := 1 + slotCount/16
	h.recorder.RecordWorkerLoss(history.WorkerLoss{
		UnsentCallCount:     workerCount * (slotCount + prefetchedCount - heldCallCount),
		IncludesCoordinator: includesCoordinator, SlotCount: h.workerCount * slotCount,
	})
}

func (h *harness) findLeader() *cluster.Process {
	leader, _ := h.FindReplicas(0)
	return leader
}

// findFollower returns a follower of shard 0. With several shards, it normally leads another one.
func (h *harness) findFollower() *cluster.Process {
	_, followers := h.FindReplicas(0)
	return followers[0]
}

// requireInitialPlacement requires that no replica has moved, or has begun to.
func (h *harness) requireInitialPlacement(unreachable ...*cluster.Process) {
	h.t.Helper()
	expected := h.listInitialVoters()
	for index, shard := range h.GetActiveServers(unreachable...)[0].WaitForHealth().Shards {
		require.ElementsMatch(h.t, expected[index], shard.Desired, "shard %d has moved", index)
	}
}

func (h *harness) checkHistory() (*history.Report, error) {
	return h.observer.Check(h.t.Context(), h.maxDuplicateCount)
}

// requirePromises requires that the whole cluster has recovered and that the history has no violation.
func (h *harness) requirePromises() *history.Report {
	h.t.Helper()
	h.WaitUntilReady()
	h.requireProgress()
	require.NoError(h.t, h.observer.WaitForStep(2*h.lookahead))
	if !h.hasMoves {
		h.requireInitialPlacement()
	}
	report, err := h.checkHistory()
	h.t.Log(report)
	require.NoError(h.t, err)
	require.Empty(h.t, report.ViolationCounts)
	cluster.ReportThinMargin(h.t, "the longest stall", report.LongestStall, maxStall)
	cluster.ReportThinMargin(h.t, "the longest saving pause", report.LongestSavingPause, h.maxSavingPause)
	require.Positive(h.t,
		min(report.RecordCount, report.ServedRecordCount, report.SnapshotCount, report.QuiescentStatusCount),
		"a checker had no input")
	if h.hasIdlePeriods {
		require.Positive(h.t,
			min(report.IdleMoveCount, report.ArrivalWakeCount, report.PublicWakeCount, report.IgnoredChangeCount),
			"a kind of idle step did not occur")
	}
	if h.lookahead > 0 {
		require.Positive(h.t, report.DeliveredCount, "no message was delivered")
	}
	if h.lookahead > 0 && h.hasIdlePeriods {
		require.Positive(h.t, min(report.MessageWaitCount, report.MessageWakeCount), "no agent waited for a message")
	}
	if h.workload == modelservice.Straggler {
		require.Equal(h.t, modelservice.TownRules.MaxSkew, report.MaxSkew)
	}
	h.RequireAllRunning()
	h.requireNoFalseDivergence()
	return report
}

func startProcesses(processes ...*cluster.Process) {
	for _, process := range processes {
		process.Start()
	}
}

// pauseDuring runs action between SIGSTOP and SIGCONT.
func pauseDuring(action func(), processes ...*cluster.Process) {
	for _, process := range processes {
		process.SendSignal(syscall.SIGSTOP)
	}
	for _, process := range processes {
		process.WaitUntilPaused()
	}
	action()
	for _, process := range processes {
		process.SendSignal(syscall.SIGCONT)
	}
}
