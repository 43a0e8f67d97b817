package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
	"outstep/test/openaitest"
)

func TestOpenAIExampleSurvivesBadRepliesRateLimitsAndAnExhaustedQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const apiKey, agentCount, stepCount = "test-key-0123456789", 6, 20
	var requestCount, completionCount, quota atomic.Int64
	mock := loopback.NewServer(openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		// Everyone walks to the well, and passes on the baker's invitation after hearing it.
		say := ""
		if strings.Contains(request.Messages[0].Content+request.Messages[1].Content, "feast") {
			say = "Come to the feast!"
		}
		action := fmt.Sprintf(`{"say":%q,"destination":{"x":30,"y":20},"remember":"I walked."}`, say)
		switch number := requestCount.Add(1); {
		case request.Header.Get("Authorization") != "Bearer "+apiKey:
			openaitest.WriteError(writer, http.StatusUnauthorized, "invalid_api_key", "wrong key")
		case number > quota.Load():
			openaitest.WriteError(writer, http.StatusTooManyRequests, "insufficient_quota", "no credit on "+apiKey)
		case number%17 == 0:
			openaitest.WriteError(writer, http.StatusTooManyRequests, "rate_limit_exceeded", "slow down")
		case completionCount.Add(1)%11 == 0 && request.Seed != nil:
			openaitest.WriteCompletion(writer, action[:10], "length")
		default:
			openaitest.WriteCompletion(writer,
				"<think>My key is "+apiKey+".</think>\n```json\n"+action+"\n```\n", "stop")
		}
	}))
	defer mock.Close()
	scenarioPath, err := filepath.Abs("../../examples/openai/scenario.yaml")
	require.NoError(t, err)
	directory, baseURL := t.TempDir(), mock.URL+"/v1"
	startRun := func() *process {
		command := newOutstepCommand(t, "run", scenarioPath, "--data-dir", directory, "--run-id", "village",
			"--set", "model.url="+baseURL, "--set", "model.openai.max_idle_steps=0")
		command.Env = append(command.Environ(), "OPENAI_API_KEY="+apiKey, "OPENAI_BASE_URL="+baseURL)
		return startProcess(t, command)
	}

	quota.Store(50)
	startRun().requireExit(1, "paused", "no credit on [redacted]")
	quota.Store(1000)
	startRun().requireExit(0)

	startOutstep(t, "dashboard", "--data-dir", directory).waitForDashboard()
	runOutstep(t, "verify", "village", "--data-dir", directory)
	usage := parseJSON[struct{ Usage map[string]int64 }](t,
		runOutstep(t, "status", "village", "--json", "--data-dir", directory)).Usage
	require.Greater(t, completionCount.Load(), int64(agentCount*stepCount))
	require.Equal(t, completionCount.Load(), usage["calls"])
	require.Equal(t, completionCount.Load()*(openaitest.PromptTokens+openaitest.CompletionTokens), usage["tokens"])

	export := runOutstep(t, "export", "village", "--data-dir", directory)
	require.NotContains(t, export, apiKey)
	records := strings.Split(strings.TrimSpace(export), "\n")
	require.Len(t, records, agentCount*(stepCount+1))
	for _, record := range records[agentCount*stepCount:] {
		require.Contains(t, record, `"x":30,"y":20,"public":{"says":"Come to the feast!","job":`)
		require.Equal(t, 10, strings.Count(record, `"text":"I walked."`))
		require.Contains(t, record, `"output":{"content":"<think>`)
	}
	requireNoFileContains(t, directory, apiKey)
}

func TestForkRefusesAStateThatTheOpenAIAdapterWouldErase(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusOK, `{"private":{"memories":[{"description":"bakes"}]}}`)
	})
	cluster, scenarioPath := getSharedCluster(t, 1), model.writeScenario(t, 2, buildAgentLines(1)...)
	origin := cluster.submitRun(t, scenarioPath)
	origin.runCommand("wait")
	forkPath := editScenario(t, scenarioPath, "agents: {file: agents.jsonl}", "from: {run: "+origin.id+", step: 1}")
	cluster.startCommand(t, "submit", forkPath, "--run-id", origin.id+"-fork",
		"--set", "model.kind=openai", "--set", "model.openai={model: small, prompt: Act.}",
	).requireExit(2, "step 1 of run", `agent "a00"`, `"memories" must be`)
}
