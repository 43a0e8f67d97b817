package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func TestRequestsAndRecordsAreByteExact(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		responses := []string{
			1: `{ "x": 12.0, "public": {"b" : 1.0E+2, "b": "\u0041 <\/"}, "output": [ -0 ], "usage": {"tokens": 5} }`,
			2: `{}`,
			3: `{"public":null,"private":null,"usage":{"tokens":2.5}}`,
		}
		model := startModel(t, func(call *call) {
			if call.Agent.ID == "eve" {
				call.sendResponse(http.StatusOK, responses[call.Step])
			} else {
				respondIdle(call)
			}
		})
		run := cluster.submitRun(t, model.writeScenario(t, 3,
			`{"id":"zed","x":16,"y":18,"public":"edge","private":"hidden"}`,
			`{"id":"eve","x":10,"y":10,"private":{"goal": "pier"}}`,
			`{"id":"Far","x":90,"y":90}`))
		run.waitAndExport()

		bodies, keys := map[string]string{}, map[string]bool{}
		for _, call := range model.getCalls() {
			require.Equal(t, "POST /step application/json",
				call.request.Method+" "+call.request.URL.Path+" "+call.request.Header.Get("Content-Type"))
			bodies[fmt.Sprint(call.Agent.ID, call.Step)], keys[call.getIdempotencyKey()] = call.body, true
		}
		require.Len(t, model.getCalls(), 9)
		require.Len(t, keys, 9)
		prefix := `{"run":"` + run.id + `","seed":42,"step":1,`
		require.Equal(t, prefix+
			`"agent":{"id":"eve","x":10,"y":10,"public":null,"private":{"goal":"pier"}},`+
			`"neighbors":[{"id":"zed","x":16,"y":18,"public":"edge"}]}`,
			bodies["eve1"])
		require.Equal(t, prefix+`"agent":{"id":"Far","x":90,"y":90,"public":null,"private":null},"neighbors":[]}`,
			bodies["Far1"])
		require.Equal(t, bodies["zed2"]+"\n", run.runCommand("input", "zed", "2"))

		require.Equal(t, `{"id":"eve","step":0,"x":10,"y":10,"public":null,"private":{"goal":"pier"},"output":null}
{"id":"eve","step":1,"x":12,"y":10,"public":{"b":1.0E+2,"b":"\u0041 <\/"},"private":{"goal":"pier"},"output":[-0]}
{"id":"eve","step":2,"x":12,"y":10,"public":{"b":1.0E+2,"b":"\u0041 <\/"},"private":{"goal":"pier"},"output":null}
{"id":"eve","step":3,"x":12,"y":10,"public":null,"private":null,"output":null}
`, run.runCommand("export", "--agent", "eve"))
		require.Equal(t, 7.5, run.getStatus().Usage["tokens"])
	})
}

func TestNeighborsFollowTheMetricAndMaxNeighbors(t *testing.T) {
	t.Parallel()
	for setting, expected := range map[string]string{
		"metric=euclidean": "[{edge} {near} {tie1} {tie2}]",
		"metric=chebyshev": "[{corner} {edge} {near} {outside} {tie1} {tie2}]",
		"max_neighbors=2":  "[{near} {tie1}]",
	} {
		var actual atomic.Value
		model := startModel(t, func(call *call) {
			if call.Agent.ID == "self" {
				actual.Store(fmt.Sprint(call.Neighbors))
			}
			respondIdle(call)
		})
		getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 1,
			`{"id":"self","x":50,"y":50}`, `{"id":"near","x":50,"y":50}`, `{"id":"tie2","x":53,"y":54}`,
			`{"id":"tie1","x":45,"y":50}`,
			`{"id":"edge","x":56,"y":58}`, `{"id":"outside","x":60,"y":51}`, `{"id":"corner","x":40,"y":40}`,
			`{"id":"far","x":61,"y":50}`,
		), "--set", setting).waitAndExport()
		require.Equal(t, expected, actual.Load(), setting)
	}
}

func buildJSONString(byteCount int, filler string) string {
	return `"` + strings.Repeat(filler, byteCount-2) + `"`
}

