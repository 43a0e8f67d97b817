package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

func TestMinStepDurationPacesIdleStepsAndChangesDuringARun(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusOK, `{"idle":{"steps":2,"wake":"never"}}`)
	})
	path := model.writeScenario(t, 10, buildAgentLines(3)...)
	run := getSharedCluster(t, 3).submitRun(t, path, "--set", "min_step_duration=1h")
	waitUntil(t, "step 1 is saved", func() bool { return run.getStatus().MinStep == 1 })
	run.waitForPhase("a00", "throttled")
	require.Contains(t, run.runCommand("explain", "a00"), "min_step_duration")
	require.Contains(t, run.fetchBody(""), `"stalled_seconds":0,`)
	require.Equal(t, "The input is due from step 2.\n", run.runCommand("send", "a00", "1"))

	const duration = 50 * time.Millisecond
	startTime := time.Now()
	run.startSubmit(path, "--set", fmt.Sprint("min_step_duration=", duration)).requireExit(0, "min_step_duration")
	exported := run.waitAndExport()
	require.Len(t, model.getCalls(), 3*4)
	for _, call := range model.getCalls()[3:] {
		require.GreaterOrEqual(t, call.arrivalTime.Sub(startTime), time.Duration(call.Step-2)*duration, call.body)
	}

	unpaced := run.cluster.submitRun(t, path, "--set", "min_step_duration=1h")
	unpaced.startSubmit(path).requireExit(0, "min_step_duration")
	require.Equal(t, exported, unpaced.waitAndExport())
}

// TestStepsOfAHigherMaxSkewStayValid has two agents that never meet. The calls of slow are held above heldStep.
func TestStepsOfAHigherMaxSkewStayValid(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{ShardCount: 3, WorkerCount: 1, SlotCount: 8})
	var heldStep, skewLimit atomic.Int64
	skewLimit.Store(3)
	model := startModel(t, func(call *call) {
		if excess := int64(call.Step) - heldStep.Load() - skewLimit.Load(); excess > 0 && call.attemptIndex == 0 {
			t.Errorf("step %d of %s exceeds max_skew by %d", call.Step, call.Agent.ID, excess)
		}
		for call.Agent.ID == "slow" && int64(call.Step) > heldStep.Load() && call.request.Context().Err() == nil {
			time.Sleep(2 * time.Millisecond)
		}
		respondIdle(call)
	})
	path := model.writeScenario(t, 20, `{"id":"slow","x":0,"y":0}`, `{"id":"fast","x":99,"y":99}`)
	run := cluster.submitRun(t, path, "--set", "max_skew=3")
	waitForSteps := func(minStep, maxStep int) {
		waitUntil(t, fmt.Sprint("the clocks are ", minStep, " and ", maxStep), func() bool {
			status := run.getStatus()
			return status.MinStep == minStep && status.MaxStep == maxStep
		})
		run.waitForPhase("fast", "throttled")
	}
	setMaxSkew := func(limit int64) {
		skewLimit.Store(max(limit, skewLimit.Load()))
		run.startSubmit(path, "--set", fmt.Sprint("max_skew=", limit)).requireExit(0, "max_skew")
		skewLimit.Store(limit)
		require.Contains(t, run.fetchBody(""), fmt.Sprintf(`"max_skew":%d,`, limit))
	}
	waitForSteps(0, 3)
	setMaxSkew(9)
	waitForSteps(0, 9)
	setMaxSkew(2)
	heldStep.Store(4)
	waitForSteps(4, 9)

	file := filepath.Join(t.TempDir(), "backup")
	run.runCommand("backup", "--output", file)
	for _, server := range cluster.Servers {
		server.Kill()
	}
	for _, server := range cluster.Servers {
		require.NoError(t, server.Restart())
	}
	heldStep.Store(9)
	waitForSteps(9, 11)
	heldStep.Store(20)
	exported := run.waitAndExport()
	run.runCommand("verify")
	require.Len(t, model.getCalls(), 2*20)

	run.runCommand("delete", "--yes")
	cluster.startCommand(t, "restore", file).requireExit(0)
	run.runCommand("resume")
	require.Equal(t, exported, run.waitAndExport())
	run.runCommand("verify")
}
