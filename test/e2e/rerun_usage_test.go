package e2e

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARerunChargesResponsesWithContentThatOmitABudgetsName(t *testing.T) {
	t.Parallel()
	var usage atomic.Value
	usage.Store(`,"usage":{"tokens":100}`)
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "a00" {
			call.sendResponse(http.StatusOK, `{"output":"text"`+usage.Load().(string)+`}`)
		} else {
			call.sendResponse(http.StatusOK, `{}`) // a free step
		}
	})
	run := getSharedCluster(t, 1).submitRun(t, model.writeScenario(t, 5, buildAgentLines(2)...),
		"--set", "model.budget.tokens=1000000")
	run.runCommand("wait")
	for index, replacement := range []string{"", `,"usage":{"other":1}`} {
		usage.Store(replacement)
		run.runCommand("verify", "--rerun")
		status := parseJSON[struct {
			RerunUsage map[string]float64 `json:"rerun_usage"`
		}](t, run.fetchBody(""))
		require.EqualValues(t, (index+1)*5*100, status.RerunUsage["tokens"])
	}
}
