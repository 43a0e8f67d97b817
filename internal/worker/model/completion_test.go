package model

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/openaitest"
)

const testAPIKey = "test-key-0123456789"

func newCompletionSpec(address string) *pb.RunSpec {
	spec := newTestSpec(address)
	spec.Model.Kind = pb.ModelKind_MODEL_KIND_OPENAI
	spec.Model.Openai = &pb.OpenAI{
		Model: "mock", MaxTokens: 64, MaxMemories: 2, StructuredOutput: true, SystemPrompt: "You are {{.Agent.ID}}.",
		Prompt: "Step {{.Step}}, goal {{.Agent.Private.goal}}.{{range .Neighbors}} {{.ID}}: {{json .Says}}{{end}}",
	}
	return spec
}

// startCompletionService returns the spec of a run that uses the mock, and the requests that the mock accepts.
func startCompletionService(t *testing.T, content string) (*pb.RunSpec, chan *openaitest.Request) {
	requests := make(chan *openaitest.Request, 16)
	handler := openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		requests <- request
		openaitest.WriteCompletion(writer, content, "stop")
	})
	return newCompletionSpec(startService(t, handler.ServeHTTP).URL + "/v1"), requests
}

// formatCompletion returns a finished completion with this content and these further members.
func formatCompletion(content, members string) string {
	return fmt.Sprintf(`{"choices":[{"finish_reason":"stop","message":{"content":%q}}],%s}`, content, members)
}

const greeting = `{"say":"hi"}`

func TestCompletion_RequestAndRecord(t *testing.T) {
	const content = "<think>hm</think>```json\n" +
		`{"say":"hi","destination":{"x":200,"y":900},"remember":"met bo"}` + "\n```"
	spec, requests := startCompletionService(t, content)
	attempt := newTestAttempt()
	result, err := newTestCaller(t, spec, nil).Call(t.Context(), attempt)
	require.NoError(t, err)
	require.Equal(t, world.Position{X: 200, Y: 7}, result.Position)
	require.Equal(t, `{"says":"hi"}`, string(result.Public))
	require.Equal(t, `{"destination":{"x":200,"y":900},"memories":[{"step":8,"text":"met bo"}],"goal":"market"}`,
		string(result.Private))
	require.Equal(t, fmt.Sprintf(`{"content":%q,"finish_reason":"stop",`, content)+
		`"usage":{"prompt_tokens":100,"completion_tokens":20,"total_tokens":120},"model":"mock"}`,
		string(result.Output))
	require.Contains(t, result.Usage, world.Usage{Name: "tokens", Amount: 120})
	require.Equal(t, world.ComputeDigest(world.AppendRequest(nil, attempt.Request)), result.InputDigest)

	request := <-requests
	require.Regexp(t, `^You are ada\.\n\nReply with one JSON object`, request.Messages[0].Content)
	require.Equal(t, `Step 8, goal market. bo: "hello" cy: ""`, request.Messages[1].Content)
	require.Equal(t, "ada", request.Header.Get("Outstep-Agent"))
	require.Equal(t, 64, request.MaxCompletionTokens)
	require.True(t, request.ResponseFormat.JSONSchema.Strict)
	require.NotNil(t, request.Seed)
	firstSeed := *request.Seed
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

	attempt.PreviousError = "HTTP 400"
	_, err = newTestCaller(t, spec, nil).Call(t.Context(), attempt)
	require.NoError(t, err)
	request = <-requests
	require.NotContains(t, request.Messages[1].Content, "HTTP 400")
	require.Equal(t, &firstSeed, request.Seed)
}

// captureRequestBody returns the body that is sent with these settings.
func captureRequestBody(t *testing.T, configure func(*pb.OpenAI)) string {
	bodies := make(chan []byte, 1)
	spec := newCompletionSpec(startService(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies <- body
		openaitest.WriteCompletion(writer, greeting, "stop")
	}).URL)
	configure(spec.Model.Openai)
	_, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	return string(<-bodies)
}

func TestCompletion_SchemaListsTheKeysInThePromptsOrder(t *testing.T) {
	body := captureRequestBody(t, func(*pb.OpenAI) {})
	require.Regexp(t, `\\"say\\".*\\"destination\\".*\\"remember\\"`, body)
	require.Regexp(t, `"say":{.*"destination":{.*"remember":{`, body)
}

