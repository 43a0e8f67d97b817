package model

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
	"outstep/test/openaitest"
)

func newWordAttempt(wordCount int) Attempt { return newTextAttempt([]string{"market, "}, wordCount) }

// startCountingServer returns a worker whose server reports getUsage of a prompt's true count. A word of
// newWordAttempt has two tokens, a word of padding has one, and the instructions have none.
func startCountingServer(t *testing.T, getUsage func(promptTokens int) string) *Caller {
	respond := func(writer http.ResponseWriter, request *openaitest.Request) {
		prompt := request.Messages[1].Content
		usage := getUsage(2*strings.Count(prompt, "market,") + strings.Count(prompt, " the"))
		fmt.Fprint(writer, formatCompletion(`{"say":"whole"}`, `"usage":{"completion_tokens":5,`+usage+`}`))
	}
	spec := newCompletionSpec(startService(t, openaitest.NewHandler(respond).ServeHTTP).URL + "/v1")
	spec.Model.Openai.Prompt = "{{.Agent.Private.text}}"
	return newTestCaller(t, spec, nil)
}

// expectedCount includes the refused reply. TestCompletion_AcceptsNoCutAtALoweredContext covers the others.
func TestCompletion_RefusesATokenCountThatStopsGrowingWithThePrompt(t *testing.T) {
	for _, test := range []struct{ contextTokens, keptTokens, expectedCount int }{
		{2048, 2048, 5}, {3000, 2744, 1}, {4096, 2500, 1},
	} {
		var isLowered atomic.Bool
		caller := startCountingServer(t, func(count int) string {
			if isLowered.Load() && count >= test.contextTokens {
				count = test.keptTokens
			}
			return fmt.Sprintf(`"prompt_tokens":%d`, count)
		})
		var failure *Error
		wordCount, cutCount := 490, 0
		for failure == nil && cutCount < 20 {
			if wordCount += 10; 2*wordCount >= test.contextTokens {
				isLowered.Store(true) // The earlier probes have found a longer context.
				cutCount++
			}
			_, failure = runStep(t, newWordAttempt(wordCount), caller)
		}
		require.ErrorContains(t, failure, "truncated the prompt", "%+v", test)
		require.Equal(t, test.expectedCount, cutCount, "%+v", test)

		requireTruncationError(t, newWordAttempt(wordCount), caller) // a resume without a fix
		requireWholeReply(t, newWordAttempt(300), caller)
		isLowered.Store(false)
		requireWholeReply(t, newWordAttempt(wordCount), caller)
		requireWholeReply(t, newWordAttempt(test.keptTokens/2), caller)
	}
}

func TestCompletion_RefusesACutOfAFewTokensOrBehindCachedTokens(t *testing.T) {
	for _, test := range []struct{ wordCount, keptTokens, cachedTokens int }{
		{2050, 4095, 0}, {2614, 2048, 1024}, {1074, 2048, 1024}, {1550, 3000, 0}, {3122, 6144, 6000},
	} {
		for _, hasEarlierCall := range []bool{false, true} {
			caller := startCountingServer(t, func(count int) string {
				count = min(count, test.keptTokens)
				return fmt.Sprintf(`"prompt_tokens":%d,"prompt_tokens_details":{"cached_tokens":%d}`,
					count, min(count, test.cachedTokens))
			})
			if hasEarlierCall {
				requireWholeReply(t, newWordAttempt(975), caller)
			}
			_, failure := runStep(t, newWordAttempt(test.wordCount), caller)
			require.NotNil(t, failure, "%+v", test)
			require.Equal(t, pb.Outcome_OUTCOME_FATAL, failure.Outcome)
			require.Contains(t, failure.Message, "truncated the prompt")
			require.True(t, failure.MayBeBilled())
			require.NotEmpty(t, failure.Usage)
		}
	}
}

func TestCompletion_AcceptsAFixedCharge(t *testing.T) {
	caller := startCountingServer(t, func(int) string { return `"prompt_tokens":1000` })
	requireWholeReply(t, newWordAttempt(40), caller) // This prompt has fewer bytes than the reported tokens.
	var failure *Error
	for wordCount := 50; wordCount < 240 && failure == nil; wordCount += 10 {
		_, failure = runStep(t, newWordAttempt(wordCount), caller)
	}
	require.Nil(knownbug.ExpectFailure(t), failure)
}
