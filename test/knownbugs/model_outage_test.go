//go:build linux

package knownbugs

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutageOfOneOfTwoModelsAtAURLSkipsNoStep(t *testing.T) {
	const outageDuration = 20 * time.Second // An outage gets few calls, so no count of them can end it.
	c := startCluster(t)
	var outageStart atomic.Pointer[time.Time]
	model := startModel(t, func(call *modelCall) any {
		// The outage begins with that model's second step, and then also fails a replay of its first.
		if call.Model == "large" && call.getPrompt() == "2" {
			outageStart.CompareAndSwap(nil, new(time.Now()))
		}
		if start := outageStart.Load(); call.Model == "large" && start != nil && time.Since(*start) < outageDuration {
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
	require.NotContains(t, c.runCommand("export", "town"), `"error"`)
}
