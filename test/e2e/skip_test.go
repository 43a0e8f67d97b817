package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/internal/pb"
	"outstep/test/fixtures/longtest"
)

var errorKeyPattern = regexp.MustCompile(`,"error":".*"}\n`)

// respondWithInputDigest makes every state depend on the whole input, and sends a message in each step.
func respondWithInputDigest(call *call) {
	_, input, _ := strings.Cut(call.body, `"step"`) // The run's name precedes it.
	digest := 0
	for _, character := range input {
		digest = (31*digest + int(character)) % 1_000_003
	}
	call.sendResponse(http.StatusOK,
		fmt.Sprintf(`{"public":%d,"private":%d,"output":1,"send":[{"to":"a01","body":%d}]}`, digest, digest+1, digest))
}

func (run *run) countSkippedSteps() int {
	var status struct {
		SkippedSteps int `json:"skipped_steps"`
	}
	require.NoError(run.t, json.Unmarshal([]byte(run.runCommand("status", "--json")), &status))
	return status.SkippedSteps
}

func TestStepsThatAlwaysFailAreSkippedUpToTheLimitAlsoAfterARestart(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	isFaulty := func(call *call) bool { return call.Agent.ID == "a01" && (call.Step == 3 || call.Step == 5) }
	var isRepaired atomic.Bool
	model := startModel(t, func(call *call) {
		call.delayReplay()
		if isFaulty(call) && !isRepaired.Load() {
			call.sendResponse([]int{3: http.StatusInternalServerError, 5: http.StatusOK}[call.Step], "no action")
		} else {
			respondWithInputDigest(call)
		}
	})
	reference := startModel(t, func(call *call) {
		if isFaulty(call) {
			call.sendResponse(http.StatusOK, "{}")
		} else {
			respondWithInputDigest(call)
		}
	})
	cluster := startCluster(t, localcluster.Config{WorkerCount: 2, SlotCount: 8})
	path := model.writeScenario(t, 7, buildAgentLines(6)...)
	addSettings(t, path, "lookahead: 1")
	run := cluster.submitRun(t, path, "--set", "model.max_skipped_steps=1")
	run.startCommand("wait").requireExit(1, `"a01"`, "step 5", "model.max_skipped_steps is 1")
	require.Equal(t, 1, run.countSkippedSteps())

	// No process that has seen a success remains, and no other step is ready.
	for _, process := range slices.Concat(cluster.Servers, cluster.Workers) {
		process.Kill()
		require.NoError(t, process.Restart())
	}
	run.startSubmit(path, "--set", "model.max_skipped_steps=2").requireExit(0)
	run.runCommand("resume")
	export := run.waitAndExport()
	require.Equal(t, 2, run.countSkippedSteps())
	require.Len(t, errorKeyPattern.FindAllString(export, -1), 2)
	require.Equal(t, cluster.submitRun(t, path, "--set", "model.url="+reference.url).waitAndExport(),
		errorKeyPattern.ReplaceAllString(export, "}\n"))
	require.EqualValues(t, len(model.getCalls()), run.getStatus().Usage["calls"])
	require.Equal(t, 2, strings.Count(run.runCommand("export", "--fields", "error"), "the last with"))
	model.requireEqualRepeats(t)

	isRepaired.Store(true)
	run.runCommand("verify", "--rerun")
	fork := cluster.submitRun(t, run.writeForkScenario(path, 0), "--set", "from.reuse=true")
	require.NotContains(t, fork.waitAndExport(), `"error"`)
	require.GreaterOrEqual(t, fork.countReusedSteps(), 2*6)
}

func TestAForkThatReusesAllOtherStepsSkipsTheSameStep(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	// The first step of the first agent is the fork's probe for the service version.
	for faultyStep, version := range map[int]string{3: "v1", 4: ""} {
		t.Run(fmt.Sprint(faultyStep), func(t *testing.T) {
			t.Parallel()
			model := startModel(t, func(call *call) {
				if version != "" {
					call.Header().Set("Outstep-Service-Version", version)
				}
				if call.Agent.ID == "a00" && call.Step == faultyStep {
					call.sendResponse(http.StatusOK, "no action")
				} else {
					respondWithInputDigest(call)
				}
			})
			cluster, path := getSharedCluster(t, 3), model.writeScenario(t, 6, buildAgentLines(4)...)
			addSettings(t, path, "lookahead: 1")
			origin := cluster.submitRun(t, path, "--set", "model.max_skipped_steps=1")
			origin.runCommand("wait")
			fork := cluster.submitRun(t, origin.writeForkScenario(path, 2),
				"--set", "from.reuse=true", "--set", "model.max_skipped_steps=1")
			fork.runCommand("wait")
			require.Equal(t, 1, fork.countSkippedSteps())
			require.Equal(t, 4*4-1, fork.countReusedSteps())
		})
	}
}

