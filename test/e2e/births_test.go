package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/cli/localcluster"
	"outstep/internal/cli/scenario"
	"outstep/internal/world"
	"outstep/test/fixtures/hive"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
)

// hiveTown is a scenario with births, and the service of its model.
type hiveTown struct {
	model hive.Model
	path  string
	// onCall, unless nil, runs before each response.
	onCall    atomic.Pointer[func(callCount int64, request *http.Request)]
	callCount atomic.Int64
}

// startHive serves model. settings are further top-level lines of the scenario, and modelSettings further model keys.
func startHive(t *testing.T, model hive.Model, agentCount int, settings, modelSettings string) *hiveTown {
	town := &hiveTown{model: model}
	server := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		if count, onCall := town.callCount.Add(1), town.onCall.Load(); onCall != nil {
			(*onCall)(count, request)
		}
		// Queens lag, so that others name children that are not saved yet.
		if town.model.IsQueen(parseJSON[hive.Request](t, string(body)).Agent.ID) {
			time.Sleep(10 * time.Millisecond)
		}
		response, err := town.model.Respond(body)
		if err != nil {
			t.Error(err)
		}
		_, _ = writer.Write(response)
	}))
	t.Cleanup(func() { server.Config.Close() })
	directory, lines := t.TempDir(), ""
	for number := range agentCount {
		lines += fmt.Sprintf("{\"id\":%q,\"x\":%d,\"y\":%d}\n", hive.FormatID(number), number*37%200, number*91%200)
	}
	writeFile(t, directory, "agents.jsonl", lines)
	town.path = writeFile(t, directory, "hive.yaml", fmt.Sprintf(`seed: 5
world: {width: 200, height: 200}
radius: 12
max_speed: 4
agents: {file: agents.jsonl}
%s
model: {kind: http, url: %s/step, %s}
`, settings, server.URL, modelSettings))
	loaded, err := scenario.Load(town.path)
	require.NoError(t, err)
	town.model.Rules = loaded.Spec.GetRules()
	return town
}

// computeSteps returns the lines of each step of the run in lockstep.
func (town *hiveTown) computeSteps(t *testing.T, runID string) (steps [][]string) {
	loaded, err := scenario.Load(town.path)
	require.NoError(t, err)
	config := lockstep.NewConfig(runID, loaded.Spec)
	config.Model = town.model.Call
	population := lockstep.NewPopulation(config, lockstep.BuildInitialRecords(0, loaded.Agents))
	for {
		var lines []string
		for _, record := range population.GetRecords() {
			lines = append(lines, string(world.AppendRecordJSON(nil, string(record.ID), &record, nil)))
		}
		if steps = append(steps, lines); len(steps) > int(loaded.Spec.GetSteps()) || !population.HasLivingAgent() {
			return steps
		}
		require.NoError(t, population.Advance(t.Context()))
	}
}

// requireLockstep waits for the run, and checks its export, its counts and verify.
func (town *hiveTown) requireLockstep(run *run) (steps [][]string) {
	t := run.t
	exported := run.waitAndExport()
	steps = town.computeSteps(t, run.id)
	requireLines(t, slices.Concat(steps...), exported)
	idCount := len(steps[0]) + strings.Count(exported, `"parent":`)
	t.Logf("%d ids, %d records, %d calls", idCount, strings.Count(exported, "\n"), town.callCount.Load())
	require.Equal(t, populationStatus{
		idCount, idCount - strings.Count(exported, `"removed":true`), len(steps) - 1, len(steps) - 1,
	}, parseJSON[populationStatus](t, run.fetchBody("")))
	run.runCommand("verify")
	return steps
}

type populationStatus struct {
	AgentCount  int `json:"agent_count"`
	LivingCount int `json:"living_count"`
	MinStep     int `json:"min_step"`
	MaxStep     int `json:"max_step"`
}

const remoteHiveSettings = "max_agents: 100000\ncounter_names: [honey]\nlookahead: "

var steadyHive = hive.Model{QueenCount: 3, SpawnShare: 0.05, RemoveShare: 0.12}

