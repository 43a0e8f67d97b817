package e2e

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/api"
	"outstep/test/fixtures/hive"
	"outstep/test/fixtures/longtest"
)

// startArchivedCluster writes an increment of each run every 200 ms, and ends one at 4 KiB.
func startArchivedCluster(t *testing.T, url string, shardCount int) *cluster {
	const tuning = `{"Archive":{"Interval":200000000,"MaxIncrementBytes":4096}}`
	return startCluster(t, localcluster.Config{
		ShardCount: shardCount, WorkerCount: 1, SlotCount: 32,
		ServerFlags: []string{"--archive", url, "--tuning", tuning},
	})
}

func (run *run) waitUntilArchived(minStep int) (archivedStep int) {
	waitUntil(run.t, fmt.Sprint("step ", minStep, " is archived"), func() bool {
		status, body := run.cluster.fetchPath(run.t, "/v1/runs/"+run.id)
		step := parseJSON[struct {
			ArchivedStep *int `json:"archived_step"`
		}](run.t, body).ArchivedStep
		if status == http.StatusOK && step != nil {
			archivedStep = *step
		}
		return step != nil && archivedStep >= minStep
	})
	return archivedStep
}

func listObjects(t *testing.T, directory string) (keys []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(key string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			keys = append(keys, key)
		}
		return err
	}))
	return keys
}

func TestArchiveRestoresARunAfterTheLossOfAllServers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, setting := range map[string]string{"fixed": "max_skew: 6", "births": "max_agents: 100000\nmax_skew: 6"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkRestoreAfterLoss(t, "file://"+t.TempDir(), setting, name == "births")
		})
	}
}

// checkRestoreAfterLoss has a town with idle steps and inputs, whose coordinator is killed twice before the loss.
func checkRestoreAfterLoss(t *testing.T, url, setting string, hasBirths bool) {
	const agentCount, stepCount = 12, 80
	var stepLimit atomic.Int64
	model := startInputModel(t, hasBirths, func(call *call) {
		waitUntil(t, "the step is allowed", func() bool {
			return int64(call.Step) <= stepLimit.Load() || call.request.Context().Err() != nil
		})
	})
	path := model.writeScenario(t, stepCount, buildAgentLines(agentCount)...)
	addSettings(t, path, setting)
	lost := startArchivedCluster(t, url, 3)
	original := lost.submitRun(t, path)
	var archivedStep int
	for round := range 3 {
		original.runCommand("send", "--all", fmt.Sprint(round))
		archivedStep = original.waitUntilArchived(int(stepLimit.Add(15)) - 5)
		if round < 2 {
			_, body := lost.fetchPath(t, "/v1/cluster")
			leaderID := parseJSON[struct{ Shards []struct{ Leader int } }](t, body).Shards[0].Leader
			leader := lost.Servers[max(leaderID, 1)-1]
			stepLimit.Add(5)
			leader.Kill()
			require.NoError(t, leader.Restart())
			waitUntil(t, "the server is ready", func() bool {
				response, err := http.Get("http://" + leader.Address + "/readyz")
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			})
		}
	}
	steps := fmt.Sprint("--steps=:", archivedStep)
	history, inputs := original.exportAllFields(steps), original.fetchBody("/inputs")
	stepLimit.Store(stepCount - 20)
	lost.Kill()

	restored := &run{t, startCluster(t, localcluster.Config{ShardCount: 2, WorkerCount: 1, SlotCount: 32}), original.id}
	restored.cluster.startCommand(t, "restore", "--archive", url, "--all").requireExit(0, "which is paused")
	require.Equal(t, history, restored.exportAllFields(steps))
	require.Equal(t, inputs, restored.fetchBody("/inputs"))
	stepLimit.Store(stepCount)
	restored.runCommand("resume")
	exported, _ := restored.requireDeliveries()
	restored.requireReplay(path, exported)
}

