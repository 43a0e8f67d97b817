package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func TestForksWithRemoteEffectsReuseEveryCall(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	origin, path, model := startEffectsRun(t)
	for step := range 9 {
		laterSteps := fmt.Sprintf("--steps=%d:", step+1)
		expected, callCount := origin.runCommand("export", laterSteps), len(model.getCalls())
		reusing := origin.cluster.submitRun(t, origin.writeEditedFork(path, step), "--set", "from.reuse=true")
		reusing.runCommand("wait")
		require.Equal(t, expected, reusing.runCommand("export", laterSteps), step)
		require.Len(t, model.getCalls(), callCount, step)
	}
}

func TestAResponseThatNamesADroppedCounterIsNotReused(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusOK, []string{`{"counters":{"coins":0}}`, `{"counters":{"sick":0}}`}[call.Step-1])
	})
	path := model.writeScenario(t, 2, buildAgentLines(1)...)
	addSettings(t, path, "lookahead: 1", "counter_names: [coins, sick]")
	origin := getSharedCluster(t, 1).submitRun(t, path)
	origin.runCommand("wait")
	submitFork := func(parent *run, counterNames string) *run {
		return origin.cluster.submitRun(t, parent.writeEditedFork(path, 0),
			"--set=from.reuse=true", "--set=counter_names="+counterNames)
	}
	extended := submitFork(origin, "[age, coins, sick]")
	extended.runCommand("wait")
	submitFork(extended, "[coins]").startCommand("wait").requireExit(1, `"sick" is not in`)
	attemptCounts, replayCounts := map[int]int{}, map[int]int{}
	for _, call := range model.getCalls() {
		if call.request.Header.Get("Outstep-Attempt-Kind") == "replay" {
			replayCounts[call.Step]++
		} else {
			attemptCounts[call.Step]++
		}
	}
	require.Equal(t, 1, attemptCounts[1], "both forks reuse step 1")
	require.InDelta(t, 11, attemptCounts[2]-1, 4, "5 own failures, a burst of 1, and the attempts without a witness")
	require.InDelta(t, 7, replayCounts[1], 2, "a witness for each own failure")
	require.Zero(t, replayCounts[2])
}