func TestBirthsEqualLockstep(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string][2]string{
		"no lookahead": {"max_agents: 100000", ""},
		"lookahead 1":  {remoteHiveSettings + "1", ""},
		"lookahead 5":  {remoteHiveSettings + "5", ""},
		"nearest":      {remoteHiveSettings + "4\nmax_neighbors: 2", ""},
		"speculation": {
			"max_agents: 100000\nmax_neighbors: 3",
			"hedging: {budget: 0.5}, prediction: {budget: 1, no_side_effects: true}",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			town := startHive(t, steadyHive, 60, "steps: 40\n"+settings[0], settings[1])
			run := getSharedCluster(t, 3).submitRun(t, town.path)
			town.requireLockstep(run)
			run.runCommand("verify", "--rerun")
		})
	}
}

func TestBirthsEqualLockstepAfterServersAndWorkersAreKilled(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, settings := range map[string]string{
		"no lookahead": "max_agents: 100000", "lookahead 6": remoteHiveSettings + "6\nmax_neighbors: 4",
		"guesses": remoteHiveSettings + "3\nmessage_delay: 1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{ShardCount: 3, WorkerCount: 2, SlotCount: 16})
			town := startHive(t, steadyHive, 100, "steps: 120\n"+settings, "")
			faultDue := make(chan chan struct{}, 6)
			town.onCall.Store(new(func(callCount int64, request *http.Request) {
				if callCount%400 == 0 && callCount <= 400*int64(cap(faultDue)) {
					release := make(chan struct{})
					faultDue <- release
					select {
					case <-release:
					case <-request.Context().Done():
					}
				}
			}))
			run := cluster.submitRun(t, town.path, "--set", allowGuesses)
			for index := range cap(faultDue) {
				waitUntil(t, "a call is blocked", func() bool { return len(faultDue) > 0 })
				_, body := cluster.fetchPath(t, "/v1/cluster")
				leaderID := parseJSON[struct{ Shards []struct{ Leader int } }](t, body).Shards[0].Leader
				victims := [][]*localcluster.Process{{cluster.Servers[max(leaderID, 1)-1]}, cluster.Workers[:1],
					cluster.Servers}[index%3]
				for _, victim := range victims {
					victim.Kill()
				}
				close(<-faultDue)
				for _, victim := range victims {
					require.NoError(t, victim.Restart())
				}
			}
			town.requireLockstep(run)
		})
	}
}

func TestRunWithoutLivingAgentsIsCompletedAtItsHighestStep(t *testing.T) {
	t.Parallel()
	town := startHive(t, hive.Model{SpawnShare: 0.1, RemoveShare: 0.6}, 30, "steps: 1000\n"+remoteHiveSettings+"3", "")
	run := getSharedCluster(t, 3).submitRun(t, town.path)
	steps := town.requireLockstep(run)
	require.Equal(t, len(steps), strings.Count(run.fetchBody("/stream"), "\ndata: ["))
	requireLines(t, slices.Concat(steps...), run.runCommand("export", "--follow"))
}

func TestRunPausesAboveMaxAgentsUntilItIsRaised(t *testing.T) {
	t.Parallel()
	town := startHive(t, steadyHive, 20, "steps: 30\nmax_agents: 30", "")
	run := getSharedCluster(t, 3).submitRun(t, town.path)
	waitUntil(t, "the run is paused", func() bool { return run.getStatus().State == "paused" })
	require.Contains(t, run.getStatus().Reason, "max_agents is 30")
	for _, lowered := range []string{"max_agents: 29", ""} {
		process := run.startSubmit(editScenario(t, town.path, "max_agents: 30", lowered))
		process.requireExit(2)
		require.Contains(t, process.stderr.String(), "max_agents")
	}
	run.startSubmit(editScenario(t, town.path, "max_agents: 30", "max_agents: 1000")).requireExit(0)
	run.runCommand("resume")
	town.requireLockstep(run)
}

func TestLargeChildrenAreSavedWithTheirParent(t *testing.T) {
	t.Parallel()
	town := startHive(t, hive.Model{QueenCount: 2, SpawnShare: 0.3, RemoveShare: 0.6, PrivateBytes: 500_000}, 6,
		"steps: 8\nmax_agents: 1000", "")
	town.requireLockstep(startClusterForLargeRecords(t).submitRun(t, town.path))
}