func TestRunArchivesItsLastStepsBeforeItExitsAtAPause(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	local, url, restored := newBudgetedRun(t), "file://"+t.TempDir(), t.TempDir()
	startOutstep(t, "run", local.path, "--data-dir", local.directory, "--workers", "1", "--archive", url,
		"--set", "model.budget.calls=10").requireExit(1, "paused")
	runOutstep(t, "restore", "town", "--archive", url, "--data-dir", restored)
	status := parseJSON[runStatus](t, runOutstep(t, "status", "town", "--json", "--data-dir", restored))
	require.Equal(t, 10, status.SavedSteps)
}

func TestArchiveFollowsARewind(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	local, url := newBudgetedRun(t), "file://"+t.TempDir()
	completeRun := func(arguments ...string) {
		startOutstep(t, append(arguments, "--data-dir", local.directory, "--shards", "3", "--workers", "1",
			"--set", "max_skew=1", "--archive", url)...).requireExit(0)
	}
	earlier := t.TempDir()
	completeRun("run", local.path, "--set", "steps=2")
	require.NoError(t, os.CopyFS(earlier, os.DirFS(local.directory)))
	completeRun("run", local.path, "--set", "steps=10")
	discarded := runOutstep(t, "export", "town", "--archive", url)
	for _, server := range []string{"server-1", "server-2", "server-3"} {
		path := filepath.Join(local.directory, server, "shard-1")
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(filepath.Join(earlier, server, "shard-1"), path))
	}
	local.startCommand("rewind").requireExit(0)
	completeRun("run", local.path)

	exported := local.startCommand("export").requireExit(0)
	require.False(t, strings.HasPrefix(exported, discarded), "the repeated steps have other responses")
	require.Equal(t, exported, runOutstep(t, "export", "town", "--archive", url))
	runOutstep(t, "verify", "town", "--archive", url)
}

func TestArchiveSurvivesAnOutageAndNamesEachLostObject(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "archive")
	url := "file://" + directory
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	cluster := startArchivedCluster(t, url, 1)
	hasArchiveProblem := func() bool {
		_, body := cluster.fetchPath(t, "/v1/cluster/health")
		return strings.Contains(body, "the archive is unreachable") && strings.Contains(body, `"degraded"`)
	}
	path := startModel(t, respondRandomly).writeScenario(t, 10, buildAgentLines(10)...)
	kept := cluster.submitRun(t, path)
	kept.runCommand("wait")
	waitUntil(t, "the cluster is degraded", hasArchiveProblem)
	require.Contains(t, kept.fetchBody(""), `"archived_step":null`)

	require.NoError(t, os.Remove(directory))
	kept.waitUntilArchived(10)
	waitUntil(t, "the cluster is not degraded", func() bool { return !hasArchiveProblem() })
	deleted := cluster.submitRun(t, path)
	deleted.runCommand("wait")
	deleted.runCommand("delete", "--yes")
	waitUntil(t, "the deletion is archived", func() bool {
		return !strings.Contains(runOutstep(t, "runs", "--archive", url), deleted.id+" ")
	})
	cluster.Kill()
	require.Contains(t, runOutstep(t, "runs", "--archive", url), kept.id)
	require.Contains(t, runOutstep(t, "restore", deleted.id, "--archive", url, "--check"), "up to step 10 of 10")

	checkedCount := 0
	for _, key := range listObjects(t, directory) {
		if !strings.Contains(key, "/records-") {
			continue
		}
		file := filepath.Join(directory, key)
		content, err := os.ReadFile(file)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(file, content[1:], 0o600))
		var messages string
		for _, id := range []string{deleted.id, kept.id} {
			check := startOutstep(t, "restore", id, "--archive", url, "--check")
			waitUntil(t, "the check has ended", check.hasExited)
			messages += check.stderr.String()
		}
		if checkedCount += strings.Count(messages, key+": its content is damaged"); checkedCount > 0 {
			break
		}
		require.NoError(t, os.WriteFile(file, content, 0o600)) // A failed increment has left it.
	}
	require.Equal(t, 1, checkedCount)
}