func TestARestoredRunSkipsTheStepForWhichAllAgentsWait(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, test := range map[string]struct {
		settings     []string
		hasKeptInput bool
	}{
		"kept input":          {[]string{"lookahead: 1"}, true},
		"earlier release":     {[]string{"lookahead: 1"}, false},
		"nearest neighbors":   {[]string{"lookahead: 1", "max_neighbors: 1"}, false},
		"without a lookahead": {[]string{"max_skew: 1"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := startModel(t, func(call *call) {
				if call.Agent.ID == "a00" && call.Step == 3 {
					call.sendResponse(http.StatusOK, "no action")
				} else {
					call.sendResponse(http.StatusOK, fmt.Sprintf(`{"public":%d,"private":%[1]d}`, call.Step))
				}
			})
			path := model.writeScenario(t, 5, append(buildAgentLines(4), `{"id":"b","x":8,"y":0,"room":"inn"}`,
				`{"id":"a00a","x":7,"y":1,"follows":["b"],"public":1,"private":2}`)...)
			addSettings(t, path, test.settings...)
			original := getSharedCluster(t, 3).submitRun(t, path)
			original.startCommand("wait").requireExit(1, "model.max_skipped_steps is 0")
			backup := editBackup(t, original.fetchBody("/backup"), func(block *pb.BackupBlock) {
				if ledger := block.GetTrailer().GetRun().GetLedger(); ledger != nil && !test.hasKeptInput {
					ledger.KeptInput, ledger.ServedUrls = nil, nil
				}
			})
			original.runCommand("delete", "--yes")
			run := original.restoreInto(original.cluster, writeFile(t, t.TempDir(), "backup", backup), "paused")
			run.startSubmit(path, "--set", "model.max_skipped_steps=1").requireExit(0)
			run.runCommand("resume")
			run.runCommand("wait")
			require.Equal(t, 1, run.countSkippedSteps())
			model.requireEqualRepeats(t)
		})
	}
}

// requireEqualRepeats compares the body of each replay or retry with that of the step's first request.
func (model *mockModel) requireEqualRepeats(t *testing.T) {
	firstBodies := map[string]string{}
	for _, call := range model.getCalls() {
		if key := fmt.Sprint(call.Agent.ID, call.Step); call.attemptIndex == 0 {
			firstBodies[key] = call.body
		} else {
			require.Equal(t, firstBodies[key], call.body, "a repeated request")
		}
	}
}

func TestAnOutageOfAnyStatusPausesNoRunAndGetsFewCalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, status := range []int{http.StatusUnauthorized, http.StatusBadGateway} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			t.Parallel()
			var hasEnded atomic.Bool
			model := startModel(t, func(call *call) {
				if call.Step > 2 && !hasEnded.Load() {
					call.sendResponse(status, "the route is being reloaded")
				} else {
					time.Sleep(100 * time.Millisecond)
					respondIdle(call)
				}
			})
			cluster := startCluster(t, localcluster.Config{WorkerCount: 2, SlotCount: 8})
			run := cluster.submitRun(t, model.writeScenario(t, 4, buildAgentLines(100)...),
				"--set", "model.retry_timeout=1ms", "--set", "model.max_skipped_steps=10",
				"--set", "max_skew=1") // Otherwise the outage could begin before some agent has step 2.
			waitUntil(t, "the outage has begun", func() bool { return run.getStatus().MinStep == 2 })
			for range 2 {
				time.Sleep(4 * time.Second)
				callCount := len(model.getCalls())
				time.Sleep(3 * time.Second)
				require.InDelta(t, 3, len(model.getCalls())-callCount, 3, "probes in 3 s")
				require.Equal(t, "running", run.getStatus().State)
				require.Contains(t, run.getStatus().LastError, "being reloaded")
				require.Contains(t, run.runCommand("status", "--json"), `"backend"`)
				cluster.Servers[0].Kill()
				require.NoError(t, cluster.Servers[0].Restart())
				model.waitForCalls(t, len(model.getCalls())+2) // One may have left before the failover.
			}
			hasEnded.Store(true)
			require.NotContains(t, run.waitAndExport(), `"error"`)
		})
	}
}
