package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"outstep/test/fixtures/loopback"

	"github.com/stretchr/testify/require"
)

// countReceivedBytes runs a command through a proxy that accepts only encoding.
// It returns the output and the size of the responses.
func (run *run) countReceivedBytes(encoding, name string, arguments ...string) (output string, byteCount int) {
	var total atomic.Int64
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(&url.URL{Scheme: "http", Host: run.cluster.Servers[0].Address})
		request.Out.Header.Set("Accept-Encoding", encoding)
	}}
	proxy.ModifyResponse = func(response *http.Response) error {
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		total.Add(int64(len(body)))
		response.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	server := loopback.NewServer(proxy)
	defer server.Close()
	arguments = append([]string{name, run.id, "--servers", server.Listener.Addr().String()}, arguments...)
	return runOutstep(run.t, arguments...), int(total.Load())
}

func TestSelectiveReadsTransferLittleMoreThanTheyPrint(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		var lines []string
		for index := range 60 {
			lines = append(lines, fmt.Sprintf(`{"id":"a%02d","x":%d,"y":0,"public":"%04000d","private":"%032000d"}`,
				index, index, index, index))
		}
		model := startModel(t, respondIdle)
		run := cluster.submitRun(t, model.writeScenario(t, 3, lines...), "--set", "max_neighbors=4")
		run.runCommand("wait")
		for _, arguments := range [][]string{
			{"export", "--agent", "a07"}, {"export", "--fields", "id,x,y,latency_us"}, {"input", "a30", "3"},
		} {
			output, byteCount := run.countReceivedBytes("identity", arguments[0], arguments[1:]...)
			require.NotEmpty(t, output)
			require.Less(t, byteCount, len(output)+10_000, arguments)
		}
	})
}

func TestInputRequestsTheStatusOnce(t *testing.T) {
	t.Parallel()
	model := startModel(t, respondIdle)
	run := getSharedCluster(t, 1).submitRun(t, model.writeScenario(t, 3, buildAgentLines(4)...))
	run.runCommand("wait")
	var statusCount atomic.Int64
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(&url.URL{Scheme: "http", Host: run.cluster.Servers[0].Address})
	}}
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path == "/v1/runs/"+run.id && response.StatusCode == http.StatusOK {
			statusCount.Add(1)
		}
		return nil
	}
	server := loopback.NewServer(proxy)
	defer server.Close()
	require.NotEmpty(t, runOutstep(t, "input", run.id, "a01", "3", "--servers", server.Listener.Addr().String()))
	require.EqualValues(t, 1, statusCount.Load())
}

// respondWithWalk appends to a large private value, and declares a walk that neighbors may interrupt.
func respondWithWalk(call *call) {
	var path []string
	for index, x := 0, call.Agent.X; index < 5; index++ {
		x = min(max(x+call.Step%3-1, 0), 99)
		path = append(path, fmt.Sprintf("[%d,%d]", x, call.Agent.Y))
	}
	call.sendResponse(http.StatusOK, fmt.Sprintf(
		`{"public":%d,"private":"%s","output":%d,"idle":{"steps":9,"path":[%s],"wake":%q}}`,
		call.Step/20, strings.Repeat(call.Agent.ID, 1000+call.Step), call.Step, strings.Join(path, ","),
		[]string{"change", "never"}[call.Agent.X%2]))
}

func TestEveryReadAgreesOnARunWithIdleStepsAndDeltas(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		const agentCount, stepCount = 20, 40
		model := startModel(t, respondWithWalk)
		run := cluster.submitRun(t, model.writeScenario(t, stepCount, buildAgentLines(agentCount)...))
		export, calls := run.waitAndExport(), model.getCalls()
		require.Contains(t, run.fetchBody(""), fmt.Sprintf(`"idle_steps":%d,`, agentCount*stepCount-len(calls)))
		require.Less(t, len(calls), agentCount*stepCount/2)

		var snapshots []string
		var agentLines string
		for step := range stepCount + 1 {
			snapshots = append(snapshots, run.fetchBody(fmt.Sprint("/snapshots/", step)))
			agentLines += run.fetchBody(fmt.Sprint("/agents/a04/steps/", step)) + "\n"
		}
		require.Equal(t, strings.Join(snapshots, ""), export)
		require.Equal(t, agentLines, run.runCommand("export", "--agent", "a04", "--agent", "a04"))
		for _, firstStep := range []int{2, 15, 24, 33} { // Most begin within a span and within a path.
			steps := fmt.Sprintf("%d:%d", firstStep, firstStep+4)
			require.Equal(t, strings.Join(snapshots[firstStep:][:5], ""), run.runCommand("export", "--steps", steps))
			run.runCommand("verify", "--steps", steps)
		}
		last := calls[len(calls)-1]
		require.Equal(t, last.body+"\n", run.runCommand("input", last.Agent.ID, fmt.Sprint(last.Step)))

		run.runCommand("verify", "--rerun", "--sample", "7")
		require.Len(t, model.getCalls(), len(calls)+7)
		run.runCommand("verify", "--rerun")
		require.Len(t, model.getCalls(), 2*len(calls)+7)
	})
}

func TestARerunReservesNoBudgetForIdleSteps(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) { call.sendResponse(http.StatusOK, `{"idle":{"steps":99}}`) })
	path := model.writeScenario(t, 50, buildAgentLines(4)...)
	run := getSharedCluster(t, 1).submitRun(t, path, "--set", "model.budget.calls=8")
	run.runCommand("wait")
	run.runCommand("verify", "--rerun")
	require.Contains(t, run.fetchBody(""), `"rerun_usage":{"calls":4}`)
}

func TestASavedIdleStepHasNoInputWhileAnotherAgentCanStillArrive(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "slow" {
			call.waitForRelease(release)
		}
		call.sendResponse(http.StatusOK, `{"idle":{"steps":99,"wake":"never"}}`)
	})
	path := model.writeScenario(t, 9, `{"id":"sleeper","x":0,"y":0}`, `{"id":"slow","x":15,"y":0}`)
	run := getSharedCluster(t, 1).submitRun(t, path)
	run.fetchBody("/agents/sleeper/steps/9?wait=60s")
	require.Contains(t, run.runCommand("input", "sleeper", "3"), `"neighbors":[]`)
	run.startCommand("input", "sleeper", "4").requireExit(1, `waits for step 1 of agent "slow"`)
	close(release)
	run.runCommand("wait")
	require.Contains(t, run.runCommand("input", "sleeper", "4"), `"neighbors":[]`)
}

func TestAnExportFromSeveralServersEqualsACompressedOneFromASingleServer(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		var lines []string
		for index := range 2500 {
			lines = append(lines, fmt.Sprintf(`{"id":"a%d","x":%d,"y":%d}`, index, index%100, index/100))
		}
		model := startModel(t, func(call *call) {
			call.sendResponse(http.StatusOK, fmt.Sprintf(`{"output":%q,"idle":{"steps":9}}`, call.Agent.ID))
		})
		run := cluster.submitRun(t, model.writeScenario(t, 4, lines...), "--set", "radius=0")
		export := run.waitAndExport()
		expected, _ := run.countReceivedBytes("zstd", "export")
		require.Equal(t, 5*len(lines), strings.Count(export, "\n"))
		require.Equal(t, expected, export)
	})
}
