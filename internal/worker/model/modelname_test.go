package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestCompletion_RendersTheModelNameForEachAgent(t *testing.T) {
	spec, requests := startCompletionService(t, greeting)
	spec.Model.Openai.Model = `{{if eq .Agent.ID "ada"}}large{{else}}small{{end}}-{{.Agent.Private.goal}}`
	result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.Equal(t, "large-market", (<-requests).Model)
	require.Equal(t, "large-market", result.RequestedModel)
	require.Equal(t, "mock", result.ServedModel)

	spec.Model.Openai.Model = `{{if eq .Agent.ID "bo"}}large{{end}}`
	failure := requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_FATAL)
	require.Contains(t, failure.Message, "model.openai.model gives a name of 0 bytes")
}

func TestCompletion_OutputOmitsAModelThatTheResponseDoesNotName(t *testing.T) {
	for _, member := range []string{`"id":""`, `"model":null`, `"model":7`} {
		spec := newCompletionSpec(startFixedService(t, 200, formatCompletion(greeting, member)))
		result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		require.NotContains(t, string(result.Output), "model")
	}
}

func TestCompletion_NamesTheRequestedModelAfterAFailure(t *testing.T) {
	spec, _ := startCompletionService(t, "no action")
	result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
	require.Error(t, err)
	require.Equal(t, spec.Model.Openai.Model, result.RequestedModel)
}