// A server sorts 64 MiB of a step at a time, and each family fills most of a response.
func TestSnapshotOfLargeFamiliesIsInIDOrder(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	child := fmt.Sprintf(`{"private":"%s"}`, strings.Repeat("x", 1_000_000))
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusOK, `{"spawn":[`+child+strings.Repeat(","+child, 29)+`]}`)
	})
	path := editScenario(t, model.writeScenario(t, 1, buildAgentLines(3)...), "radius: 10", scriptedBirthSettings)
	run := startClusterForLargeRecords(t).submitRun(t, path)
	run.runCommand("wait")
	snapshot := run.fetchBody("/snapshots/1")
	require.Equal(t, 3*31, strings.Count(snapshot, "\n"))
	require.True(t, snapshot == run.runCommand("export", "--steps", "1"))
}

func TestReadsOfARunWithBirths(t *testing.T) {
	t.Parallel()
	town := startHive(t, steadyHive, 30, "steps: 20\n"+remoteHiveSettings+"3", "")
	run := getSharedCluster(t, 3).submitRun(t, town.path)
	steps := town.requireLockstep(run)
	type line struct {
		ID, Parent string
		Step       int
		Removed    bool
	}
	linesByID := map[string][]string{}
	for step, lines := range steps {
		ids := []string{}
		for _, text := range lines {
			id := parseJSON[line](t, text).ID
			ids, linesByID[id] = append(ids, id), append(linesByID[id], text)
		}
		requireLines(t, lines, run.fetchBody(fmt.Sprint("/snapshots/", step)))
		require.Equal(t, ids, parseJSON[struct{ IDs []string }](t,
			run.fetchBody(fmt.Sprint("/agents?step=", step))).IDs)
	}
	for id, lines := range linesByID {
		first, last := parseJSON[line](t, lines[0]), parseJSON[line](t, lines[len(lines)-1])
		for step := max(0, first.Step-1); step <= min(20, last.Step+3); step++ {
			if path := fmt.Sprintf("/agents/%s/steps/%d", id, step); step < first.Step || step > last.Step {
				run.requireHTTPError(path, http.StatusNotFound, "not_found")
			} else {
				require.Equal(t, lines[step-first.Step], strings.TrimSpace(run.fetchBody(path)))
			}
		}
		if first.Step == 4 {
			requireLines(t, lines, run.runCommand("export", "--agent", id))
		}
	}
	run.requireHTTPError("/agents/"+world.DeriveChildID("nobody", 3, 0)+"/steps/3", http.StatusNotFound, "not_found")
	run.requireHTTPError("/agents/0/steps/0?by=index", http.StatusBadRequest, "invalid_argument")
	requireLines(t, slices.Concat(steps[7:13]...), run.runCommand("export", "--steps", "7:12"))
	run.runCommand("verify", "--steps", "7:12")
	run.runCommand("export", "--output", filepath.Join(t.TempDir(), "run.parquet"))
}

func TestRewindOfARunWithBirthsRestoresItsPopulation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	town := startHive(t, steadyHive, 60, "steps: 40\n"+remoteHiveSettings+"3", "")
	directory, backup := t.TempDir(), t.TempDir()
	startRun := func(callCount int) *process {
		return startOutstep(t, "run", town.path, "--data-dir", directory, "--shards", "3", "--workers", "1",
			"--set", fmt.Sprint("model.budget.calls=", callCount))
	}
	startCommand := func(arguments ...string) *process {
		return startOutstep(t, append(arguments, "hive", "--data-dir", directory)...)
	}
	startRun(300).requireExit(1, "paused")
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
	startRun(1200).requireExit(1, "paused")
	for _, server := range []string{"server-1", "server-2", "server-3"} {
		path := filepath.Join(directory, server, "shard-1")
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(filepath.Join(backup, server, "shard-1"), path))
	}
	countSavedSteps := func() int {
		return parseJSON[runStatus](t, startCommand("status", "--json").requireExit(0)).SavedSteps
	}
	countBefore, report := countSavedSteps(), startCommand("rewind").requireExit(0)
	require.Contains(t, strings.ReplaceAll(report, ",", ""),
		fmt.Sprintf("discards %d saved steps", countBefore-countSavedSteps()))
	startRun(100_000).requireExit(0, "resuming")
	requireLines(t, slices.Concat(town.computeSteps(t, "hive")...), startCommand("export").requireExit(0))
	startCommand("verify").requireExit(0)
}

