package model

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/test/openaitest"
)

func TestCompletion_NamesAllowProseToTheUserAndNotToTheModel(t *testing.T) {
	spec, requests := startCompletionService(t, "Sure! "+greeting)
	failure := requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_INVALID)
	require.Contains(t, failure.Message, "model.openai.allow_prose")
	<-requests

	spec.Model.Openai.AllowProse = true
	attempt := newTestAttempt()
	attempt.PreviousError = failure.Message
	_, err := newTestCaller(t, spec, nil).Call(t.Context(), attempt)
	require.NoError(t, err)
	require.Regexp(t, "must be the whole reply, without other text$", (<-requests).Messages[1].Content)
}

func TestCompletion_NamesStructuredOutputIfTheServerMishandlesTheSchema(t *testing.T) {
	for body, status := range map[string]int{
		`{"error":{"message":"For 'integer' type, property 'minimum' is not supported"}}`:     400,
		`{"error":{"message":"Unknown name \"additionalProperties\""}}`:                       400,
		`{"detail":"anyOf is not allowed"}`:                                                   422,
		`{"error":{"message":"Failed to initialize samplers: cannot parse the grammar"}}`:     500,
		`{"choices":[{"finish_reason":"tool_calls","message":{"tool_calls":[{}]}}]}`:          200,
		`{"choices":[{"finish_reason":"tool_calls","message":{"content":"{\"say\":\"\"}"}}]}`: 200,
		`{"choices":[{"finish_reason":"stop","message":{"reasoning":"{\"say\":\"\"}"}}]}`:     200,
	} {
		caller := newTestCaller(t, newCompletionSpec(startFixedService(t, status, body)), nil)
		_, err := caller.Call(t.Context(), newTestAttempt())
		require.ErrorContains(t, err, "model.openai.structured_output=false", body)
	}
}

func TestCompletion_EachRetryOfJSONThatTheServerRejectedHasAnotherSeed(t *testing.T) {
	requests := make(chan *openaitest.Request, 1)
	handler := openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		requests <- request
		writer.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(writer, `{"error":{"message":"invalid","code":"json_validate_failed","failed_generation":"{"}}`)
	})
	spec := newCompletionSpec(startService(t, handler.ServeHTTP).URL + "/v1")
	spec.Model.Openai.Revision = openai.LatestRevision
	attempt, seeds := newTestAttempt(), map[int64]bool{}
	for range 3 {
		_, err := newTestCaller(t, spec, nil).Call(t.Context(), attempt)
		attempt.PreviousError = requireOutcome(t, err, pb.Outcome_OUTCOME_INVALID).Message
		seeds[*(<-requests).Seed] = true
	}
	require.Len(t, seeds, 3)
}
