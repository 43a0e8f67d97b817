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

const (
	greetingEvent = `{"choices":[{"delta":{"content":"{\"say\":\"hi\"}"}}]}`
	stopEvent     = `{"choices":[{"delta":{},"finish_reason":"stop"}]}`
	usageEvent    = `{"choices":[],"usage":{"prompt_tokens":7,"completion_tokens":2}}`
)

func formatEvents(events ...string) string {
	return "data: " + strings.Join(events, "\n\ndata: ") + "\n\n"
}

// startStreamService returns a caller whose server answers with body, in chunks or ended by a close.
func startStreamService(t *testing.T, body string, endsAtClose bool) *Caller {
	spec := newCompletionSpec(startService(t, func(writer http.ResponseWriter, request *http.Request) {
		if endsAtClose {
			writeRawResponse(writer, request, "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n"+body)
			return
		}
		writer.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprint(writer, body)
	}).URL)
	spec.Model.Openai.Stream = true
	return newTestCaller(t, spec, nil)
}

func TestStream_GivesTheSameRecordAsACompletion(t *testing.T) {
	const content = "<think>é😀\n" + testAPIKey + `</think>{"say":"a\nb <c>","remember":"d"}`
	handler := openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		if request.Stream {
			openaitest.WriteStream(writer, request, content, "stop")
		} else {
			openaitest.WriteCompletion(writer, content, "stop")
		}
	})
	spec := newCompletionSpec(startService(t, handler.ServeHTTP).URL + "/v1")
	variables := environment{apiKeyVariable: testAPIKey, baseURLVariable: spec.Model.Urls[0]}
	expected, err := newTestCaller(t, spec, variables).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	spec.Model.Openai.Stream = true
	require.Contains(t, captureRequestBody(t, func(options *pb.OpenAI) { options.Stream = true }),
		`"stream":true,"stream_options":{"include_usage":true}`)
	actual, err := newTestCaller(t, spec, variables).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	actual.Latency = expected.Latency
	require.Equal(t, expected, actual)
	require.Contains(t, string(actual.Output), redactionMarker)
}

func TestStream_ReadsEachServersForm(t *testing.T) {
	const usageAtStop = `{"choices":[{"finish_reason":"stop"}],"usage":{"prompt_tokens":7,"completion_tokens":2}}`
	const earlyUsage = `{"choices":[{"delta":{"content":null}}],"usage":{"prompt_tokens":7}}`
	for _, body := range []string{
		formatEvents(greetingEvent, stopEvent, usageEvent),
		formatEvents(earlyUsage, greetingEvent, usageAtStop, `{"choices":[],"usage":{"total_tokens":0}}`, "[DONE]"),
		formatEvents(greetingEvent, usageEvent, stopEvent, "[DONE]", "ignored"),
		": comment\n\nevent: ping\ndata: now\n\n" + formatEvents(greetingEvent, stopEvent, usageEvent, "[DONE]"),
		strings.ReplaceAll(formatEvents(greetingEvent, stopEvent, usageEvent, "[DONE]"), "\n", "\r\n"),
	} {
		for _, endsAtClose := range []bool{false, true} {
			result, err := startStreamService(t, body, endsAtClose).Call(t.Context(), newTestAttempt())
			require.NoError(t, err, body)
			require.Equal(t, `{"says":"hi"}`, string(result.Public))
			require.Equal(t, "[{tokens 9} {prompt_tokens 7} {completion_tokens 2}]", fmt.Sprint(result.Usage))
		}
	}
}

func TestStream_JoinsReasoningAndNamesTheModelOfTheText(t *testing.T) {
	body := formatEvents(`{"model":"","choices":[]}`, `{"model":"alias","choices":[]}`,
		`{"model":"small","choices":[{"delta":{"reasoning_content":"why","reasoning":"why"}}]}`,
		`{"choices":[{"delta":{"content":[{"type":"thinking","thinking":" not"}]}}]}`,
		`{"model":"small",`+greetingEvent[1:], `{"model":"alias",`+stopEvent[1:], "[DONE]")
	result, err := startStreamService(t, body, false).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.Contains(t, string(result.Output), `"reasoning":"why not"`)
	require.Equal(t, "small", result.ServedModel)
}

