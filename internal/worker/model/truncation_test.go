package model

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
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
		{2048, 2048, 1}, {3000, 2744, 1}, {4096, 2500, 1},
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

func TestCompletion_RepeatsNoWholePromptThatHasAUsualContextsCount(t *testing.T) {
	callCount := 0
	caller := startCountingServer(t, func(count int) string {
		callCount++
		return fmt.Sprintf(`"prompt_tokens":%d`, count)
	})
	for range 5 {
		requireWholeReply(t, newWordAttempt(1024), caller)
	}
	require.Equal(t, 5+1, callCount, "the steps, and one search probe")
}

func TestCompletion_RefusesAFixedCountThatIsAUsualContext(t *testing.T) {
	caller := startCountingServer(t, func(int) string { return `"prompt_tokens":2048` })
	requireWholeReply(t, newWordAttempt(40), caller)
	requireTruncationError(t, newWordAttempt(1100), caller)
}

func TestCompletion_AcceptsAFixedCharge(t *testing.T) {
	for _, fixedCount := range []int{250, 300, 1000, 2000, 5000} {
		for _, wordCounts := range [][]int{{40, 50, 100, 150, 200, 230, 600}, {600, 40, 610}, {8000, 9000}} {
			callCount := 0
			getUsage := func(int) string {
				callCount++
				return fmt.Sprintf(`"prompt_tokens":%d`, fixedCount)
			}
			workers := []*Caller{startCountingServer(t, getUsage), startCountingServer(t, getUsage)}
			for _, wordCount := range wordCounts {
				requireWholeReply(t, newWordAttempt(wordCount), workers...)
				requireWholeReply(t, newWordAttempt(wordCount), workers[0])
			}
			callCount = 0
			requireWholeReply(t, newWordAttempt(10_000), workers[0])
			require.Equal(t, 1, callCount, "calls for a fixed count of %d after %v", fixedCount, wordCounts)
		}
	}
}

func TestCompletion_RefusesAServerThatCutsEveryPromptToOneCount(t *testing.T) {
	for _, keptTokens := range []int{250, 300, 1000, 2000} {
		for _, wordCount := range []int{1100, 8000} {
			var isFixed atomic.Bool
			caller := startCountingServer(t, func(count int) string {
				if isFixed.Load() || count > keptTokens {
					count = keptTokens
				}
				return fmt.Sprintf(`"prompt_tokens":%d`, count)
			})
			requireTruncationError(t, newWordAttempt(wordCount), caller)

			isFixed.Store(true)
			requireWholeReply(t, newWordAttempt(wordCount), caller)
			isFixed.Store(false)
			requireWholeReply(t, newWordAttempt(100), caller) // Another count ends the exemption.
			requireTruncationError(t, newWordAttempt(wordCount), caller)
		}
	}
}

func TestCompletion_AppliesADeclaredContextToAFixedCount(t *testing.T) {
	for _, fixedCount := range []int{90, 1000} {
		usage := fmt.Sprintf(`"usage":{"prompt_tokens":%d,"completion_tokens":20}`, fixedCount)
		spec := newCompletionSpec(startFixedService(t, 200, formatCompletion(greeting, usage)))
		spec.Model.Openai.Prompt, spec.Model.Openai.ContextTokens = strings.Repeat("word ", 3000), 2048
		requireTruncationError(t, newTestAttempt(), newTestCaller(t, spec, nil))
	}
}
