package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
)

func TestTheStatusKeepsTheAgeOfAHungCallAcrossAFailover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{WorkerCount: 1, SlotCount: 1})
	model := startModel(t, func(call *call) { call.waitForRelease(nil) })
	run := cluster.submitRun(t, model.writeScenario(t, 1, buildAgentLines(1)...), "--set", "model.timeout=1h")
	model.waitForCalls(t, 1)
	time.Sleep(2 * time.Second)
	failureTime := time.Now()
	for _, server := range cluster.Servers {
		server.Kill()
	}
	for _, server := range cluster.Servers {
		require.NoError(t, server.Restart())
	}
	var ageSeconds float64
	waitUntil(t, "the new coordinator lists the call", func() bool {
		status := parseJSON[struct {
			Activity struct {
				BlockingSteps []struct {
					AgeSeconds float64 `json:"age_seconds"`
				} `json:"blocking_steps"`
			}
		}](t, run.runCommand("status", "--json"))
		for _, step := range status.Activity.BlockingSteps {
			ageSeconds = step.AgeSeconds
		}
		return ageSeconds > 0
	})
	require.Greater(t, ageSeconds, time.Since(failureTime).Seconds())
}
