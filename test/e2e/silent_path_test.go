package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

// Each worker reaches the model through its own proxy, of which one never answers.
func TestCallsOnOneWorkersSilentPathAreRepeatedLongBeforeTheirTimeout(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const agentCount, stepCount = 20, 3
	cluster, healthyProxy := startCluster(t, localcluster.Config{}), startModel(t, respondIdle)
	silentProxy := startModel(t, func(received *call) { <-received.request.Context().Done() })
	startWorker := func(proxy *mockModel) {
		servers := strings.Join(cluster.GetServerAddresses(), ",")
		command := newOutstepCommand(t, "worker", "--servers", servers, "--slots", "8")
		command.Env = append(command.Environ(), "HTTP_PROXY="+proxy.url, "NO_PROXY=localhost")
		startProcess(t, command)
	}
	scenario := (&mockModel{url: "http://model.invalid"}).writeScenario(t, stepCount, buildAgentLines(agentCount)...)
	run := cluster.submitRun(t, scenario, "--set", "model.timeout=1h")
	startWorker(silentProxy)
	waitUntil(t, "all slots of the first worker are busy", func() bool { return len(silentProxy.getCalls()) == 8 })
	startWorker(healthyProxy)
	run.waitAndExport()

	var keys []string
	for _, answered := range healthyProxy.getCalls() {
		keys = append(keys, answered.request.Header.Get("Idempotency-Key"))
	}
	require.Len(t, keys, agentCount*stepCount)
	require.NotContains(t, keys, "")
	for _, abandoned := range silentProxy.getCalls() {
		require.Contains(t, keys, abandoned.request.Header.Get("Idempotency-Key"))
	}
}
