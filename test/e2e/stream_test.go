package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
)

// startGatedModel holds the calls for steps 11 to 20 until the first gate is closed, and so on.
func startGatedModel(t *testing.T, gateCount int) (model *mockModel, gates []chan struct{}) {
	const stepsPerGate = 10
	for range gateCount {
		gates = append(gates, make(chan struct{}))
	}
	return startModel(t, func(call *call) {
		if call.Step > stepsPerGate {
			call.waitForRelease(gates[(call.Step-1)/stepsPerGate-1])
		}
		respondWithChecksum(call)
	}), gates
}

func TestAStreamHasTheRecordsOfTheExport(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		run := cluster.submitRun(t, startModel(t, respondWithChecksum).writeScenario(t, 20, buildAgentLines(30)...))
		follower := run.startCommand("export", "--follow")
		require.Equal(t, run.waitAndExport(), follower.requireExit(0))
		for _, selection := range [][]string{
			{"--fields", "private,id", "--box", "5,0,30,9", "--steps", "3:17"}, {"--agent", "a07"}, {"--steps", "last"},
		} {
			require.Equal(t, run.runCommand("export", selection...),
				run.runCommand("export", append(selection, "--follow")...))
		}

		snapshot := strings.Fields(run.fetchBody("/snapshots/20?fields=id,x&box=0,0,30,30"))
		require.NotEmpty(t, snapshot)
		require.Equal(t,
			fmt.Sprintf(":\n\nid: 20\ndata: [%s]\n\nevent: end\ndata: {}\n\n", strings.Join(snapshot, ",")),
			run.fetchBody("/stream?first_step=20&fields=id,x&box=0,0,30,30"))
		status, _ := cluster.fetchPath(t, "/v1/runs/"+run.id+"/stream?first_step=21")
		require.Equal(t, http.StatusNoContent, status)
	})
}

func TestTheStreamOfACanceledRunEndsAtItsFinalStep(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		run := cluster.submitRun(t, startModel(t, respondWithChecksum).writeScenario(t, 100_000, buildAgentLines(3)...))
		run.fetchBody("/snapshots/3?wait=30s")
		run.runCommand("cancel")
		events := run.fetchBody("/stream?fields=id")
		require.True(t, strings.HasSuffix(events, "event: end\ndata: {}\n\n"))
		stepCount := strings.Count(events, "id: ")
		status, _ := cluster.fetchPath(t, fmt.Sprintf("/v1/runs/%s/snapshots/%d?wait=200ms", run.id, stepCount))
		require.Equal(t, http.StatusConflict, status)
	})
}

func TestAFollowerMissesAndRepeatsNothingWhileEachServerIsKilled(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{ShardCount: 3, WorkerCount: 1, SlotCount: 64})
	model, gates := startGatedModel(t, len(cluster.Servers))
	run := cluster.submitRun(t, model.writeScenario(t, 40, buildAgentLines(30)...))
	follower := run.startCommand("export", "--follow")
	for index, server := range cluster.Servers {
		waitUntil(t, "the follower has the last ungated step", func() bool {
			return strings.Contains(follower.stdout.String(), fmt.Sprintf(`"step":%d,`, 10*(index+1)))
		})
		close(gates[index])
		server.Kill()
		require.NoError(t, server.Restart())
	}
	require.Equal(t, run.waitAndExport(), follower.requireExit(0))
}

func TestAFollowerFailsIfARollbackReplacesItsSteps(t *testing.T) {
	t.Parallel()
	cluster, backup := startCluster(t, localcluster.Config{WorkerCount: 1, SlotCount: 8}), t.TempDir()
	restartAfter := func(changeDirectory func(path, copyPath string) error) {
		processes := slices.Concat(cluster.Servers, cluster.Workers)
		for _, process := range processes {
			process.Kill()
		}
		for _, server := range cluster.Servers {
			path := filepath.Join(cluster.GetLogDirectory(), "..", server.Name)
			require.NoError(t, changeDirectory(path, filepath.Join(backup, server.Name)))
		}
		for _, process := range processes {
			require.NoError(t, process.Restart())
		}
	}
	model, gates := startGatedModel(t, 2)
	run := cluster.submitRun(t, model.writeScenario(t, 30, buildAgentLines(3)...))
	follower := run.startCommand("export", "--follow")
	waitForStep := func(step int) {
		waitUntil(t, "the follower has the step", func() bool {
			return strings.Contains(follower.stdout.String(), fmt.Sprintf(`"step":%d,`, step))
		})
	}
	waitForStep(10)
	restartAfter(func(path, copyPath string) error { return os.CopyFS(copyPath, os.DirFS(path)) })
	close(gates[0])
	waitForStep(20)

	follower.signalGroup(syscall.SIGSTOP)
	restartAfter(func(path, copyPath string) error { return cmp.Or(os.RemoveAll(path), os.Rename(copyPath, path)) })
	close(gates[1])
	run.runCommand("wait")
	follower.signalGroup(syscall.SIGCONT)
	require.NotContains(t, follower.requireExit(1, "lost steps in a rollback"), `"step":21,`)
}

func TestAFollowerLetsAnInterruptedLocalRunExit(t *testing.T) {
	t.Parallel()
	model, gates := startGatedModel(t, 1)
	scenario, directory := model.writeScenario(t, 20, buildAgentLines(3)...), filepath.Join(t.TempDir(), "data")
	owner := startOutstep(t, "run", scenario, "--data-dir", directory, "--workers", "1")
	owner.waitForOutput("(Dashboard:)")
	follower := startOutstep(t, "export", "town", "--follow", "--data-dir", directory)
	waitUntil(t, "the follower has step 10", func() bool {
		return strings.Contains(follower.stdout.String(), `"step":10,`)
	})
	owner.signalGroup(syscall.SIGINT)
	owner.waitForOutput("(Saving the calls in flight)")
	close(gates[0])
	owner.requireExit(1)
	records := follower.requireExit(1, "no process is executing it")
	require.Equal(t, runOutstep(t, "export", "town", "--data-dir", directory), records)
}

func TestStreamsFollowBirthsAndEndWithARemovedAgent(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		if call.Step == 6 {
			call.waitForRelease(release)
		}
		call.sendResponse(http.StatusOK, cmp.Or(map[string]string{
			"a00 2": `{"spawn":[{}]}`, "a00 4": `{"remove":true}`,
		}[fmt.Sprint(call.Agent.ID, " ", call.Step)], "{}"))
	})
	cluster := getSharedCluster(t, 3)
	run := cluster.submitRun(t, model.writeScenario(t, 8, buildAgentLines(2)...), "--set", "max_agents=5")
	follower := run.startCommand("export", "--follow")
	require.Equal(t, "{\"step\":3,\"removed\":null}\n{\"step\":4,\"removed\":true}\n",
		run.runCommand("export", "--follow", "--agent", "a00", "--steps", "3:", "--fields", "step,removed"))
	for _, step := range []string{"5", "7"} {
		status, _ := cluster.fetchPath(t, "/v1/runs/"+run.id+"/stream?agent=a00&first_step="+step)
		require.Equal(t, http.StatusNoContent, status)
	}
	childID := parseJSONLines[struct{ ID string }](t, run.fetchBody("/snapshots/2?wait=1m"))[0].ID
	childFollower := run.startCommand("export", "--follow", "--agent", childID)
	close(release)
	run.runCommand("wait")
	require.Equal(t, run.runCommand("export"), follower.requireExit(0))
	require.Equal(t, run.runCommand("export", "--agent", childID), childFollower.requireExit(0))
	require.Equal(t, 7, strings.Count(childFollower.stdout.String(), childID))
}
