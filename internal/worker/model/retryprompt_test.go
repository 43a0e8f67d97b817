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
	retrySpec, bodies := startTruncatingService(t, 100, 8192, 0)
	for range 2 {
		spec := newCompletionSpec(startFixedService(t, 500, `{"error":{"message":"Failed to parse input at pos 8"}}`))
		failure := requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_INVALID)
		require.Nil(t, callOnNewWorker(t, retrySpec, failure))
	}
	first := <-bodies
	require.Contains(t, first, "could not parse it")
	require.Equal(t, first, <-bodies)
}
