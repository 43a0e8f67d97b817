//go:build linux

package knownbugs

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

func TestOutageOfOneOfTwoModelsAtAURLSkipsNoStep(t *testing.T) {
	const outageCallCount = 100
	c := startCluster(t)
	var failureCount atomic.Int64
	model := startModel(t, func(call *modelCall) any {
		// The outage begins with that model's second step, and then also fails a replay of its first.
		isDown := call.Model == "large" && (call.getPrompt() == "2" || failureCount.Load() > 0)
		if isDown && failureCount.Add(1) <= outageCallCount {
			call.statusCode = http.StatusInternalServerError
			return object{"error": object{"message": "no healthy deployment"}}
		}
		return respondSilently(call)
	})
	agents := buildAgents(20, nil)
	for _, agent := range agents {
		agent["private"] = object{"model": "small"}
	}
	agents[0]["private"] = object{"model": "large"}
	settings := model.buildOpenAISettings(object{"model": "{{.Agent.Private.model}}"})
	c.completeRun("town", buildScenario(agents, 2, settings.mergeKeys(object{"max_skipped_steps": 1})))
	require.NotContains(knownbug.ExpectFailure(t), c.runCommand("export", "town"), `"error"`)
}
