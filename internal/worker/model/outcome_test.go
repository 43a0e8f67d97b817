package model

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// startFixedService returns the URL of a service that always sends this response.
func startFixedService(t *testing.T, status int, body string) string {
	return startService(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(status)
		fmt.Fprint(writer, body)
	}).URL
}

func TestCall_ReportsTheUsageOfEveryResponseThatMayBeBilled(t *testing.T) {
	const body = `{"x":0.5,"usage":{"tokens":9,"total_tokens":9}}`
	for status, outcome := range map[int]pb.Outcome{
		200: pb.Outcome_OUTCOME_INVALID, 422: pb.Outcome_OUTCOME_INVALID, 500: pb.Outcome_OUTCOME_FAILED,
	} {
		address := startFixedService(t, status, body)
		for _, spec := range []*pb.RunSpec{newTestSpec(address), newCompletionSpec(address)} {
			failure := requireFailure(t, newTestCaller(t, spec, nil), outcome)
			require.Contains(t, failure.Usage, world.Usage{Name: "tokens", Amount: 9}, status)
			require.Equal(t, body, string(failure.Response))
		}
	}
}

func TestCall_NegativeUsageCannotLowerATotalWithABudget(t *testing.T) {
	spec := newTestSpec(startFixedService(t, 200, `{"usage":{"tokens":-900,"usd":2,"reward":-1}}`))
	spec.Model.Budget = map[string]float64{"usd": 10}
	result, err := newTestCaller(t, spec, nil).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.Len(t, result.Usage, 3)

	spec.Model.Budget["tokens"] = 500
	failure := requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_INVALID)
	require.Contains(t, failure.Message, `"tokens" has a budget, so must not be negative`)
	require.Equal(t, result.Usage[1:], failure.Usage)
}

func TestCall_ExhaustedQuotaIsFatalForBothKinds(t *testing.T) {
	for body, outcome := range map[string]pb.Outcome{
		`{"message":"spent","type":"budget_exceeded","code":"429"}`:                      pb.Outcome_OUTCOME_FATAL,
		`{"message":"see https://platform.openai.com/docs","code":"insufficient_quota"}`: pb.Outcome_OUTCOME_FATAL,
		`{"message":"no credit","code":"insufficient_quota"}`:                            pb.Outcome_OUTCOME_FATAL,
		`{"code":"billing_hard_limit_reached"}`:                                          pb.Outcome_OUTCOME_FATAL,
		`{"message":"quota and budget exceeded","code":"rate_limit_exceeded"}`:           pb.Outcome_OUTCOME_REJECTED,
	} {
		address := startFixedService(t, http.StatusTooManyRequests, `{"error":`+body+`}`)
		for _, spec := range []*pb.RunSpec{newTestSpec(address), newCompletionSpec(address)} {
			require.False(t, requireFailure(t, newTestCaller(t, spec, nil), outcome).MayBeBilled())
		}
	}
}

func TestCall_ExhaustedQuotaIsRecognizedInEveryEnvelope(t *testing.T) {
	for _, body := range []string{
		`{"error":"budget_exceeded"}`, `{"detail":"budget_exceeded"}`,
		`{"detail":{"error":{"code":"insufficient_balance"}}}`,
		`{"error":"Error code: 429 - {'code': 'insufficient_balance'}"}`,
	} {
		spec := newTestSpec(startFixedService(t, http.StatusTooManyRequests, body))
		_ = requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_FATAL)
	}
}

func TestCall_InsufficientQuotaMayBeALimitPerMinuteOnlyWithStatus429(t *testing.T) {
	const body = `{"error":{"code":"insufficient_quota","message":"quota exceeded, check your plan and billing"}}`
	address := startFixedService(t, http.StatusTooManyRequests, body)
	for _, spec := range []*pb.RunSpec{newTestSpec(address), newCompletionSpec(address)} {
		require.True(t, requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_REJECTED).MayBeQuotaExhausted)
	}
	spec := newTestSpec(startFixedService(t, http.StatusForbidden, body))
	_ = requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_FATAL)
}

func TestCall_InsufficientQuotaIsRecognizedInEveryEnvelope(t *testing.T) {
	for _, body := range []string{
		`{"error":{"code":"insufficient_quota"}}`, `{"detail":{"error":{"code":"insufficient_quota"}}}`,
		`{"error":"Error code: 429 - {'code': 'insufficient_quota'}"}`,
	} {
		caller := newTestCaller(t, newTestSpec(startFixedService(t, http.StatusTooManyRequests, body)), nil)
		require.True(t, requireFailure(t, caller, pb.Outcome_OUTCOME_REJECTED).MayBeQuotaExhausted, body)
	}
}