func TestValuesOfTheMaximumSizeReachTheModelAndTheExport(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		buildState := func(filler string) string {
			return `"public":` + buildJSONString(16<<10, filler) + `,"private":` + buildJSONString(1<<20, filler)
		}
		output := `,"output":` + buildJSONString(1<<20, "o")
		model := startModel(t, func(call *call) {
			if call.Step == 2 {
				call.sendResponse(http.StatusOK, "{  "+buildState("2")+output+"  }")
			} else {
				respondIdle(call)
			}
		})
		run := cluster.submitRun(t, model.writeScenario(t, 3,
			`{"id":"a","x":0,"y":0,`+buildState("0")+`}`, `{"id":"b","x":0,"y":0,`+buildState("0")+`}`))
		var expected strings.Builder
		for step, state := range []string{
			buildState("0") + `,"output":null`, buildState("0") + `,"output":null`,
			buildState("2") + output, buildState("2") + `,"output":null`,
		} {
			for _, id := range "ab" {
				fmt.Fprintf(&expected, `{"id":"%c","step":%d,"x":0,"y":0,%s}`+"\n", id, step, state)
			}
		}
		require.True(t, expected.String() == run.waitAndExport(), "the export differs")
		for _, call := range model.getCalls() {
			filler := []string{1: "0", 2: "0", 3: "2"}[call.Step]
			require.True(t, strings.Contains(call.body, buildState(filler)), "own state in the request of step %d",
				call.Step)
			require.True(t, strings.HasSuffix(call.body, buildJSONString(16<<10, filler)+"}]}"),
				"neighbor in the request of step %d", call.Step)
		}
	})
}

// requireSameCall requires that all calls are attempts with one body and one Idempotency-Key.
func requireSameCall(t *testing.T, calls []*call) {
	attemptTokens := map[string]bool{}
	for _, call := range calls {
		require.Equal(t, calls[0].body, call.body)
		require.NotEmpty(t, call.getIdempotencyKey())
		require.Equal(t, calls[0].getIdempotencyKey(), call.getIdempotencyKey())
		require.Empty(t, call.request.Header.Get("Outstep-Previous-Error"))
		attemptTokens[call.request.Header.Get("Outstep-Attempt")] = true
	}
	require.Len(t, attemptTokens, len(calls))
}

func TestFailedCallsAreRetriedWithTheSameKey(t *testing.T) {
	t.Parallel()
	failures := map[string]func(*call){
		"timeout": func(call *call) { call.waitForRelease(nil) },
		"connection lost": func(call *call) {
			call.Header().Set("Content-Length", "100")
			call.sendResponse(http.StatusOK, `{}`)
		},
	}
	for _, status := range []int{408, 409, 429, 500, 502, 503, 504} {
		failures[fmt.Sprint(status)] = func(call *call) { call.sendResponse(status, `{}`) }
	}
	var agentLines []string
	for id := range failures {
		agentLines = append(agentLines, fmt.Sprintf(`{"id":%q,"x":0,"y":0}`, id))
	}
	model := startModel(t, func(call *call) {
		if call.attemptIndex < 2 {
			failures[call.Agent.ID](call)
		} else {
			call.sendResponse(http.StatusOK, `{"output":"valid"}`)
		}
	})
	export := getSharedCluster(t, 1).
		submitRun(t, model.writeScenario(t, 1, agentLines...), "--set", "model.timeout=500ms").
		waitAndExport()
	require.Equal(t, len(failures), strings.Count(export, `"valid"`))
	callsByAgent := map[string][]*call{}
	for _, call := range model.getCalls() {
		callsByAgent[call.Agent.ID] = append(callsByAgent[call.Agent.ID], call)
	}
	for _, calls := range callsByAgent {
		requireSameCall(t, calls)
	}
}

func TestRetryAfterIsHonoredAndLastErrorShowsTheMessage(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		if call.attemptIndex == 0 {
			call.Header().Set("Retry-After", "2")
			call.sendResponse(http.StatusTooManyRequests, `{"error":"quota of the day is used up"}`)
			return
		}
		call.waitForRelease(release)
		respondIdle(call)
	})
	run := getSharedCluster(t, 1).submitRun(t, model.writeScenario(t, 1, buildAgentLines(1)...))
	waitUntil(t, "last_error is set", func() bool { return run.getStatus().LastError != "" })
	require.Contains(t, run.runCommand("status"), "quota of the day is used up")
	close(release)
	run.runCommand("wait")
	calls := model.getCalls()
	require.GreaterOrEqual(t, calls[1].arrivalTime.Sub(calls[0].arrivalTime), 2*time.Second)
}

