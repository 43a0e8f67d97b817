package model

import (
	"fmt"
	"net/http"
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

func TestCompletion_ReportsAFallbackThatLiteLLMDeclares(t *testing.T) {
	for _, test := range []struct {
		fallbackCount, group, bodyName, expectedName string
		isFallback                                   bool
	}{
		{"0", "alias", "large", "large", false},
		{"1", "large", "large", "large", false}, // another deployment of the same model
		{"1", "small", "small-2027", "small-2027", true},
		{"2", "small", "large", "small", true},
	} {
		spec := newCompletionSpec(startService(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("x-litellm-attempted-fallbacks", test.fallbackCount)
			writer.Header().Set("x-litellm-model-group", test.group)
			fmt.Fprint(writer, formatCompletion(greeting, fmt.Sprintf(`"model":%q`, test.bodyName)))
		}).URL)
		spec.Model.Openai.Model = "large"
		result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		require.Equal(t, test.isFallback, result.IsFallback, test)
		require.Equal(t, test.expectedName, result.ServedModel, test)
	}
}