func TestCompletion_SettingsAddRenameAndOmitRequestFields(t *testing.T) {
	var fields map[string]any
	require.NoError(t, json.Unmarshal([]byte(captureRequestBody(t, func(options *pb.OpenAI) {
		options.MaxTokensField, options.SystemRole, options.OmitFields = "max_tokens", "user", []string{"seed", "model"}
		options.ExtraBody = `{"enable_thinking":false,"response_format":{"type":"json_object"}}`
	})), &fields))
	require.Regexp(t, `(?s)^\[map\[content:You are ada\..*Reply with.*\n\nStep 8, [^[]* role:user\]\]$`,
		fields["messages"])
	delete(fields, "messages")
	require.Equal(t, map[string]any{
		"max_tokens": 64.0, "enable_thinking": false, "response_format": map[string]any{"type": "json_object"},
	}, fields)
}

func TestCompletion_ReadsEachServersFormOfAFinishedReply(t *testing.T) {
	for _, choice := range []string{
		`"message":{"content":" {\"say\":\"hi\"}\n","reasoning_content":"why not"}`,
		`"finish_reason":"eos_token",
			"message":{"content":"{\"say\":\"hi\"}","reasoning":"why not","reasoning_content":1}`,
		`"finish_reason":"stop","message":{"content":[
			{"type":"thinking","thinking":[{"type":"text","text":"why"}]}, {"type":"thinking","thinking":" not"},
			{"type":"text","text":"{\"say\":"}, {"type":"text","text":"\"hi\"}"}]}`,
	} {
		spec := newCompletionSpec(startFixedService(t, 200, `{"choices":[{`+choice+`}]}`))
		result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
		require.NoError(t, err, choice)
		require.Equal(t, `{"says":"hi"}`, string(result.Public))
		require.Contains(t, string(result.Output), `"reasoning":"why not"`)
	}
}

func TestCompletion_DecompressesWithinTheSizeLimit(t *testing.T) {
	newCaller := func(status int, body string) *Caller {
		return newTestCaller(t, newCompletionSpec(startService(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Encoding", "gzip")
			writer.WriteHeader(status)
			compressor, _ := gzip.NewWriterLevel(writer, gzip.BestSpeed)
			fmt.Fprint(compressor, body)
			compressor.Close()
		}).URL), nil)
	}
	_, err := newCaller(200, formatCompletion(greeting, `"id":""`)).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	_ = requireFailure(t, newCaller(429, `{"error":{"code":"insufficient_balance"}}`), pb.Outcome_OUTCOME_FATAL)
	oversized := requireFailure(t, newCaller(200, strings.Repeat(" ", maxResponseBytes+1)), pb.Outcome_OUTCOME_INVALID)
	require.Contains(t, oversized.Message, "response exceeds")
}

func TestCompletion_UnfinishedOrAmbiguousReplyIsInvalidAndCounted(t *testing.T) {
	for _, test := range []struct {
		content                any
		finishReason, expected string
	}{
		{nil, "content_filter", `reply: content is null or empty (finish_reason "content_filter")`},
		{greeting, "length", "reply: cut off by length"},
		{greeting, "abort", `reply: not finished (finish_reason "abort")`},
		{greeting, "content_filter", "reply: not finished"},
		{greeting, "tool_calls", "reply: not finished"},
		{"Perhaps:\n" + greeting, "", "reply: not finished"},
		{greeting + `{"remember":"a"}`, "stop", "reply: expected exactly one JSON object"},
		{[]any{map[string]any{"type": "refusal", "refusal": "no"}}, "stop",
			`reply: content has a part of type "refusal"`},
		{"I would rather not.", "stop", "reply: no valid JSON object"},
	} {
		spec := newCompletionSpec(startService(t, func(writer http.ResponseWriter, _ *http.Request) {
			openaitest.WriteCompletion(writer, test.content, test.finishReason)
		}).URL)
		failure := requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_INVALID)
		require.Contains(t, failure.Message, test.expected)
		require.Contains(t, failure.Usage, world.Usage{Name: "tokens", Amount: 120})
		require.Contains(t, string(failure.Response), test.finishReason)
	}
}

