package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func TestMaxUsagePerSecondIsTheBottleneckUntilItIsRemovedExplicitly(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const key = "model.max_usage_per_second.tokens"
	model := startModel(t, respondWithTokens)
	path := model.writeScenario(t, 10, buildAgentLines(50)...)
	run := getSharedCluster(t, 3).submitRun(t, path, "--set", key+"=50")
	waitUntil(t, "12 calls have arrived", func() bool { return len(model.getCalls()) >= 12 })
	calls := model.getCalls()
	require.Greater(t, calls[11].arrivalTime.Sub(calls[0].arrivalTime), time.Second)
	require.Regexp(t, "Bottleneck +limit ", run.runCommand("status"))

	run.startSubmit(path).requireExit(2, "to remove it, pass --set "+key+"=null")
	run.startSubmit(path, "--set", key+"=0").requireExit(2, "must be positive")
	run.startSubmit(path, "--set", key+"=null").requireExit(0, key+" is removed; it was 50")
	run.runCommand("wait")
}