func TestArchiveGetsTheStepsAndTheGroupOfARunThatIsDeletedDuringAnOutage(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "archive")
	url := "file://" + directory
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	lost := startArchivedCluster(t, url, 2)
	lost.startCommand(t, "group", "set", "default", "--weight", "3", "--budget", "calls=5000").requireExit(0)
	path := startModel(t, respondRandomly).writeScenario(t, 20, buildAgentLines(4)...)
	kept := lost.submitRun(t, path)
	kept.runCommand("wait")
	deleted := lost.submitRun(t, startModel(t, func(call *call) {
		if call.Step > 5 {
			<-call.request.Context().Done()
		}
		respondRandomly(call)
	}).writeScenario(t, 20, buildAgentLines(4)...))
	waitUntil(t, "five steps are saved", func() bool { return deleted.getStatus().MinStep == 5 })
	expected := deleted.runCommand("export", "--steps=:5")
	deleted.runCommand("delete", "--yes")
	deleted.cluster.startCommand(t, "status", deleted.id).requireExit(1)
	groups := lost.startCommand(t, "group", "list", "--json").requireExit(0)

	require.NoError(t, os.Remove(directory))
	lost.waitForArchiveSince(t, time.Now())
	waitUntil(t, "the deletion is archived", func() bool {
		return !strings.Contains(runOutstep(t, "runs", "--archive", url), deleted.id+" ")
	})
	lost.Kill()
	require.Equal(t, expected, runOutstep(t, "export", deleted.id, "--archive", url, "--steps=:5"))
	restored := t.TempDir()
	for range 2 {
		runOutstep(t, "restore", "--all", "--archive", url, "--data-dir", restored)
	}
	require.Equal(t, groups, runOutstep(t, "group", "list", "--json", "--data-dir", restored))
	runOutstep(t, "delete", kept.id, "--purge", "--archive", url, "--data-dir", restored)
	require.NotContains(t, runOutstep(t, "runs", "--archive", url), kept.id+" ", "the original stays hidden")
}

// The interval is so long that only the deletion causes another increment.
func TestRestoreThatFollowsADeletionHasEveryStep(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	url, release := "file://"+t.TempDir(), make(chan struct{})
	cluster := startCluster(t, localcluster.Config{
		WorkerCount: 1, SlotCount: 8, ServerFlags: []string{"--archive", url},
	})
	town := cluster.submitRun(t, startModel(t, func(call *call) {
		if call.waitForRelease(release); call.Step > 5 {
			<-call.request.Context().Done()
		}
		respondRandomly(call)
	}).writeScenario(t, 20, buildAgentLines(4)...))
	town.waitUntilArchived(0)
	close(release)
	waitUntil(t, "five steps are saved", func() bool { return town.getStatus().MinStep == 5 })
	waitUntil(t, "the run is deleted", func() bool { // Unlike the command, the request does not wait for the archive.
		response, err := http.Post("http://"+cluster.Servers[0].Address+"/v1/runs/"+town.id+"/delete", "", nil)
		return err == nil && response.Body.Close() == nil && response.StatusCode < http.StatusInternalServerError
	})
	town.runCommand("restore", "--archive", url)
	require.Equal(t, 5, town.getStatus().MinStep)
}

func TestPurgeRemovesOnlyItsRunFromTheArchive(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := t.TempDir()
	checkPurge(t, "file://"+directory)
	for _, key := range listObjects(t, directory) {
		require.NotRegexp(t, "^runs/", key)
	}
}

func checkPurge(t *testing.T, url string) {
	cluster := startArchivedCluster(t, url, 1)
	path := startModel(t, respondRandomly).writeScenario(t, 5, buildAgentLines(4)...)
	purged, other := cluster.submitRun(t, path), cluster.submitRun(t, path)
	purged.waitUntilArchived(5)
	other.waitUntilArchived(5)
	purged.runCommand("delete", "--purge")
	startOutstep(t, "restore", purged.id, "--archive", url, "--check").requireExit(1, "no readable run")
	require.Contains(t, runOutstep(t, "restore", other.id, "--archive", url, "--check"), "up to step 5 of 5")

	startOutstep(t, "delete", other.id, "--purge", "--archive", url).requireExit(1, "was not deleted")
	other.runCommand("delete")
	waitUntil(t, "the deletion is archived", func() bool {
		return !strings.Contains(runOutstep(t, "runs", "--archive", url), other.id+" ")
	})
	runOutstep(t, "delete", other.id, "--purge", "--archive", url)
	startOutstep(t, "restore", other.id, "--archive", url, "--check").requireExit(1, "no readable run")
}