func TestCompletion_ClassifiesErrors(t *testing.T) {
	type test struct {
		status        int
		body, message string
	}
	for outcome, tests := range map[pb.Outcome][]test{
		pb.Outcome_OUTCOME_INVALID: {
			{200, `{"choices":[]}`, "1 choice, got 0$"},
			{200, `{"choices":[{},{}]}`, "1 choice, got 2$"},
			{200, `null`, "1 choice, got 0$"},
			{200, `{"error":"unknown endpoint"}`, ": unknown endpoint$"},
			{200, `{"choices":[{"message":{"content":null,"refusal":"no"}}]}`, "refused: no$"},
			{200, `<html>`, "malformed completion"},
			{400, `{"object":"error","message":"context too long","code":400}`, "^HTTP 400 .*: context too long$"},
			{400, `[{"error":{"message":"Unknown name \"seed\""}}]`, `omit_fields=\[seed\]`},
			{401, ``, "^no API key was sent"},
			{404, `not found`, "usually ends in /v1"},
			{500, `{"error":{"message":"System role not supported"}}`, "system_role=user"},
			{500, `{"error":{"code":500,"message":"Failed to parse input at pos 8: "}}`, "^reply: "},
		},
		pb.Outcome_OUTCOME_REJECTED: {
			{200, `{"error":{"code":429}}`, "HTTP 429"},
			{529, `{"type":"error","error":{"type":"overloaded_error","message":"Overloaded"}}`, "^HTTP 529"},
			{200, `{"error":{"code":529}}`, "HTTP 529"},
			{200, `{"error":{"code":"503","message":"later"},"choices":null}`, ": later$"},
			{200, `{"error":{"type":"rate_limit_error"}}`, "HTTP 429"},
			{200, `{"status":429,"error":{"message":"later"}}`, "HTTP 429"},
			{503, `{"error":"The system is starting, and not enabled yet"}`, "^HTTP 503"},
			{200, `{"error":"model is loading"}`, ": model is loading$"},
			{429, `{"error":{"message":"slow down","code":"rate_limit_exceeded"}}`, ": slow down$"},
		},
		pb.Outcome_OUTCOME_FAILED: {
			{200, `{"error":{"code":502,"message":"upstream"}}`, ": upstream$"},
			{200, `{"error":{"code":429},"usage":{"total_tokens":5}}`, "HTTP 429"},
			{200, `{"choices":[{"finish_reason":"error","error":{"code":429,"message":"lost"}}]}`, ": lost$"},
			{500, `crashed`, ": crashed$"},
		},
		pb.Outcome_OUTCOME_FATAL: {
			{200, `{"error":{"code":402,"message":"no credit"}}`, ": no credit$"},
			{402, `no credit`, ": no credit$"},
		},
	} {
		for _, test := range tests {
			t.Run(fmt.Sprint(test.status, test.body), func(t *testing.T) {
				spec := newCompletionSpec(startFixedService(t, test.status, test.body))
				require.Regexp(t, test.message, requireFailure(t, newTestCaller(t, spec, nil), outcome).Message)
			})
		}
	}
}

func TestCompletion_ReportsOnlyKnownUsage(t *testing.T) {
	const counts = `"prompt_tokens":7,"completion_tokens":2`
	const totals = "{tokens 9} {prompt_tokens 7} {completion_tokens 2}"
	for _, test := range [][2]string{
		{`"id":""`, ""},
		{`"usage":"none"`, ""},
		{`"usage":{"prompt_tokens":0,"completion_tokens":0,"total_tokens":0}`, ""},
		{`"usage":{"prompt_tokens":-7,"completion_tokens":"NaN","total_tokens":-1e999}`, ""},
		{`"usage":{"total_tokens":1e999}`, "{tokens 1e+15}"},
		{`"usage":{"completion_tokens":2}`, "{completion_tokens 2}"},
		{`"usage":{` + counts + `,"total_tokens":-9,"prompt_tokens_details":null}`, totals},
		{`"usage":{` + counts + `,"prompt_tokens_details":{"cached_tokens":5}}`, totals + " {cached_tokens 5}"},
		{`"usage":{` + counts + `},"timings":{"cache_n":0}`, totals + " {cached_tokens 0}"},
	} {
		spec := newCompletionSpec(startFixedService(t, 200, formatCompletion(greeting, test[0])))
		result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
		require.NoError(t, err, test[0])
		require.Equal(t, "["+test[1]+"]", fmt.Sprint(result.Usage), test[0])
		require.NotContains(t, string(result.Output), "cached", "the output must not depend on the order of calls")
	}
}