func TestRunWithBirthsContinuesFromABackupWithAnotherShardCount(t *testing.T) {
	t.Parallel()
	for name, model := range map[string]hive.Model{
		"steady": steadyHive, "extinct": {SpawnShare: 0.15, RemoveShare: 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			town := startHive(t, model, 60, "steps: 40\n"+remoteHiveSettings+"4", "")
			current := getSharedCluster(t, 1).submitRun(t, town.path, "--set", "model.budget.calls=100")
			for index, shardCount := range []int{3, 1, 3} {
				waitUntil(t, "the run has stopped", func() bool { return current.getStatus().State != "running" })
				backupPath, status := current.writeBackup(), current.getStatus()
				steps := fmt.Sprint(":", status.MinStep)
				expected := current.exportAllFields("--steps", steps)
				current.runCommand("delete")
				current = &run{t, getSharedCluster(t, shardCount), current.id}
				current.cluster.startCommand(t, "restore", backupPath).requireExit(0)
				require.Equal(t, expected, current.exportAllFields("--steps", steps))
				require.Equal(t, status.SavedSteps, current.getStatus().SavedSteps)
				budget := fmt.Sprint("model.budget.calls=", []int{900, 1800, 100_000}[index])
				current.startSubmit(town.path, "--set", budget).requireExit(0)
				if current.getStatus().State == "paused" {
					current.runCommand("resume")
				}
			}
			town.requireLockstep(current)
		})
	}
}

// One call blocks until the other agents are as far ahead as they can be.
func TestBackupOfARunWithBirthsHasTheStepsAboveMinStep(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]string{
		"no lookahead": "max_agents: 100000\nmax_skew: 8", "lookahead": remoteHiveSettings + "6\nmax_neighbors: 3",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := hive.Model{SpawnShare: 0.08, RemoveShare: 0.12}
			town, release := startHive(t, model, 60, "steps: 20\n"+settings, ""), make(chan struct{})
			town.onCall.Store(new(func(callCount int64, request *http.Request) {
				if callCount == 250 {
					select {
					case <-release:
					case <-request.Context().Done():
					}
				}
			}))
			original := getSharedCluster(t, 3).submitRun(t, town.path)
			defer close(release)
			earlyPath := original.writeBackup()
			var status runStatus
			waitUntil(t, "the other agents are ahead", func() bool {
				status = original.getStatus()
				return town.callCount.Load() >= 250 && status.MaxStep >= status.MinStep+4
			})
			for _, path := range []string{earlyPath, original.writeBackup()} {
				restored := &run{t, getSharedCluster(t, 1), original.id}
				restored.cluster.startCommand(t, "restore", path).requireExit(0)
				if path != earlyPath {
					require.GreaterOrEqual(t, restored.getStatus().SavedSteps, status.SavedSteps)
				}
				restored.runCommand("resume")
				town.requireLockstep(restored)
				restored.runCommand("delete")
			}
			original.runCommand("cancel")
		})
	}
}

