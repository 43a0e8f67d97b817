package model

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai/openaitest"
	"outstep/internal/world"
)

const testAPIKey = "test-key-0123456789"

// startCompletionService returns the spec of a run that uses the mock, and the requests that the mock accepts.
func startCompletionService(t *testing.T, respond func(http.ResponseWriter)) (*pb.RunSpec, chan *openaitest.Request) {
	requests := make(chan *openaitest.Request, 16)
	spec := newTestSpec(startService(t, openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		requests <- request
		respond(writer)
	}).ServeHTTP).URL + "/v1")
	spec.Model.Kind = pb.ModelKind_MODEL_KIND_OPENAI
	spec.Model.Openai = &pb.OpenAI{
		Model: "mock", MaxTokens: 64, MaxMemories: 2, StructuredOutput: true, SystemPrompt: "You are {{.Agent.ID}}.",
		Prompt: "Step {{.Step}}, goal {{.Agent.Private.goal}}.{{range .Neighbors}} {{.ID}}: {{json .Says}}{{end}}",
	}
	return spec, requests
}

func TestCompletion_RequestAndRecord(t *testing.T) {
	const content = "<think>hm</think>```json\n{\"say\":\"hi\",\"destination\":{\"x\":200,\"y\":900},\"remember\":\"met bo\"}\n```"
	spec, requests := startCompletionService(t, func(writer http.ResponseWriter) { openaitest.WriteCompletion(writer, content, "stop") })
	attempt := newTestAttempt()
	result, err := newTestCaller(t, spec, nil).Call(t.Context(), attempt)
	require.NoError(t, err)
	require.Equal(t, world.Position{X: 200, Y: 7}, result.Position)
	require.Equal(t, `{"says":"hi"}`, string(result.Public))
	require.Equal(t, `{"destination":{"x":200,"y":900},"memories":[{"step":8,"text":"met bo"}],"goal":"market"}`, string(result.Private))
	require.Equal(t, fmt.Sprintf(`{"content":%q,"finish_reason":"stop","usage":{"prompt_tokens":100,"completion_tokens":20,"total_tokens":120}}`, content), string(result.Output))
	require.Contains(t, result.Usage, world.Usage{Name: "tokens", Amount: 120})
	require.Equal(t, world.ComputeDigest(world.AppendRequest(nil, attempt.Request)), result.InputDigest)

	request := <-requests
	require.Regexp(t, `^You are ada\.\n\nReply with one JSON object`, request.Messages[0].Content)
	require.Equal(t, `Step 8, goal market. bo: "hello" cy: ""`, request.Messages[1].Content)
	require.Equal(t, "key", request.Header.Get("Idempotency-Key"))
	require.Equal(t, 64, request.MaxCompletionTokens)
	require.True(t, request.ResponseFormat.JSONSchema.Strict)
	require.NotNil(t, request.Seed)
	require.Nil(t, request.Temperature)

	spec.Model.Openai.StructuredOutput, spec.Model.Openai.Temperature = false, new(0.0)
	attempt.PreviousError = "reply: too long"
	_, err = newTestCaller(t, spec, nil).Call(t.Context(), attempt)
	require.NoError(t, err)
	request = <-requests
	require.Contains(t, request.Messages[1].Content, "Your previous reply was rejected: too long")
	require.Nil(t, request.ResponseFormat)
	require.Nil(t, request.Seed)
	require.Equal(t, new(0.0), request.Temperature)
}

func TestCompletion_SavesSeparateReasoning(t *testing.T) {
	spec, _ := startCompletionService(t, func(writer http.ResponseWriter) {
		fmt.Fprint(writer, `{"choices":[{"message":{"content":"{\"say\":\"\"}","reasoning_content":"why not"}}]}`)
	})
	result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.Contains(t, string(result.Output), `"reasoning":"why not"`)
}

func TestCompletion_UnusableReplyIsInvalidAndCounted(t *testing.T) {
	for _, test := range []struct {
		content                any
		finishReason, expected string
	}{
		{nil, "content_filter", `reply: content is null or empty (finish_reason "content_filter")`},
		{`draft {"say":"a"} but`, "length", "reply: cut off by length"},
		{"I would rather not.", "stop", "reply: no valid JSON object"},
	} {
		spec, _ := startCompletionService(t, func(writer http.ResponseWriter) { openaitest.WriteCompletion(writer, test.content, test.finishReason) })
		failure := requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_INVALID)
		require.Contains(t, failure.Message, test.expected)
		require.Contains(t, failure.Usage, world.Usage{Name: "tokens", Amount: 120})
		require.Contains(t, string(failure.Response), test.finishReason)
	}
}