func TestCompletion_CountsTokensThatAServerReportsSeparately(t *testing.T) {
	const counts, reasoning = `"prompt_tokens":10,"completion_tokens":8,`, `"completion_tokens_details":`
	const withReasoning = "{tokens 48} {prompt_tokens 10} {completion_tokens 38}"
	const unchanged = "{tokens 18} {prompt_tokens 10} {completion_tokens 8}"
	for _, test := range [][2]string{
		{`"total_tokens":48`, withReasoning},
		{`"total_tokens":48,` + reasoning + `{"reasoning_tokens":30}`, withReasoning},
		{`"total_tokens":18,` + reasoning + `{"reasoning_tokens":30}`, withReasoning},
		{`"reasoning_tokens":30`, withReasoning},
		{`"total_tokens":21,"reasoning_tokens":3`, "{tokens 21} {prompt_tokens 10} {completion_tokens 11}"},
		{`"total_tokens":18,` + reasoning + `{"reasoning_tokens":6}`, unchanged},
		{`"total_tokens":18,` + reasoning + `{"reasoning_tokens":9}`, unchanged},
		{`"total_tokens":48,"prompt_tokens_details":{"cached_tokens":4}`, withReasoning + " {cached_tokens 4}"},
		{`"prompt_tokens_details":[],"completion_tokens_details":7,"total_tokens":48`, withReasoning},

		{`"prompt_tokens_details":{"cache_write_tokens":6}`, unchanged + " {cache_write_tokens 6}"},
		{`"cache_write_tokens":30`, "{tokens 48} {prompt_tokens 40} {completion_tokens 8} {cache_write_tokens 30}"},
		{
			`"total_tokens":23,"cache_read_input_tokens":3,"cache_creation_input_tokens":2`,
			"{tokens 23} {prompt_tokens 15} {completion_tokens 8} {cached_tokens 3} {cache_write_tokens 2}",
		},
		{
			`"total_tokens":118,"cache_read_input_tokens":3,"cache_creation_input_tokens":100`,
			"{tokens 118} {prompt_tokens 110} {completion_tokens 8} {cached_tokens 3} {cache_write_tokens 100}",
		},
	} {
		body := formatCompletion(greeting, `"usage":{`+counts+test[0]+`}`)
		caller := newTestCaller(t, newCompletionSpec(startFixedService(t, 200, body)), nil)
		result, err := caller.Call(t.Context(), newTestAttempt())
		require.NoError(t, err, test[0])
		require.Equal(t, "["+test[1]+"]", fmt.Sprint(result.Usage), test[0])
	}
}

func TestCompletion_TruncationErrorNamesTheSettingThatAcceptsUncountedTokens(t *testing.T) {
	body := formatCompletion(greeting, `"usage":{"completion_tokens":5,"prompt_tokens":2048}`)
	spec := newCompletionSpec(startFixedService(t, 200, body))
	spec.Model.Openai.Prompt = strings.Repeat("The baker walks to the market. ", 2000)
	_, failure := runStep(t, newTestAttempt(), newTestCaller(t, spec, nil))
	require.Contains(t, failure.Message, "--set model.openai.skip_truncation_check=true --allow-model-change")

	spec.Model.Openai.SkipTruncationCheck = true
	_, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
}

func TestCompletion_IgnoredTokenLimitIsFatal(t *testing.T) {
	for _, body := range []string{
		formatCompletion(greeting, `"usage":{"completion_tokens":5000}`),
		formatCompletion("no action", `"usage":{"completion_tokens":80}`),
		formatCompletion(greeting, `"usage":{"prompt_tokens":10,"total_tokens":5000}`),
		formatCompletion("<think>"+strings.Repeat("word ", 500)+"</think>"+greeting, `"usage":null`),
	} {
		spec := newCompletionSpec(startFixedService(t, 200, body))
		failure := requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_FATAL)
		require.Regexp(t, "max_tokens is 64.*max_tokens_field", failure.Message)

		spec.Model.Openai.MaxTokens = 5000
		_, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
		require.NotContains(t, fmt.Sprint(err), "max_tokens")
	}
}