func TestStream_AnInterruptedOrSplicedGenerationFailsLikeAnAbortedOne(t *testing.T) {
	const largeEvent = `{"model":"large","choices":[{"delta":{"content":"{\"say\":"}}]}`
	const smallEvent = `{"model":"small","choices":[{"delta":{"content":"\"hi\"}"}}]}`
	const largeReasoningEvent = `{"model":"large","choices":[{"delta":{"reasoning":"why"}}]}`
	for events, expected := range map[string]string{
		formatEvents(greetingEvent):                     "without a finish_reason",
		formatEvents(largeEvent):                        "without a finish_reason",
		formatEvents(largeEvent, smallEvent, stopEvent): `two models, "large" and "small"`,
		formatEvents(largeReasoningEvent, `{"model":"small",`+greetingEvent[1:], stopEvent): "two models",
	} {
		body := events + formatEvents(usageEvent, "[DONE]")
		failure := requireFailure(t, startStreamService(t, body, false), pb.Outcome_OUTCOME_FAILED)
		require.Contains(t, failure.Message, expected)
		require.Equal(t, "[{tokens 9} {prompt_tokens 7} {completion_tokens 2}]", fmt.Sprint(failure.Usage))
	}
	caller := startStreamService(t, formatEvents(greetingEvent, "[DONE]"), false)
	_ = requireFailure(t, caller, pb.Outcome_OUTCOME_FAILED)
}

func TestStream_AReplyThatMayBeCutNeedsItsUsage(t *testing.T) {
	var hasUsage atomic.Bool
	handler := openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		writer.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprint(writer, formatEvents(greetingEvent, stopEvent))
		if hasUsage.Load() {
			count := countTestTokens(request.Messages[1].Content)
			fmt.Fprintf(writer, formatEvents(`{"usage":{"prompt_tokens":%d}}`), count)
		}
		fmt.Fprint(writer, formatEvents("[DONE]"))
	})
	spec := newCompletionSpec(startService(t, handler.ServeHTTP).URL + "/v1")
	spec.Model.Openai.Stream, spec.Model.Openai.Prompt = true, "{{.Agent.Private.text}}"
	caller, attempt := newTestCaller(t, spec, nil), newWordAttempt(700)

	result, failure := runStep(t, newWordAttempt(5), caller)
	require.Nil(t, failure)
	require.Empty(t, result.Usage, "the dispatcher must learn that it cannot enforce a usage budget")
	_, failure = runStep(t, attempt, caller)
	require.NotNil(t, failure, "the reply was accepted")
	require.Contains(t, failure.Message, "model.openai.stream=false")
	require.Equal(t, pb.Outcome_OUTCOME_FATAL, failure.Outcome)

	hasUsage.Store(true)
	_, failure = runStep(t, attempt, caller)
	require.Nil(t, failure)
	hasUsage.Store(false)
	_, failure = runStep(t, attempt, caller)
	require.NotNil(t, failure, "the reply was accepted")
	require.Contains(t, failure.Message, "no usage.prompt_tokens")
	require.Equal(t, pb.Outcome_OUTCOME_FAILED, failure.Outcome, "a server that has counted may count again")

	spec.Model.Openai.ContextTokens = 4096
	_, failure = runStep(t, attempt, newTestCaller(t, spec, nil))
	require.Nil(t, failure)
}

func TestStream_NoPrefixOfAStreamIsAcceptedWithoutItsUsage(t *testing.T) {
	body := formatEvents(greetingEvent, stopEvent, usageEvent)
	for size := 0; size < len(body); size += 3 {
		_ = requireFailure(t, startStreamService(t, body[:size], true), pb.Outcome_OUTCOME_FAILED)
	}
	_ = requireFailure(t, startStreamService(t, formatEvents(greetingEvent), false), pb.Outcome_OUTCOME_FAILED)
}

