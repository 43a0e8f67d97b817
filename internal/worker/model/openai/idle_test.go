package openai

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// computeIdleStep returns the completion request and the idle key of the response, for an agent at (10, 10).
func computeIdleStep(t *testing.T, maxIdleSteps int32, private, content string) (request, idle string, err error) {
	spec := newTestSpec("{{with .Destination}}walking{{else}}standing{{end}}")
	spec.Model.Openai.MaxIdleSteps, spec.Model.Openai.StructuredOutput = maxIdleSteps, true
	adapter, err := NewAdapter(spec)
	require.NoError(t, err)
	agent := world.Agent{ID: "ada", Position: world.Position{X: 10, Y: 10}, Private: []byte(private)}
	body, pending, err := adapter.BuildRequest(&world.Request{Step: 1, Agent: agent}, "")
	require.NoError(t, err)
	response, _, err := pending.BuildResponse(
		fmt.Appendf(nil, `{"choices":[{"finish_reason":"stop","message":{"content":%q}}]}`, content))
	var fields struct{ Idle json.RawMessage }
	if err == nil {
		require.NoError(t, json.Unmarshal(response, &fields))
	}
	return string(body), string(fields.Idle), err
}

func TestBuildResponse_DeclaresTheWalkAndWaitOfASilentAgentIdle(t *testing.T) {
	const walking = `{"destination":{"x":20,"y":10}}`
	for _, test := range []struct{ private, content, expected string }{
		{`null`, walking, `{"steps":3,"path":[[16,10],[19,10],[20,10]]}`},
		{walking, `{"wait":1.0}`, `{"steps":4,"path":[[16,10],[19,10],[20,10]]}`},
		{`null`, `{"destination":{"x":10,"y":49}}`, `{"steps":5,"path":[[10,16],[10,19],[10,22],[10,25],[10,28]]}`},
		{`null`, `{"wait":2}`, `{"steps":2}`},
		{`null`, `{"wait":1e30}`, `{"steps":5}`},
		{`null`, `{"destination":{"x":13,"y":10},"wait":null}`, ``},
		{walking, `{"say":"Hello.","wait":3}`, ``},
	} {
		_, idle, err := computeIdleStep(t, 5, test.private, test.content)
		require.NoError(t, err, test.content)
		require.Equal(t, test.expected, idle, test.content)
	}
}

func TestBuildResponse_RefusesAnInvalidWait(t *testing.T) {
	for content, expected := range map[string]string{
		`{"wait":-1}`: `"wait" must be`, `{"wait":1.5}`: `"wait" must be`, `{"wait":"3"}`: `"wait" must be`,
		`{"sleep":3}`:                 `"remember" and "wait"`,
		"{\"say\":\"\"}\n\"wait\": 3": "must be the whole reply",
	} {
		_, _, err := computeIdleStep(t, 5, `null`, content)
		require.ErrorContains(t, err, expected, content)
	}
}

func TestBuildRequest_ShowsNoDestinationAfterAnArrivalInAnIdleStep(t *testing.T) {
	request, _, err := computeIdleStep(t, 5, `{"destination":{"x":10,"y":10}}`, `{"wait":0}`)
	require.NoError(t, err)
	require.Contains(t, request, `"content":"standing"`)
	require.Contains(t, request, `\"wait\": 0 to 5`)
	require.Contains(t, request, `"wait":{"type":"integer","minimum":0,"maximum":5}},`+
		`"required":["say","destination","remember","wait"]`)
}

func TestAdapter_KnowsNoIdleStepsByDefault(t *testing.T) {
	request, idle, err := computeIdleStep(t, 0, `{"destination":{"x":10,"y":10}}`,
		`{"destination":{"x":90,"y":10}}`)
	require.NoError(t, err)
	require.Empty(t, idle)
	require.Contains(t, request, `"content":"walking"`)
	require.NotContains(t, request, "wait")
	_, _, err = computeIdleStep(t, 0, `null`, `{"wait":3}`)
	require.ErrorContains(t, err, `unknown key "wait"; expected only "say", "destination" and "remember"`)
}
