package model

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
)

// startTruncatingService returns the spec of a run whose prompt has promptTokens, and the bodies of its requests.
func startTruncatingService(t *testing.T, promptTokens, contextTokens, cachedTokens int) (*pb.RunSpec, chan string) {
	bodies := make(chan string, 16)
	spec := newCompletionSpec(startService(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body)
		count := min(promptTokens+2*strings.Count(string(body), " the the"), contextTokens)
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprint(writer, formatCompletion(greeting, fmt.Sprintf(
			`"usage":{"prompt_tokens":%d,"prompt_tokens_details":{"cached_tokens":%d}}`, count, cachedTokens)))
	}).URL)
	spec.Model.Openai.Revision = openai.LatestRevision
	spec.Model.Openai.Prompt = strings.Repeat("lighthouse ", promptTokens/2)
	return spec, bodies
}

// callOnNewWorker returns the attempt's failure, or nil.
func callOnNewWorker(t *testing.T, spec *pb.RunSpec, previous *Error) (failure *Error) {
	attempt := newTestAttempt()
	attempt.PreviousError = cmp.Or(previous, &Error{}).Message
	if _, err := newTestCaller(t, spec, nil).Call(t.Context(), attempt); err != nil {
		require.ErrorAs(t, err, &failure)
		require.True(t, failure.MayBeBilled())
		require.NotEmpty(t, failure.Usage)
	}
	return failure
}

func TestCompletion_ProbeRefusesAMildTruncationUntilTheContextIsRaised(t *testing.T) {
	for contextTokens, cachedTokens := range map[int]int{2048: 1024, 3000: 0, 4095: 0, 6144: 6000} {
		spec, _ := startTruncatingService(t, contextTokens+100, contextTokens, cachedTokens)
		suspected := callOnNewWorker(t, spec, nil)
		require.NotNil(t, suspected, contextTokens)
		failure := callOnNewWorker(t, spec, suspected)
		require.Equal(t, pb.Outcome_OUTCOME_FATAL, failure.Outcome)
		require.Contains(t, failure.Message, "truncated the prompt")

		spec, _ = startTruncatingService(t, contextTokens+100, 2*contextTokens, cachedTokens)
		failure = callOnNewWorker(t, spec, suspected)
		require.False(t, failure.IsTruncationProbe, "a longer context must not confirm the truncated count")
		require.Nil(t, callOnNewWorker(t, spec, failure))
	}
}

func TestCompletion_ProbeOfAnHonestServerEndsWithTheOriginalRequest(t *testing.T) {
	for _, message := range []string{"", "reply 2: " + strings.Repeat("x", maxMessageBytes-9)} {
		spec, bodies := startTruncatingService(t, 2048, 8192, 0)
		failure := &Error{Message: message}
		for range 2 {
			failure = callOnNewWorker(t, spec, failure)
			require.NotNil(t, failure)
			require.True(t, failure.IsTruncationProbe)
		}
		require.Nil(t, callOnNewWorker(t, spec, failure))
		original := <-bodies
		require.NotEqual(t, original, <-bodies)
		require.Equal(t, original, <-bodies)
	}
}

func TestCompletion_OneProbeCoversTheLaterCallsOfAWorker(t *testing.T) {
	spec, _ := startTruncatingService(t, 2048, 8192, 0)
	caller, attempt := newTestCaller(t, spec, nil), newTestAttempt()
	for range 2 {
		_, err := caller.Call(t.Context(), attempt)
		attempt.PreviousError = requireOutcome(t, err, pb.Outcome_OUTCOME_INVALID).Message
	}
	_, err := caller.Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
}

func TestCompletion_ProbeRefusesATruncationOfTextWithShortTokens(t *testing.T) {
	spec, _ := startTruncatingService(t, 2200, 2048, 0)
	spec.Model.Openai.Prompt = strings.Repeat("Leuchtturm ", 400)
	suspected := callOnNewWorker(t, spec, nil)
	require.NotNil(t, suspected)
	require.Contains(t, callOnNewWorker(t, spec, suspected).Message, "truncated the prompt")
}

func TestCompletion_AProbeThatOverflowsTheContextConfirmsTheCount(t *testing.T) {
	spec, _ := startTruncatingService(t, 3070, 4096, 0)
	suspected := callOnNewWorker(t, spec, nil)
	refusingSpec, attempt := proto.CloneOf(spec), newTestAttempt()
	refusingSpec.Model.Urls = []string{startFixedService(t, 400, `{"error":"maximum context length is 4096 tokens"}`)}
	attempt.PreviousError = suspected.Message
	_, err := newTestCaller(t, refusingSpec, nil).Call(t.Context(), attempt)
	refused := requireOutcome(t, err, pb.Outcome_OUTCOME_INVALID)
	require.True(t, refused.IsTruncationProbe)
	require.Nil(t, callOnNewWorker(t, spec, refused))
}

func TestCompletion_AnOrdinaryHeaderChangesNoErrorThatARetryReads(t *testing.T) {
	probedSpec, _ := startTruncatingService(t, 2048, 8192, 0)
	rejectedSpec, _ := startCompletionService(t, "no object")
	for _, spec := range []*pb.RunSpec{probedSpec, rejectedSpec} {
		_, expected := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
		for _, value := range []string{"token", "reply", "JSON"} {
			variables := environment{urlVariable: spec.Model.Urls[0], headersVariable: "X-Type: " + value}
			_, err := newTestCaller(t, spec, variables).Call(t.Context(), newTestAttempt())
			require.EqualError(t, err, expected.Error())
		}
	}
}