func TestInputAndDiffOfRunsWithBirths(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		isVariant := strings.Contains(call.body, `"params":2`)
		switch step, id := call.Step, call.Agent.ID; {
		case id == "ada" && step <= 2:
			call.sendResponse(http.StatusOK,
				`{"spawn":[{"private":[1,"\u00e9"],"follows":["bo"]}],"send":[{"to":"bo"}]}`)
		case id == "bo" && step == 3:
			call.sendResponse(http.StatusOK, fmt.Sprintf(`{"remove":%t,"spawn":%s}`, isVariant,
				map[bool]string{false: "[{}]", true: "[]"}[isVariant]))
		default:
			respondIdle(call)
		}
	})
	path := editScenario(t, model.writeScenario(t, 7, `{"id":"ada","x":0,"y":0}`, `{"id":"bo","x":90,"y":0}`),
		"radius: 10", scriptedBirthSettings)
	a := getSharedCluster(t, 3).submitRun(t, path, "--set", "params=1")
	a.runCommand("wait")
	for _, call := range model.getCalls() {
		require.Equal(t, call.body, strings.TrimSpace(a.runCommand("input", call.Agent.ID, fmt.Sprint(call.Step))))
	}
	b := a.cluster.submitRun(t, path, "--set", "params=2")
	b.runCommand("wait")
	b.startCommand("input", "bo", "4").requireExit(2, "was removed")
	a.runCommand("diff", a.id)
	report := a.startCommand("diff", b.id, "--json").requireExit(1)
	require.Contains(t, strings.Join(strings.Fields(report), ""),
		fmt.Sprintf(`"common_agent_count":4,"only_in_a":[%q],`+
			`"only_in_b":[],"divergences":[{"id":"bo","step":3,"fields":["removed"]}]`,
			world.DeriveChildID("bo", 3, 0)))
}

const scriptedBirthSettings = "max_agents: 10000\nlookahead: 4\nradius: 10"

// The verdict on a name must not depend on whether the step that would create it is saved yet.
func TestNameOfAChildThatIsNeverBornIsInvalid(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		switch {
		case call.Agent.ID == "parent" && call.Step == 1:
			call.waitForRelease(release)
			call.sendResponse(http.StatusOK, `{"spawn":[{}]}`)
		case call.Step == 2 && (call.Agent.ID == "0" || call.Agent.ID == "1"):
			name := world.DeriveChildID("parent", 1, int(call.Agent.ID[0]-'0'))
			call.sendResponse(http.StatusOK, fmt.Sprintf(`{"send":[{"to":%q}]}`, name))
		default:
			respondIdle(call)
		}
	})
	path := model.writeScenario(t, 8, `{"id":"0","x":0,"y":0}`, `{"id":"1","x":0,"y":99}`,
		`{"id":"parent","x":99,"y":0}`)
	run := getSharedCluster(t, 3).submitRun(t, editScenario(t, path, "radius: 10", scriptedBirthSettings),
		"--set", "model.max_skipped_steps=1")
	model.waitForCalls(t, 5)
	time.Sleep(300 * time.Millisecond)
	require.Equal(t, 1, run.getStatus().MaxStep)
	close(release)
	run.runCommand("wait")
	require.Contains(t, run.fetchBody("/agents/1/steps/2"), "neither an agent of an earlier step")
	require.Contains(t, run.fetchBody("/agents/"+world.DeriveChildID("parent", 1, 0)+"/inbox/6"), `"from":"0"`)
	run.runCommand("verify")
}

// If the budget reserved the highest cost so far for the waiting result, it would admit no call that decides it.
func TestResultThatWaitsForANameDoesNotBlockABudget(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		switch {
		case call.Agent.ID == "parent" && call.Step == 1 && call.attemptIndex == 0:
			call.Header().Set("Retry-After-Ms", "1500")
			call.sendResponse(http.StatusTooManyRequests, "")
		case call.Agent.ID == "parent" && call.Step == 1:
			call.sendResponse(http.StatusOK, `{"spawn":[{}],"usage":{"tokens":1}}`)
		case call.Agent.ID == "ada" && call.Step == 1:
			call.sendResponse(http.StatusOK, `{"usage":{"tokens":55}}`)
		case call.Agent.ID == "ada" && call.Step == 2:
			call.sendResponse(http.StatusOK,
				fmt.Sprintf(`{"send":[{"to":%q}],"usage":{"tokens":1}}`, world.DeriveChildID("parent", 1, 0)))
		default:
			call.sendResponse(http.StatusOK, `{"usage":{"tokens":1}}`)
		}
	})
	path := model.writeScenario(t, 3, `{"id":"ada","x":0,"y":0}`, `{"id":"bo","x":0,"y":99}`,
		`{"id":"parent","x":99,"y":0}`)
	run := getSharedCluster(t, 3).submitRun(t, editScenario(t, path, "radius: 10", scriptedBirthSettings),
		"--set", "model.budget.tokens=100")
	run.runCommand("wait")
	run.runCommand("verify")
	require.Len(t, model.getCalls(), 11+1, "one rejection, and no repeated call")
}