func TestArchiveURLsAreChecked(t *testing.T) {
	t.Parallel()
	for url, message := range map[string]string{
		"/tmp/archive": "file:///ABSOLUTE/PATH", "file://archive": "file:///ABSOLUTE/PATH",
		"s3://key:secret@bucket": "AWS_ACCESS_KEY_ID",
	} {
		startOutstep(t, "runs", "--archive", url).requireExit(2, message)
	}
	startOutstep(t, "runs", "--archive", "file://"+t.TempDir()).requireExit(1, "the URL has no archive")
	startOutstep(t, "restore", "--all").requireExit(2, "--all needs --archive")
}

func TestArchiveKeepsCompressedValuesAndTheirDeltas(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, func(call *call) { // Every third private value is whole, and the others are large deltas.
		private := string(drawText(call.Step/3, 12_000)) + string(drawText(1000+call.Step, 5000))
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"private":%q,"output":%q}`, private, private[:2000]))
	})
	url := "file://" + t.TempDir()
	original := startArchivedCluster(t, url, 2).submitRun(t, model.writeScenario(t, 7, buildAgentLines(2)...))
	exported := original.waitAndExport()
	require.Contains(t, exported, string(drawText(1007, 5000)))
	original.waitUntilArchived(7)
	require.Equal(t, exported, runOutstep(t, "export", original.id, "--archive", url))
}

// The run is a fork, so it also carries messages and inherits ids.
func TestArchiveOfARunWithBirthsHasTheStepsAboveMinStep(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	url := "file://" + t.TempDir()
	town := startHive(t, hive.Model{SpawnShare: 0.08, RemoveShare: 0.12}, 60,
		"steps: 20\n"+remoteHiveSettings+"6\nmax_neighbors: 3", "")
	lost := startArchivedCluster(t, url, 3)
	origin := lost.submitRun(t, town.path)
	origin.runCommand("wait")
	expected, heldCallCount := origin.runCommand("export", "--steps=5:"), town.callCount.Load()+100
	town.onCall.Store(new(func(callCount int64, request *http.Request) {
		if callCount == heldCallCount {
			<-request.Context().Done()
		}
	}))
	fork := lost.submitRun(t, town.writeFork(t, fmt.Sprintf("run: %s, step: 4", origin.id)))
	var status runStatus
	waitUntil(t, "the other agents are ahead", func() bool {
		status = fork.getStatus()
		return town.callCount.Load() >= heldCallCount && status.MaxStep >= status.MinStep+4
	})
	lost.waitForArchiveSince(t, time.Now())
	lost.Kill()

	restored := &run{t, getSharedCluster(t, 1), fork.id}
	restored.cluster.startCommand(t, "restore", "--archive", url, fork.id).requireExit(0)
	require.GreaterOrEqual(t, restored.getStatus().SavedSteps, status.SavedSteps)
	restored.runCommand("resume")
	restored.waitAndExport()
	require.Equal(t, expected, restored.runCommand("export", "--steps=5:"))
}

// waitForArchiveSince returns once the archive has everything that was saved before startTime.
func (cluster *cluster) waitForArchiveSince(t *testing.T, startTime time.Time) {
	waitUntil(t, "the archive has caught up", func() bool {
		elapsed := time.Since(startTime)
		status, body := cluster.fetchPath(t, "/v1/cluster/health")
		return status == http.StatusOK && parseJSON[api.ClusterHealth](t, body).ArchiveAgeSeconds < elapsed.Seconds()
	})
}
