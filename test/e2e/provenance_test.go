package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/loopback"
	"outstep/test/openaitest"
)

// versionedModel names its version in its header and in each output, which also has a random number.
type versionedModel struct {
	*mockModel
	version atomic.Value
}

func startVersionedModel(t *testing.T, version string) *versionedModel {
	model := &versionedModel{}
	model.version.Store(version)
	model.mockModel = startModel(t, func(call *call) {
		version := model.version.Load().(string)
		call.Header().Set("Outstep-Service-Version", version)
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"output":["%s",%d]}`, version, rand.Int32()))
	})
	return model
}

func (run *run) countOutputs(version string) int {
	return strings.Count(run.runCommand("export"), `"output":["`+version+`",`)
}

func (run *run) listChangeKinds() (kinds []string) {
	type status struct {
		ModelChanges []struct{ Kind string } `json:"model_changes"`
	}
	for _, change := range parseJSON[status](run.t, run.fetchBody("")).ModelChanges {
		kinds = append(kinds, change.Kind)
	}
	return kinds
}

func TestANewServiceVersionPausesTheRunUntilItIsAccepted(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		model := startVersionedModel(t, "old")
		path := model.writeScenario(t, 2, buildAgentLines(5)...)
		run := cluster.submitRun(t, path)
		run.runCommand("wait")
		require.Len(t, model.getCalls(), 10, "learning the first version repeats no call")
		require.Empty(t, run.listChangeKinds())

		model.version.Store("new")
		run.startSubmit(path, "--set=steps=4").requireExit(0, "steps changed from 2 to 4")
		run.startCommand("wait").requireExit(1, `service version "new"`, `"old"`, "resume")
		require.Equal(t, 10, run.getStatus().SavedSteps)
		run.runCommand("resume")
		run.runCommand("wait")
		require.Equal(t, 10, run.countOutputs("new"))
		require.Equal(t, []string{"service_version"}, run.listChangeKinds())
		require.EqualValues(t, len(model.getCalls()), run.getStatus().Usage["calls"])
		run.runCommand("verify")
	})
}

func TestAnotherServiceTakesOverARunOnlyWithPermission(t *testing.T) {
	t.Parallel()
	for _, otherVersion := range []string{"b", ""} {
		own, other := startVersionedModel(t, "a"), startVersionedModel(t, otherVersion)
		path := own.writeScenario(t, 1, buildAgentLines(3)...)
		run := getSharedCluster(t, 1).submitRun(t, path)
		run.runCommand("wait")
		flags := []string{"--set=steps=2", "--set=model.url=" + other.url}
		run.startSubmit(path, append(flags, "--new")...).requireExit(2, "already exists")
		run.startSubmit(path, flags...).requireExit(0, "model.urls changed", other.url)
		run.startCommand("wait").requireExit(1, "--allow-model-change")
		run.startCommand("resume").requireExit(1, "--allow-model-change")
		run.startSubmit(path, flags...).requireExit(0)
		run.runCommand("resume")
		run.startCommand("wait").requireExit(1, "--allow-model-change")
		require.Equal(t, 3, run.getStatus().SavedSteps)

		run.runCommand("resume", "--allow-model-change")
		run.runCommand("wait")
		require.Equal(t, []string{"urls", "service_version"}, run.listChangeKinds())
		run.startSubmit(path, "--set=steps=3", "--allow-model-change").requireExit(0)
		run.runCommand("wait")
		require.Equal(t, 6, run.countOutputs("a"))
	}
}

func TestAnEarlierServiceVersionIsAnOutageOfItsEndpoint(t *testing.T) {
	t.Parallel()
	first, second := startVersionedModel(t, "old"), startVersionedModel(t, "old")
	path := first.writeScenario(t, 1, buildAgentLines(8)...)
	path = editScenario(t, path, "url: "+first.url, fmt.Sprintf("urls: [%s, %s]", first.url, second.url))
	run := getSharedCluster(t, 1).submitRun(t, path)
	run.runCommand("wait")
	first.version.Store("new")
	second.version.Store("new")
	run.startSubmit(path, "--set=steps=20").requireExit(0)
	run.startCommand("wait").requireExit(1)
	run.startSubmit(path, "--set=steps=20").requireExit(0)
	require.Contains(t, run.getStatus().Reason, `accepted service version "new"`)

	second.version.Store("old")
	callCount := len(second.getCalls())
	run.runCommand("resume")
	run.runCommand("wait")
	require.Greater(t, len(second.getCalls()), callCount)
	require.Equal(t, 8, run.countOutputs("old"))
}

func TestARestoredRunKeepsItsServiceVersion(t *testing.T) {
	t.Parallel()
	model := startVersionedModel(t, "old")
	path, backupPath := model.writeScenario(t, 1, buildAgentLines(2)...), filepath.Join(t.TempDir(), "backup")
	run := getSharedCluster(t, 3).submitRun(t, path)
	run.runCommand("wait")
	run.runCommand("backup", "--output", backupPath)
	run.runCommand("delete", "--yes")
	run.cluster.startCommand(t, "restore", backupPath).requireExit(0)
	model.version.Store("new")
	run.startSubmit(path, "--set=steps=2").requireExit(0)
	run.startCommand("wait").requireExit(1, `service version "new"`)
	require.Zero(t, run.countOutputs("new"))
}

func TestAForkCopiesOnlyTheStepsOfItsOwnServiceVersion(t *testing.T) {
	t.Parallel()
	for _, label := range []string{"", "1"} {
		model := startVersionedModel(t, "old")
		path, setLabel := model.writeScenario(t, 4, buildAgentLines(3)...), "--set=model.version="+label
		origin := getSharedCluster(t, 3).submitRun(t, path, setLabel)
		origin.runCommand("wait")
		submitFork := func(of *run, flags ...string) *run {
			flags = append(flags, setLabel, "--set=from.reuse=true")
			return origin.cluster.submitRun(t, of.writeEditedFork(path, 0), flags...)
		}
		require.Equal(t, origin.runCommand("export"), submitFork(origin).waitAndExport())
		require.Len(t, model.getCalls(), 12+1)

		extended := submitFork(origin, "--set=steps=1")
		extend := func(step string) *process {
			flags := []string{setLabel, "--set=from.reuse=true", "--set=steps=" + step}
			extended.startSubmit(origin.writeEditedFork(path, 0), flags...).requireExit(0)
			return extended.startCommand("wait")
		}
		extended.runCommand("wait")
		extend("2").requireExit(0)
		require.Len(t, model.getCalls(), 12+3)

		model.version.Store("new")
		extend("3").requireExit(1, `service version "new"`)
		require.Equal(t, 6, extended.getStatus().SavedSteps)
		fork := submitFork(origin)
		fork.startCommand("wait").requireExit(1, `computed step 1 with service version "old"`)
		require.Zero(t, fork.getStatus().SavedSteps)
		require.EqualValues(t, 1, fork.getStatus().Usage["calls"])
		fork.runCommand("resume")
		fork.runCommand("wait")
		require.Equal(t, 12, fork.countOutputs("new"))

		copying := submitFork(origin, "--allow-model-change")
		require.Equal(t, origin.runCommand("export"), copying.waitAndExport())
		require.Equal(t, []string{"copied_version"}, copying.listChangeKinds())
		submitFork(copying).startCommand("wait").requireExit(1, `service version "old"`)
	}
}

func TestAnotherServedModelIsAnOutageUnlessItIsListed(t *testing.T) {
	t.Parallel()
	var name atomic.Value
	name.Store("large-2")
	mock := loopback.NewServer(openaitest.NewHandler(func(writer http.ResponseWriter, _ *openaitest.Request) {
		fmt.Fprintf(writer, `{"model":%q,"choices":[{"finish_reason":"stop","message":{"content":%q}}]}`,
			name.Load(), `{"say":"hi","destination":null,"remember":""}`)
	}))
	defer mock.Close()
	path := (&mockModel{url: mock.URL + "/v1"}).writeScenario(t, 1, buildAgentLines(3)...)
	path = editScenario(t, path, "kind: http", "kind: openai\n  openai: {model: large, prompt: Act.}")
	run := getSharedCluster(t, 1).submitRun(t, path)
	run.runCommand("wait")

	name.Store("small")
	run.startSubmit(path, "--set=steps=2").requireExit(0)
	waitUntil(t, "the status names the model", func() bool {
		return strings.Contains(run.getStatus().LastError, `answered model "large" as "small" instead of "large-2"`)
	})
	require.Equal(t, "running", run.getStatus().State)
	require.Equal(t, 3, run.getStatus().SavedSteps)
	fork := run.cluster.submitRun(t, run.writeEditedFork(path, 0), "--set=from.reuse=true", "--set=steps=2")
	waitUntil(t, "the fork refuses the model too", func() bool {
		return strings.Contains(fork.getStatus().LastError, `as "small" instead of "large-2"`)
	})
	require.Equal(t, 3, fork.getStatus().SavedSteps)
	run.startSubmit(path, "--set=steps=2", "--set=model.openai.served_models=[small]").requireExit(0)
	require.Equal(t, 3, strings.Count(run.waitAndExport(), `"model":"small"`))
	require.Equal(t, []string{"served_model"}, run.listChangeKinds())
}

func TestTheUsageOfARejectedCallCountsAgainstAnExactBudget(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		if call.attemptIndex == 0 {
			call.sendResponse(http.StatusServiceUnavailable, `{"error":"rate limit","usage":{"tokens":6}}`)
		} else {
			call.sendResponse(http.StatusOK, `{"usage":{"tokens":6}}`)
		}
	})
	run := getSharedCluster(t, 1).submitRun(t, model.writeScenario(t, 50, buildAgentLines(2)...),
		"--set=model.budget.tokens=60", "--set=model.max_usage_per_call.tokens=6")
	run.startCommand("wait").requireExit(1, "budget")
	require.Len(t, model.getCalls(), 10)
	require.Equal(t, map[string]float64{"calls": 10, "tokens": 60}, run.getStatus().Usage)
}

func TestAResubmissionKeepsAnEventThatAnOverrideScheduled(t *testing.T) {
	t.Parallel()
	model := startModel(t, respondIdle)
	path := model.writeScenario(t, 3, buildAgentLines(1)...)
	run := getSharedCluster(t, 1).submitRun(t, path, "--new", "--set=steps=0", "--set=model.timeout=5m",
		"--set=param_changes=[{step: 2, params: fire}]")
	run.startSubmit(path).requireExit(0, "keeps its param_changes at steps [2]",
		"model.timeout changed from 5m0s to 1m0s")
	run.runCommand("wait")
	require.Contains(t, model.getCalls()[1].body, `"params":"fire"`)
}
