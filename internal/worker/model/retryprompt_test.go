package model

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/test/openaitest"
)

// The retry after OUTCOME_FAILED has the same previous error, and so the same seed and prompt.
func TestCompletion_AReplyThatTheServerAbortedIsAFailure(t *testing.T) {
	for finishReason, content := range map[string]any{
		"abort": greeting, "ERROR": nil, "insufficient_system_resource": `{"say`,
	} {
		spec := newCompletionSpec(startService(t, func(writer http.ResponseWriter, _ *http.Request) {
			openaitest.WriteCompletion(writer, content, finishReason)
		}).URL)
		spec.Model.Openai.Revision = openai.LatestRevision
		require.NotEmpty(t, requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_FAILED).Usage)
	}
}

func TestCompletion_TheRetryOfAnUnparsedReplyDoesNotDependOnItsURL(t *testing.T) {
	retrySpec, requests := startCompletionService(t, greeting)
	retrySpec.Model.Openai.Revision = openai.LatestRevision
	for range 2 {
		spec := newCompletionSpec(startFixedService(t, 500, `{"error":{"message":"Failed to parse input at pos 8"}}`))
		failure := requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_INVALID)
		attempt := newTestAttempt()
		attempt.PreviousError = failure.Message
		_, err := newTestCaller(t, retrySpec, nil).Call(t.Context(), attempt)
		require.NoError(t, err)
	}
	first, second := <-requests, <-requests
	require.Contains(t, first.Messages[1].Content, "could not parse it")
	first.Header, second.Header = nil, nil
	require.Equal(t, first, second)
}