func TestCall_ARequestAboveTheWholeTokenLimitIsInvalid(t *testing.T) {
	for message, expected := range map[string]pb.Outcome{
		"Request too large on tokens per min (TPM): Limit 3000, Requested 4000": pb.Outcome_OUTCOME_INVALID,
		"Rate limit reached (TPM): Limit 3000, Used 2900, Requested 400":        pb.Outcome_OUTCOME_REJECTED,
	} {
		address := startFixedService(t, http.StatusTooManyRequests, `{"error":{"message":"`+message+`"}}`)
		failure := requireFailure(t, newTestCaller(t, newCompletionSpec(address), nil), expected)
		require.Equal(t, expected == pb.Outcome_OUTCOME_INVALID, strings.Contains(failure.Message, largeRequestAdvice))
		require.False(t, failure.MayBeBilled())
	}
}

func TestCall_PermanentTLSErrorIsFatalUnlessAnotherURLMayWork(t *testing.T) {
	plaintext := startFixedService(t, 200, "{}")
	untrusted := httptest.NewUnstartedServer(nil)
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	for address, expected := range map[string]string{
		strings.Replace(plaintext, "http", "https", 1): "may need http://", untrusted.URL: "certificate",
	} {
		failure := requireFailure(t, newTestCaller(t, newTestSpec(address), nil), pb.Outcome_OUTCOME_FATAL)
		require.Contains(t, failure.Message, expected)
		require.False(t, failure.MayBeBilled())

		caller := newTestCaller(t, newTestSpec(address, plaintext), nil)
		_, err := caller.Call(t.Context(), newTestAttempt())
		_ = requireOutcome(t, err, pb.Outcome_OUTCOME_UNREACHABLE)
	}
}

func TestCall_ClassifiesStatusCodes(t *testing.T) {
	for expected, statuses := range map[pb.Outcome][]int{
		pb.Outcome_OUTCOME_REJECTED: {408, 409, 429, 503, 529},
		pb.Outcome_OUTCOME_FAILED:   {500, 501, 502, 504},
		pb.Outcome_OUTCOME_INVALID:  {201, 301, 307, 400, 403, 404},
	} {
		for _, status := range statuses {
			var requestCount atomic.Int32
			service := startService(t, func(writer http.ResponseWriter, _ *http.Request) {
				requestCount.Add(1)
				writer.Header().Set("Location", "/other")
				writer.Header().Set("Retry-After", "7")
				http.Error(writer, "try\n\x1blater", status)
			})
			failure := requireFailure(t, newTestCaller(t, newTestSpec(service.URL), nil), expected)
			require.Equal(t, fmt.Sprintf("HTTP %d from %s: try later", status, service.URL), failure.Message)
			require.Equal(t, 7*time.Second, failure.RetryAfter)
			require.EqualValues(t, 1, requestCount.Load())
		}
	}
}

func TestParseRetryAfter(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for value, expected := range map[string]time.Duration{
		"": 0, "soon": 0, "-3": 0, "NaN": 0, "120": 2 * time.Minute, "0.25": 250 * time.Millisecond,
		"99999999999999999999":          maxRetryAfter,
		"Tue, 01 Jan 2030 00:00:30 GMT": 30 * time.Second, "Mon, 31 Dec 2029 00:00:00 GMT": 0,
	} {
		require.Equal(t, expected, parseRetryAfter(http.Header{"Retry-After": {value}}, now), value)
	}
	offsetClock := http.Header{
		"Retry-After": {"Wed, 01 Jan 2020 00:00:05 GMT"}, "Date": {"Wed, 01 Jan 2020 00:00:00 GMT"},
	}
	require.Equal(t, 5*time.Second, parseRetryAfter(offsetClock, now))
	for value, expected := range map[string]time.Duration{"1500": 1500 * time.Millisecond, "soon": 2 * time.Second} {
		require.Equal(t, expected, parseRetryAfter(http.Header{"Retry-After": {"2"}, "Retry-After-Ms": {value}}, now))
	}
}

func TestCall_AnOversizedRequestNamesTheForkThatKeepsTheSavedSteps(t *testing.T) {
	for _, testCase := range []struct {
		status      int
		body        string
		isOversized bool
	}{
		{413, "<html>413 Request Entity Too Large</html>", true},
		{400, `{"error":{"message":"This model's maximum context length is 4096 tokens."}}`, true},
		{400, `{"error":{"message":"the request exceeds the available context size"}}`, true},
		{400, `{"error":{"message":"no such model"}}`, false},
	} {
		address := startFixedService(t, testCase.status, testCase.body)
		for _, spec := range []*pb.RunSpec{newTestSpec(address), newCompletionSpec(address)} {
			message := requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_INVALID).Message
			require.Equal(t, testCase.isOversized, strings.Contains(message, "max_neighbors and `from:"), message)
		}
	}
}