func TestInboxOfChildrenOverflowsInIDOrder(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		switch isChild := call.Agent.ID != "hub"; {
		case !isChild && call.Step <= 2:
			call.sendResponse(http.StatusOK, `{"spawn":[{}`+strings.Repeat(",{}", 16)+`]}`)
		case isChild && call.Step >= 3:
			call.sendResponse(http.StatusOK, fmt.Sprintf(`{"remove":%t,"send":[{"to":"hub"}%s]}`, call.Step == 4,
				strings.Repeat(`,{"to":"hub","body":1}`, 70)))
		default:
			respondIdle(call)
		}
	})
	path := model.writeScenario(t, 13, `{"id":"hub","x":0,"y":0}`)
	run := getSharedCluster(t, 3).submitRun(t, editScenario(t, path, "radius: 10", scriptedBirthSettings))
	run.runCommand("wait")
	run.runCommand("verify")
	from := fmt.Sprintf("from: {run: %s, step: 7}", run.id)
	fork := run.cluster.submitRun(t, editScenario(t, editScenario(t, path, "agents: {file: agents.jsonl}", from),
		"radius: 10", scriptedBirthSettings))
	fork.runCommand("wait")
	fork.runCommand("verify")
	messageCount := 0
	for step := 7; step <= 13; step++ {
		messageCount += strings.Count(run.fetchBody(fmt.Sprint("/agents/hub/inbox/", step)), `"from"`)
		for _, path := range []string{fmt.Sprint("/undelivered/", step),
			fmt.Sprint("/agents/hub/inbox/", max(step, 8))} {
			require.Equal(t, run.fetchBody(path), fork.fetchBody(path), path)
		}
		require.Equal(t, 2*17*2*71-messageCount, strings.Count(run.fetchBody(fmt.Sprint("/undelivered/", step)), "\n"))
	}
	require.Equal(t, 2*17*2*71, messageCount)
}

// writeFork returns the path of the scenario with from in place of its agents.
func (town *hiveTown) writeFork(t *testing.T, from string) string {
	text, err := os.ReadFile(town.path)
	require.NoError(t, err)
	return writeFile(t, t.TempDir(), "fork.yaml",
		strings.Replace(string(text), "agents: {file: agents.jsonl}", "from: {"+from+"}", 1))
}

// responsePartPattern matches the keys that a fork's first records lose.
var responsePartPattern = regexp.MustCompile(`,"send":\[[^]]*\]|,"parent":"[^"]*"`)

func TestForkWithBirthsEqualsItsOrigin(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		model    hive.Model
		settings string
	}{
		"no lookahead": {steadyHive, "max_agents: 100000\nmax_neighbors: 2"},
		"lookahead":    {steadyHive, remoteHiveSettings + "6"},
		"extinct":      {hive.Model{SpawnShare: 0.15, RemoveShare: 0.5}, remoteHiveSettings + "3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			town := startHive(t, test.model, 60, "steps: 24\n"+test.settings, "")
			origin := getSharedCluster(t, 3).submitRun(t, town.path)
			steps := town.requireLockstep(origin)
			source := origin
			for _, step := range []int{0, 4, 4, 5, len(steps) - 4,
				len(steps) - 1} { // Each is a fork of the one before.
				path := town.writeFork(t, fmt.Sprintf("run: %s, step: %d", source.id, step))
				source = origin.cluster.submitRun(t, path)
				expected := slices.Concat(steps[step:]...)
				for index := range steps[step] {
					expected[index] = responsePartPattern.ReplaceAllString(expected[index], "")
				}
				requireLines(t, expected, source.waitAndExport())
				require.Equal(t, parseJSON[populationStatus](t, origin.fetchBody("")),
					parseJSON[populationStatus](t, source.fetchBody("")))
				require.Equal(t, origin.fetchBody(fmt.Sprint("/undelivered/", step)),
					source.fetchBody(fmt.Sprint("/undelivered/", step)))
				source.runCommand("verify")
				source.runCommand("diff", origin.id)
				source.startSubmit(path).requireExit(0)
			}
		})
	}
}