func TestCompletion_UnusableStateOrTemplateCostsNoCall(t *testing.T) {
	for private, expected := range map[string]string{
		`{"gaol":"market"}`: `no entry for key "goal"`,
		`{"goal":null}`:     "the value is null",
		`{"goal":"","memories":[{"description":"bakes"}]}`: `"memories" must be`,
		`{"goal":"","destination":{"lat":52.1,"lon":5.1}}`: `"destination" must be`,
	} {
		spec, requests := startCompletionService(t, greeting)
		attempt := newTestAttempt()
		attempt.Request.Agent.Private = []byte(private)
		_, err := newTestCaller(t, spec, nil).Call(t.Context(), attempt)
		require.ErrorContains(t, err, expected)
		require.False(t, requireOutcome(t, err, pb.Outcome_OUTCOME_FATAL).MayBeBilled())
		require.Empty(t, requests)
	}
}

func TestCompletion_APIKeyGoesOnlyToTheOperatorsURL(t *testing.T) {
	spec, requests := startCompletionService(t, greeting)
	url := spec.Model.Urls[0]
	for trustedURLs, isSent := range map[string]bool{
		url: true, url + "/": true, url + "/other, " + url: true,
		"": false, url + "2": false, url[:len(url)-len("/v1")]: false, "https" + url[len("http"):]: false,
	} {
		caller := newTestCaller(t, spec, environment{apiKeyVariable: testAPIKey, baseURLVariable: trustedURLs})
		_, err := caller.Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		if header := (<-requests).Header; isSent {
			require.Equal(t, "Bearer "+testAPIKey, header.Get("Authorization"), trustedURLs)
		} else {
			require.NotContains(t, fmt.Sprint(header), testAPIKey, trustedURLs)
		}
	}
}

func TestCompletion_EchoedKeyIsRedacted(t *testing.T) {
	spec := newCompletionSpec(startFixedService(t, 401, `{"error":{"message":"wrong key `+testAPIKey+`"}}`))
	caller := newTestCaller(t, spec, environment{apiKeyVariable: testAPIKey, baseURLVariable: spec.Model.Urls[0]})
	failure := requireFailure(t, caller, pb.Outcome_OUTCOME_INVALID)
	require.Contains(t, failure.Message, "wrong key [redacted]")
	require.NotContains(t, string(failure.Response), testAPIKey)

	spec, _ = startCompletionService(t, `{"say":"our-village `+testAPIKey+`"}`)
	result, err := newTestCaller(t, spec, environment{
		urlVariable: spec.Model.Urls[0], headersVariable: "X-Title: our-village\napi-key: " + testAPIKey,
	}).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.Equal(t, `{"says":"our-village [redacted]"}`, string(result.Public))
	require.NotContains(t, string(result.Output), testAPIKey)
}

func TestCompletion_PlaceholderKeyAltersNoReply(t *testing.T) {
	spec, _ := startCompletionService(t, `{"say":"Need anything? Call 12345678."}`)
	for _, key := range []string{"Need", "anything", "12345678"} {
		caller := newTestCaller(t, spec, environment{apiKeyVariable: key, baseURLVariable: spec.Model.Urls[0]})
		result, err := caller.Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		require.Equal(t, `{"says":"Need anything? Call 12345678."}`, string(result.Public))
	}
}

func TestCompletion_EscapedKeyIsRedactedFromErrors(t *testing.T) {
	for _, echoed := range []string{`ab\/c\u002Bd\u003d`, `ab%2Fc%2bd%3D`, `ab&#x2F;c&plus;d=`, `ab\\/c+d=`} {
		address := startFixedService(t, 403, `"bad `+echoed+`"`)
		variables := environment{apiKeyVariable: "ab/c+d=", baseURLVariable: address}
		caller := newTestCaller(t, newCompletionSpec(address), variables)
		failure := requireFailure(t, caller, pb.Outcome_OUTCOME_INVALID)
		require.Equal(t, `"bad [redacted]"`, string(failure.Response))
		require.Contains(t, failure.Message, `"bad [redacted]"`)
	}
}