func TestStream_ClassifiesErrors(t *testing.T) {
	const rateLimit = `{"error":{"code":429,"message":"later"}}`
	longEvent := `{"choices":[{"delta":{"content":"` + strings.Repeat("a", 1<<20) + `"}}]}`
	for _, test := range []struct {
		body     string
		outcome  pb.Outcome
		expected string
	}{
		{formatEvents(rateLimit), pb.Outcome_OUTCOME_REJECTED, ": later$"},
		{formatEvents(greetingEvent, rateLimit, stopEvent, "[DONE]"), pb.Outcome_OUTCOME_FAILED, ": later$"},
		{
			formatEvents(greetingEvent) + "event: error\n" + formatEvents(`{"message":"lost"}`, "[DONE]"),
			pb.Outcome_OUTCOME_FAILED, ": lost$",
		},
		{formatEvents(greetingEvent, `{"choices":[{"error":{"message":"lost"}}]}`), pb.Outcome_OUTCOME_FAILED, "lost$"},
		{
			formatEvents(greetingEvent, `{"error":{"message":"no JSON","code":"json_validate_failed"}}`),
			pb.Outcome_OUTCOME_INVALID, "^reply: ",
		},
		{
			formatEvents(greetingEvent, `{"choices":[{"finish_reason":"length"}]}`, "[DONE]"),
			pb.Outcome_OUTCOME_INVALID, "cut off by length",
		},
		{formatEvents(greetingEvent, "{", stopEvent, "[DONE]"), pb.Outcome_OUTCOME_INVALID, "malformed stream"},
		{formatEvents(`{"choices":[{"index":1}]}`), pb.Outcome_OUTCOME_INVALID, "index 0, got 1"},
		{strings.Repeat(formatEvents(longEvent), 5), pb.Outcome_OUTCOME_INVALID, "reply exceeds"},
	} {
		failure := requireFailure(t, startStreamService(t, test.body, false), test.outcome)
		require.Regexp(t, test.expected, failure.Message)
	}
}

func TestStream_EndsAtDoneAlthoughTheBodyStaysOpen(t *testing.T) {
	handler := openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		openaitest.WriteStream(writer, request, greeting, "stop")
	})
	spec := newCompletionSpec(startService(t, func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request)
		_ = http.NewResponseController(writer).Flush()
		<-t.Context().Done()
	}).URL + "/v1")
	result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.Less(t, result.Latency, spec.Model.Timeout.AsDuration())
}

func TestStream_AnErrorEventRefusesAProbe(t *testing.T) {
	handler := openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		writer.Header().Set("Content-Type", "text/event-stream")
		count := len(strings.Fields(request.Messages[1].Content)) + 100
		if count > 2000 {
			fmt.Fprint(writer, formatEvents(`{"error":{"message":"exceeds the context length","code":400}}`))
		} else {
			fmt.Fprintf(writer, formatEvents(greetingEvent, stopEvent, `{"usage":{"prompt_tokens":%d}}`), count)
		}
	})
	spec := newCompletionSpec(startService(t, handler.ServeHTTP).URL + "/v1")
	spec.Model.Openai.Prompt = strings.Repeat("word ", 1200)
	_, failure := runStep(t, newTestAttempt(), newTestCaller(t, spec, nil))
	require.Nil(t, failure)
}

func TestStream_ReportsAFallbackOfLiteLLMAfterItsHeader(t *testing.T) {
	for _, name := range []string{"large", "small"} {
		spec := newCompletionSpec(startService(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "text/event-stream")
			writer.Header().Set("x-litellm-model-name", "openai/large-2027")
			writer.Header().Set("x-litellm-attempted-fallbacks", "0")
			fmt.Fprint(writer, formatEvents(`{"model":"large","choices":[{"delta":{"role":"assistant"}}]}`,
				`{"model":"`+name+`",`+greetingEvent[1:], stopEvent, usageEvent, "[DONE]"))
		}).URL)
		spec.Model.Openai.Model, spec.Model.Openai.Stream = "large", true
		result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		require.Equal(t, name == "small", result.IsFallback)
	}
}