func TestEditsOfAForkWithBirths(t *testing.T) {
	t.Parallel()
	town := startHive(t, steadyHive, 30, "steps: 12\n"+remoteHiveSettings+"3", "")
	origin := getSharedCluster(t, 3).submitRun(t, town.path)
	steps := town.requireLockstep(origin)
	findID := func(step int, key string) string {
		index := slices.IndexFunc(steps[step], func(line string) bool { return strings.Contains(line, key) })
		return parseJSON[struct{ ID string }](t, steps[step][index]).ID
	}
	writeFork := func(edits string) string {
		path := writeFile(t, t.TempDir(), "edits.jsonl", edits)
		return town.writeFork(t, fmt.Sprintf("run: %s, step: 6, edits: %s", origin.id, path))
	}
	for _, step := range []int{3, 6} {
		path := writeFork(fmt.Sprintf(`{"id":%q,"x":1,"y":1}`, findID(step, `"removed"`)))
		origin.cluster.startCommand(t, "submit", path, "--run-id", origin.id+"-a").requireExit(2, "has removed agent")
	}
	// Every agent may name the queen's child, which the edit removes.
	fork := origin.cluster.submitRun(t, writeFork(fmt.Sprintf(`{"id":%q,"remove":true}`+"\n"+`{"id":"new","x":5,"y":5}`,
		world.DeriveChildID(hive.FormatID(0), 6, 0))))
	fork.runCommand("wait")
	fork.runCommand("verify", "--rerun")

	restored := &run{t, getSharedCluster(t, 1), fork.id}
	restored.cluster.startCommand(t, "restore", fork.writeBackup()).requireExit(0)
	require.Equal(t, fork.runCommand("export"), restored.runCommand("export"))
	for _, path := range []string{"/agents?inherited=true", "/undelivered/6"} {
		require.NotEmpty(t, fork.fetchBody(path))
		require.Equal(t, fork.fetchBody(path), restored.fetchBody(path))
	}
	restored.runCommand("verify")
}

func TestForkOfARunWithBirthsNeedsMaxAgents(t *testing.T) {
	t.Parallel()
	town := startHive(t, steadyHive, 5, "steps: 4\n"+remoteHiveSettings+"2", "")
	run := getSharedCluster(t, 3).submitRun(t, town.path)
	run.runCommand("wait")
	path := editScenario(t, town.writeFork(t, fmt.Sprintf("run: %s, step: 2", run.id)), "max_agents: 100000", "")
	run.cluster.startCommand(t, "submit", path, "--run-id", run.id+"-a").requireExit(2, "max_agents")
}

func TestPlanFromAPilotWithBirthsHasItsCalls(t *testing.T) {
	t.Parallel()
	town := startHive(t, steadyHive, 40, "steps: 25\nmax_skew: 4\n"+remoteHiveSettings+"3", "")
	run := getSharedCluster(t, 3).submitRun(t, town.path)
	run.runCommand("wait")
	command := run.cluster.startCommand(t, "plan", town.path, "--run-id", run.id, "--slots", "8", "--json")
	plan := parseJSON[struct {
		AgentCount int `json:"agent_count"`
		Forecasts  []struct{ Calls int64 }
	}](t, command.requireExit(0))
	require.Equal(t, 40, plan.AgentCount)
	require.Equal(t, town.callCount.Load(), plan.Forecasts[0].Calls)
}

func TestBenchChecksAStubTownWithBirths(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := writeFile(t, directory, "town.yaml", `{seed: 1, steps: 30, world: {width: 5000, height: 5000}, radius: 500,
  max_speed: 100, lookahead: 3, max_agents: 10000, agents: {generate: {count: 40}}, model: {kind: stub, stub: {
    time_scale: 0.001, routine: {day_steps: 24}, city: {rooms: true, message_share: 0.2, news_period: 5},
    population: {birth_share: 0.1, removal_share: 0.1}}}, inputs: {list: [{step: 2}, {step: 9, body: 1}]}}`)
	output := runOutstep(t, "bench", path, "--workers", "1", "--temp-dir", directory)
	require.Regexp(t, `population +\d{2,} ids`, output)
	require.Contains(t, output, "records equal lockstep")
}
