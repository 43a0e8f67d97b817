package e2e

import (
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

func fetchMetrics(t *testing.T, server *localcluster.Process) string {
	status, body := fetchURL(t, http.DefaultTransport, "http://"+server.Address+"/metrics", nil)
	require.Equal(t, http.StatusOK, status, body)
	return body
}

// waitForMetrics waits until each server has each sample, which lacks the prefix outstep_run_ and has RUN as a label.
func (run *run) waitForMetrics(servers []*localcluster.Process, samples ...string) {
	run.t.Helper()
	for _, server := range servers {
		for _, sample := range samples {
			line := "outstep_run_" + strings.Replace(sample, "RUN", `run="`+run.id+`"`, 1) + "\n"
			waitUntil(run.t, server.Name+" has "+line, func() bool {
				return strings.Contains(fetchMetrics(run.t, server), line)
			})
		}
	}
}

func TestRunMetricsFollowAPauseALostWorkerAFailoverAndADeletion(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var isRepaired atomic.Bool
	model := startModel(t, func(call *call) {
		switch {
		case call.Step == 1 && call.attemptIndex == 0:
			call.waitForRelease(nil)
		case call.Step == 2 && call.attemptIndex == 0:
			call.sendResponse(http.StatusInternalServerError, "")
		case call.Step == 3 && !isRepaired.Load():
			call.sendResponse(http.StatusOK, `{"x":0.5}`)
		default:
			call.sendResponse(http.StatusOK, `{"usage":{"tokens":10}}`)
		}
	})
	cluster := startCluster(t, localcluster.Config{WorkerCount: 1, SlotCount: 4})
	path := model.writeScenario(t, 3, buildAgentLines(1)...)
	run := cluster.submitRun(t, path, "--set", "model.budget.calls=9")
	model.waitForCalls(t, 1)
	servers := slices.Clone(cluster.Servers)
	run.waitForMetrics(servers, `state{RUN,state="running"} 1`, `running_calls{RUN} 1`, `endpoints{RUN} 1`,
		`backend_concurrency_limit{RUN} 32`, `backend_rate_limit{RUN} +Inf`)

	cluster.Workers[0].Kill()
	require.NoError(t, cluster.Workers[0].Restart())
	durableSamples := []string{
		`state{RUN,state="paused"} 1`, `state{RUN,state="running"} 0`, `min_step{RUN} 2`, `saved_steps{RUN} 2`,
		`usage{name="tokens",RUN} 20`, `usage{name="calls",RUN} 9`, `budget{name="calls",RUN} 9`,
	}
	run.waitForMetrics(servers, durableSamples...)
	run.waitForMetrics(servers, `succeeded_calls_total{RUN} 2`, `call_seconds_count{RUN} 2`,
		`failed_calls_total{cause="failed",RUN} 1`, `failed_calls_total{cause="invalid",RUN} 5`,
		`repeated_calls_total{cause="failure",RUN} 6`, `repeated_calls_total{cause="lost",RUN} 1`)

	leaderIndex := slices.IndexFunc(servers, func(server *localcluster.Process) bool {
		return strings.Contains(fetchMetrics(t, server), `outstep_raft_is_leader{shard="0"} 1`)
	})
	requireDocumentedMetrics(t, fetchMetrics(t, servers[leaderIndex]))
	servers[leaderIndex].Kill()
	servers = slices.Delete(servers, leaderIndex, leaderIndex+1)
	run.waitForMetrics(servers, `failed_calls_total{cause="invalid",RUN} 0`)
	run.waitForMetrics(servers, durableSamples...)

	isRepaired.Store(true)
	run.startSubmit(path, "--set", "model.budget.calls=1000").requireExit(0)
	run.runCommand("resume")
	run.waitForMetrics(servers, `state{RUN,state="completed"} 1`, `usage{name="tokens",RUN} 30`)
	run.runCommand("delete")
	for _, server := range servers {
		require.NotContains(t, fetchMetrics(t, server), run.id)
	}
}

// requireDocumentedMetrics compares a scrape with the manual in both directions, and with the alert rules.
func requireDocumentedMetrics(t *testing.T, metrics string) {
	manual, err := os.ReadFile("../../docs/reference/metrics.md")
	require.NoError(t, err)
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yaml")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`# TYPE (outstep_\w+)`).FindAllStringSubmatch(metrics, -1) {
		require.Regexp(t, match[1]+`\b`, string(manual))
	}
	for _, name := range regexp.MustCompile(`outstep_\w+`).FindAllString(string(manual)+string(rules), -1) {
		name = strings.TrimSuffix(name, "_bucket")
		require.True(t, strings.Contains(metrics, "# TYPE "+name+" "), "the scrape lacks %s", name)
	}
}
