package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/api"
)

func TestGroupBudgetCoversEndedAndDeletedRunsThroughARestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{WorkerCount: 1, SlotCount: 8})
	model := startModel(t, func(call *call) { call.sendResponse(http.StatusOK, `{"usage":{"tokens":3}}`) })
	scenario := model.writeScenario(t, 10, buildAgentLines(4)...)
	start := func(arguments ...string) *process { return cluster.startCommand(t, arguments...) }
	submit := func(arguments ...string) *run {
		return cluster.submitRun(t, scenario, append(arguments, "--set", "group=team")...)
	}
	start("group", "set", "team", "--weight", "0").requireExit(2, "positive")
	start("group", "set", "team", "--weight", "2", "--budget", "calls=110").requireExit(0)
	deleted, kept := submit(), submit()
	start("wait", "--group", "team").requireExit(0)
	deleted.runCommand("delete")
	kept.startSubmit(scenario).requireExit(2, "group changed")
	for _, server := range cluster.Servers {
		server.Kill()
	}
	for _, server := range cluster.Servers {
		require.NoError(t, server.Restart())
	}

	first, second := submit(), submit("--set", "priority=5")
	start("wait", first.id, second.id).requireExit(1, `the budget of group "team" for calls is reached: 110 of 110`)
	require.Len(t, model.getCalls(), 110)
	first.startCommand("resume").requireExit(1, "the budget of group")
	cluster.submitRun(t, scenario).runCommand("wait")

	start("group", "set", "team", "--budget", "calls=null", "--budget", "tokens=1000").requireExit(0)
	start("resume", "--group", "team").requireExit(0)
	start("wait", "--group", "team").requireExit(0)
	list := parseJSON[api.GroupList](t, start("group", "list", "--json").requireExit(0))
	require.Equal(t, api.Group{
		Name: "team", Weight: 2, Budget: map[string]float64{"tokens": 1000},
		Usage: map[string]float64{"calls": 160, "tokens": 480},
	}, list.Groups[1])
	require.Contains(t, second.runCommand("status"), "team, priority 5")
}

func TestGroupBudgetLimitsAndCountsReruns(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{WorkerCount: 1, SlotCount: 8})
	model := startModel(t, func(call *call) { call.sendResponse(http.StatusOK, `{}`) })
	run := cluster.submitRun(t, model.writeScenario(t, 10, buildAgentLines(4)...), "--set", "group=team")
	cluster.startCommand(t, "group", "set", "team", "--budget", "calls=100").requireExit(0)
	run.runCommand("wait")
	run.runCommand("verify", "--rerun")
	run.startCommand("verify", "--rerun").requireExit(1, "what is left of the group's budget for calls covers 20")
	require.Len(t, model.getCalls(), 80)
}