func TestCompletion_ClassifiesErrorsWithoutRetrying(t *testing.T) {
	for _, test := range []struct {
		status, retryAfter int
		body               string
		outcome            pb.Outcome
		message            string
	}{
		{200, 0, `{"choices":[]}`, pb.Outcome_OUTCOME_INVALID, "no choices$"},
		{200, 0, `null`, pb.Outcome_OUTCOME_INVALID, "no choices$"},
		{200, 0, `{"error":"model is loading"}`, pb.Outcome_OUTCOME_INVALID, "no choices: model is loading$"},
		{200, 0, `{"choices":[{"message":{"content":null,"refusal":"no"}}]}`, pb.Outcome_OUTCOME_INVALID, "refused: no$"},
		{200, 0, `<html>`, pb.Outcome_OUTCOME_INVALID, "error parsing response"},
		{400, 0, `{"object":"error","message":"context too long","code":400}`, pb.Outcome_OUTCOME_INVALID, ": context too long$"},
		{401, 0, ``, pb.Outcome_OUTCOME_INVALID, "^no API key was sent"},
		{429, 0, `{"error":{"message":"slow down","code":"rate_limit_exceeded"}}`, pb.Outcome_OUTCOME_REJECTED, ": slow down$"},
		{429, 3, `{"error":{"message":"slow down","code":"rate_limit_exceeded"}}`, pb.Outcome_OUTCOME_REJECTED, ": slow down$"},
		{429, 0, `{"error":{"message":"no credit","code":"insufficient_quota"}}`, pb.Outcome_OUTCOME_FATAL, ": no credit$"},
		{500, 0, `crashed`, pb.Outcome_OUTCOME_FAILED, ": crashed$"},
	} {
		spec, requests := startCompletionService(t, func(writer http.ResponseWriter) {
			if test.retryAfter > 0 {
				writer.Header().Set("Retry-After", fmt.Sprint(test.retryAfter))
			}
			http.Error(writer, test.body, test.status)
		})
		failure := requireFailure(t, newTestCaller(t, spec, nil), test.outcome)
		require.Regexp(t, test.message, failure.Message)
		require.Equal(t, time.Duration(test.retryAfter)*time.Second, failure.RetryAfter)
		require.Len(t, requests, 1)
	}
}

func TestCompletion_MisspelledTemplateKeyCostsNoCall(t *testing.T) {
	spec, requests := startCompletionService(t, nil)
	spec.Model.Openai.Prompt = "{{.Agent.Private.gaol}}"
	require.Contains(t, requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_FATAL).Message, `no entry for key "gaol"`)
	require.Empty(t, requests)
}

func TestCompletion_APIKeyGoesOnlyToTheOperatorsURL(t *testing.T) {
	// The client library must not read these itself.
	t.Setenv(apiKeyVariable, testAPIKey)
	t.Setenv("OPENAI_CUSTOM_HEADERS", "X-Key: "+testAPIKey)
	spec, requests := startCompletionService(t, func(writer http.ResponseWriter) { openaitest.WriteCompletion(writer, `{"say":""}`, "stop") })
	url := spec.Model.Urls[0]
	for trustedURLs, isSent := range map[string]bool{
		url: true, url + "/": true, url + "/other, " + url: true,
		"": false, url + "2": false, url[:len(url)-len("/v1")]: false, "https" + url[len("http"):]: false,
	} {
		caller := newTestCaller(t, spec, map[string]string{apiKeyVariable: testAPIKey, baseURLVariable: trustedURLs})
		_, err := caller.Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		if header := (<-requests).Header; isSent {
			require.Equal(t, "Bearer "+testAPIKey, header.Get("Authorization"), trustedURLs)
		} else {
			require.NotContains(t, fmt.Sprint(header), testAPIKey, trustedURLs)
		}
	}
}

func TestCompletion_EchoedAPIKeyIsRedacted(t *testing.T) {
	newCaller := func(respond func(http.ResponseWriter)) *Caller {
		spec, _ := startCompletionService(t, respond)
		return newTestCaller(t, spec, map[string]string{apiKeyVariable: testAPIKey, baseURLVariable: spec.Model.Urls[0]})
	}
	failure := requireFailure(t, newCaller(func(writer http.ResponseWriter) {
		openaitest.WriteError(writer, http.StatusUnauthorized, "invalid_api_key", "wrong key "+testAPIKey)
	}), pb.Outcome_OUTCOME_INVALID)
	require.Contains(t, failure.Message, "wrong key [redacted]")
	require.NotContains(t, string(failure.Response), testAPIKey)

	result, err := newCaller(func(writer http.ResponseWriter) {
		openaitest.WriteCompletion(writer, `{"say":"`+testAPIKey+`"}`, "stop")
	}).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.Equal(t, `{"says":"[redacted]"}`, string(result.Public))
	require.NotContains(t, string(result.Output), testAPIKey)
}
