//go:build linux

package knownbugs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/knownbug"
)

const secret = "sk-test-0a1b2c3d4e5f60718293"

func TestEchoedCredentialIsRedacted(t *testing.T) {
	for name, testCase := range map[string]struct {
		// userInfo, query and header are parts of the worker's model address.
		userInfo, query, header string
		isOpenAI                bool
		statusCode              int
		response                object
	}{
		"Output":   {header: "Authorization: Bearer " + secret, statusCode: 200, response: object{"output": secret}},
		"Cookie":   {header: "Cookie: id=" + secret + "; v=1", statusCode: 403, response: object{"error": secret}},
		"UserName": {userInfo: secret + ":x@", statusCode: 401, response: object{"error": secret}},
		"Completion": {
			query: "?key=" + secret, isOpenAI: true, statusCode: 200,
			response: buildCompletion(`{"say":"` + secret + `"}`),
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			model := startModel(t, func(call *modelCall) any {
				call.statusCode = testCase.statusCode
				return testCase.response
			})
			settings := model.buildHTTPSettings(nil)
			if testCase.isOpenAI {
				settings = model.buildOpenAISettings(nil)
			}
			url := strings.Replace(model.url, "//", "//"+testCase.userInfo, 1) + testCase.query
			w.environment = append(w.environment, "OUTSTEP_MODEL_URL="+url, "OUTSTEP_MODEL_HEADERS="+testCase.header)
			path := w.writeScenario("town", buildScenario(buildAgents(1, nil), 1, settings))
			result := w.tryCommand("run", path, "--workers", "1")
			require.Positive(t, model.callCount.Load(), result.stderr)
			stored := w.getStatus("town").Reason + w.runCommand("export", "town")
			require.NotContains(t, stored, secret)
		})
	}
}

// submitModelURL returns the stored spec of a run with this model.url, or "" if the run is refused.
func submitModelURL(t *testing.T, url string) string {
	c := startServers(t, cluster.Config{})
	scenario := buildScenario(buildAgents(1, nil), 1, object{"kind": "http", "url": url})
	if c.tryCommand("submit", c.writeScenario("town", scenario)).exitCode == exitBadInput {
		return ""
	}
	return c.waitForBody(c.Servers[0], "/v1/runs/town/spec")
}

func TestKeyInAModelURLIsNotStored(t *testing.T) {
	for name, suffix := range map[string]string{"Fragment": "#key=", "Semicolon": "?model=a;key="} {
		t.Run(name, func(t *testing.T) {
			require.NotContains(t, submitModelURL(t, cluster.ModelURL+suffix+secret), secret)
		})
	}
}

func TestKeyInThePathOfAModelURLIsNotStored(t *testing.T) {
	require.NotContains(t, submitModelURL(t, cluster.ModelURL+"/"+secret), secret)
}

func TestShortKeyInTheFragmentOfAModelURLIsNotStored(t *testing.T) {
	require.NotContains(t, submitModelURL(t, cluster.ModelURL+"#code=hunter2"), "hunter2")
}

func TestKeyThatLooksLikeAnEndpointIDIsNotStored(t *testing.T) {
	const key = "0a1b2c3d4e5f60718293a4b5c6d7e8f9"
	require.NotContains(knownbug.ExpectFailure(t), submitModelURL(t, cluster.ModelURL+"/"+key), key)
}
