package e2e

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"outstep/test/fixtures/loopback"

	"github.com/stretchr/testify/require"
)

// call is one request that the mock model received, and the writer of its response.
type call struct {
	http.ResponseWriter `json:"-"`

	Step  int
	Agent struct {
		ID   string
		X, Y int
	}
	Neighbors []struct{ ID string }

	request     *http.Request
	body        string
	arrivalTime time.Time
	// attemptIndex counts the earlier calls for the same agent step.
	attemptIndex int
}

func (call *call) sendResponse(status int, body string) {
	call.WriteHeader(status)
	_, _ = io.WriteString(call, body)
}

// waitForRelease returns when release is closed or the worker cancels the call.
func (call *call) waitForRelease(release <-chan struct{}) {
	select {
	case <-release:
	case <-call.request.Context().Done():
	}
}

// delayReplay is for a model that fails a step with an error or a rejection. On a busy machine, its first calls can
// take over 100 ms. An immediate replay then seems cached, so it is no witness, and the next has another seed.
func (call *call) delayReplay() {
	if call.request.Header.Get("Outstep-Attempt-Kind") == "replay" {
		time.Sleep(300 * time.Millisecond)
	}
}

func (call *call) getIdempotencyKey() string { return call.request.Header.Get("Idempotency-Key") }

func respondIdle(call *call) { call.sendResponse(http.StatusOK, `{}`) }

// respondWithChecksum makes the next state depend on every byte of the input but the run id.
func respondWithChecksum(call *call) {
	_, input, _ := strings.Cut(call.body, `"seed"`)
	checksum := int(crc32.ChecksumIEEE([]byte(input)))
	x := min(max(call.Agent.X+checksum%5-2, 0), 99)
	call.sendResponse(http.StatusOK,
		fmt.Sprintf(`{"x":%d,"public":%d,"private":[%d],"output":"step %d"}`, x, checksum, checksum%3, call.Step))
}

type mockModel struct {
	url   string
	mutex sync.Mutex
	calls []*call
}

func startModel(t *testing.T, respond func(*call)) *mockModel {
	model, attemptCounts := &mockModel{}, map[string]int{}
	server := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		received := &call{ResponseWriter: writer, request: request, body: string(body), arrivalTime: time.Now()}
		if err := json.Unmarshal(body, received); err != nil {
			t.Errorf("request body %.1000q: %v", body, err)
		}
		agentStep := fmt.Sprint(received.Step, "/", received.Agent.ID)
		model.mutex.Lock()
		received.attemptIndex = attemptCounts[agentStep]
		attemptCounts[agentStep]++
		model.calls = append(model.calls, received)
		model.mutex.Unlock()
		respond(received)
	}))
	t.Cleanup(func() { server.Config.Close() })
	model.url = server.URL + "/step"
	return model
}

// getCalls returns the calls so far, in order of arrival.
func (model *mockModel) getCalls() []*call {
	model.mutex.Lock()
	defer model.mutex.Unlock()
	return slices.Clone(model.calls)
}

func (model *mockModel) waitForCalls(t *testing.T, callCount int) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the model has %d calls", callCount), func() bool {
		return len(model.getCalls()) >= callCount
	})
}

// writeScenario returns the path of a scenario for the model, with radius 10 and max_speed 2.
func (model *mockModel) writeScenario(t *testing.T, stepCount int, agentLines ...string) string {
	directory := t.TempDir()
	writeFile(t, directory, "agents.jsonl", strings.Join(agentLines, "\n"))
	return writeFile(t, directory, "town.yaml", fmt.Sprintf(`seed: 42
steps: %d
world: {width: 100, height: 100}
radius: 10
max_speed: 2
agents: {file: agents.jsonl}
model:
  kind: http
  url: %s
`, stepCount, model.url))
}

// buildAgentLines returns agents a00, a01, ... that are 7 apart, in rows of 10.
func buildAgentLines(agentCount int) (lines []string) {
	for index := range agentCount {
		lines = append(lines, fmt.Sprintf(`{"id":"a%02d","x":%d,"y":%d}`, index, index%10*7, index/10*7))
	}
	return lines
}

// addSettings adds lines of top-level keys to the scenario.
func addSettings(t *testing.T, path string, lines ...string) {
	require.NoError(t, os.Rename(editScenario(t, path, "radius:", strings.Join(lines, "\n")+"\nradius:"), path))
}

// editScenario writes a copy of the scenario beside it, with oldText replaced, and returns its path.
func editScenario(t *testing.T, path, oldText, newText string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), oldText)
	return writeFile(t, filepath.Dir(path), "edited.yaml", strings.Replace(string(content), oldText, newText, 1))
}