func TestOnlyFailuresThatMayBeBilledPauseTheRun(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	submitFailingRun := func(status int) (*mockModel, *run) {
		model := startModel(t, func(call *call) { call.sendResponse(status, "out of memory") })
		return model, getSharedCluster(t, 1).
			submitRun(t, model.writeScenario(t, 1, buildAgentLines(1)...), "--set", "model.retry_timeout=1ms")
	}
	unbilledModel, unbilledRun := submitFailingRun(http.StatusServiceUnavailable)
	billedModel, billedRun := submitFailingRun(http.StatusInternalServerError)

	billedRun.startCommand("wait").requireExit(1, "paused", `"a00"`, "step 1", "out of memory")
	require.Len(t, billedModel.getCalls(), 10)
	requireSameCall(t, billedModel.getCalls())
	unbilledModel.waitForCalls(t, 11)
	require.Equal(t, "running", unbilledRun.getStatus().State)
	unbilledRun.runCommand("cancel")
}

func TestInvalidResponsesAreRetriedWithANewKey(t *testing.T) {
	t.Parallel()
	invalidBodies := map[string]string{
		"malformed": `{"x":`, "empty": ``, "array": `[]`, "trailing data": `{} {}`, "unknown key": `{"error":"no"}`,
		"uppercase key": `{"X":1}`,
		"fraction":      `{"x":1.5}`, "string coordinate": `{"x":"1"}`, "null coordinate": `{"y":null}`,
		"too fast": `{"x":2,"y":1}`, "outside": `{"x":-1}`, "invalid UTF-8": "{\"output\":\"\xff\"}",
		"text usage":    `{"usage":{"tokens":"1"}}`,
		"large public":  `{"public":` + buildJSONString(16<<10+1, "x") + `}`,
		"large private": `{"private":` + buildJSONString(1<<20+1, "x") + `}`,
		"large output":  `{"output":` + buildJSONString(1<<20+1, "x") + `}`,
		"201":           `{}`, "307": `{}`, "400": `{}`, "401": `{}`, "404": `{}`,
	}
	var agentLines []string
	for id := range invalidBodies {
		agentLines = append(agentLines, fmt.Sprintf(`{"id":%q,"x":0,"y":0}`, id))
	}
	model := startModel(t, func(call *call) {
		status, body := http.StatusOK, `{"output":"valid"}`
		if call.attemptIndex == 0 {
			_, _ = fmt.Sscan(call.Agent.ID, &status)
			body = invalidBodies[call.Agent.ID]
			call.Header().Set("Location", "/step")
		}
		call.sendResponse(status, body)
	})
	export := getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 1, agentLines...)).waitAndExport()
	require.Equal(t, len(invalidBodies),
		strings.Count(export, `"step":1,"x":0,"y":0,"public":null,"private":null,"output":"valid"`), export)
	keys := map[string]bool{}
	for _, call := range model.getCalls() {
		keys[call.getIdempotencyKey()] = true
		require.Equal(t, call.attemptIndex == 1, call.request.Header.Get("Outstep-Previous-Error") != "", call.Agent.ID)
	}
	require.Len(t, keys, 2*len(invalidBodies))
}

func TestInvalidResponsesToOneStepPauseTheRunUntilResume(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var isFixed atomic.Bool
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "a01" && call.Step == 2 && !isFixed.Load() {
			call.sendResponse(http.StatusOK, "{\"x\":77,\"output\":\"\u009b2J\"}")
		} else {
			respondIdle(call)
		}
	})
	run := getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 2, buildAgentLines(2)...))
	run.startCommand("wait").requireExit(1, "paused", `"a01"`, "step 2", "max_speed", "model.max_skipped_steps")
	run.requireHTTPError("/agents/a01/steps/2", http.StatusConflict, "not_saved_yet")
	calls := slices.DeleteFunc(model.getCalls(), func(call *call) bool {
		return call.Agent.ID != "a01" || call.Step != 2
	})
	require.InDelta(t, 11, len(calls), 4, "5 own failures, a burst of 1, and the attempts without a witness")
	require.Equal(t, calls[len(calls)-1].body+"\n", run.runCommand("input", "a01", "2", "--json"))
	require.Contains(t, run.runCommand("status"), `{"x":77,"output":"\u009b2J"}`)
	require.NotContains(t, run.runCommand("status", "--json"), "\u009b")

	isFixed.Store(true)
	run.runCommand("resume")
	run.waitAndExport()
	require.Empty(t, run.getStatus().Reason)
}
