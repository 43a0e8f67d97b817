package model

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http/httpguts"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func startService(t testing.TB, handler http.HandlerFunc) *httptest.Server {
	service := httptest.NewServer(handler)
	t.Cleanup(service.Close)
	return service
}

func newTestSpec(urls ...string) *pb.RunSpec {
	return &pb.RunSpec{
		Width: testRules.Width, Height: testRules.Height, MaxSpeed: testRules.MaxSpeed,
		Model: &pb.Model{Urls: urls, Timeout: durationpb.New(time.Minute)},
	}
}

func newTestCaller(t testing.TB, spec *pb.RunSpec, variables environment) *Caller {
	caller, err := NewCaller(spec, Options{GetEnvironment: variables.get})
	require.NoError(t, err)
	return caller
}

func newTestAttempt() Attempt {
	return Attempt{IdempotencyKey: "key", Token: "token", Request: &world.Request{
		Run: "demo", Seed: 42, Step: 8, Agent: newTestAgent(),
		Neighbors: []world.Agent{
			{ID: "bo", Position: world.Position{X: 199, Y: 1}, Public: []byte(`{"says":"hello"}`)}, {ID: "cy"},
		},
	}}
}

func requireFailure(t *testing.T, caller *Caller, expected pb.Outcome) *Error {
	t.Helper()
	_, err := caller.Call(t.Context(), newTestAttempt())
	return requireOutcome(t, err, expected)
}

func requireOutcome(t *testing.T, err error, expected pb.Outcome) *Error {
	t.Helper()
	var failure *Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expected, failure.Outcome, failure.Message)
	return failure
}

// writeRawResponse reads the request, writes text and closes the connection.
func writeRawResponse(writer http.ResponseWriter, request *http.Request, text string) {
	_, _ = io.Copy(io.Discard, request.Body)
	connection, _, _ := http.NewResponseController(writer).Hijack()
	fmt.Fprint(connection, text)
	connection.Close()
}

func TestCall_SendsTheProtocolsRequest(t *testing.T) {
	var body []byte
	requests := make(chan *http.Request, 1)
	service := startService(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ = io.ReadAll(request.Body)
		requests <- request
		fmt.Fprint(writer, `{"y":5}`)
	})
	spec := newTestSpec(service.URL + "/step?a=b")
	spec.Model.Stub = "town"
	caller, attempt := newTestCaller(t, spec, nil), newTestAttempt()
	attempt.PreviousError = "bad \"é\"\r\nInjected: 1"
	var sentCount atomic.Int32
	attempt.OnSent = func() { sentCount.Add(1) }

	result, err := caller.Call(t.Context(), attempt)
	require.NoError(t, err)
	request := <-requests
	require.Equal(t, "POST /step?a=b", request.Method+" "+request.RequestURI)
	require.Equal(t, `{"run":"demo","seed":42,"step":8,`+
		`"agent":{"id":"ada","x":200,"y":2,"public":{"says":"old"},"private":{"goal":"market"}},`+
		`"neighbors":[{"id":"bo","x":199,"y":1,"public":{"says":"hello"}},`+
		`{"id":"cy","x":0,"y":0,"public":null}]}`, string(body))
	require.Regexp(t, "^[0-9a-f]+-key$", request.Header.Get("Idempotency-Key"))
	request.Header.Del("Idempotency-Key")
	require.Equal(t, http.Header{
		"Content-Length": {fmt.Sprint(len(body))}, "Content-Type": {"application/json"},
		"Outstep-Agent": {"ada"}, "Outstep-Attempt": {"token"}, "Outstep-Stub": {"town"}, "User-Agent": {"outstep"},
		"Outstep-Previous-Error": {`bad "\u00e9"\r\nInjected: 1`},
	}, request.Header)
	require.Equal(t, world.Position{X: 200, Y: 5}, result.Position)
	require.Equal(t, world.ComputeDigest(body), result.InputDigest)
	require.EqualValues(t, 1, sentCount.Load())

	attempt = newTestAttempt()
	attempt.Request.Agent.ID = " é\r\n"
	_, err = caller.Call(t.Context(), attempt)
	require.NoError(t, err)
	request = <-requests
	require.NotContains(t, request.Header, "Outstep-Previous-Error")
	require.Equal(t, "%20%C3%A9%0D%0A", request.Header.Get("Outstep-Agent"))
}

func TestCall_LostConnectionIsPossiblyBilledAndNeverReplayed(t *testing.T) {
	for _, partial := range []string{
		"",
		"HTTP/1.1 200 OK\r\nContent-Le",
		"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{}",
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n",
		"HTTP/1.0 200 OK\r\n\r\n{\"output\":\"ab",
		"HTTP/1.0 200 OK\r\n\r\n",
	} {
		var requestCount atomic.Int32
		service := startService(t, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 2 {
				writeRawResponse(writer, request, partial)
				return
			}
			fmt.Fprint(writer, "{}")
		})
		caller := newTestCaller(t, newTestSpec(service.URL), nil)
		_, err := caller.Call(t.Context(), newTestAttempt()) // only a reused connection would be replayed
		require.NoError(t, err)
		require.Contains(t, requireFailure(t, caller, pb.Outcome_OUTCOME_FAILED).Message, "connection")
		require.EqualValues(t, 2, requestCount.Load(), partial)
	}
}

func TestCall_TimeoutAndCancellationCoverTheResponseBody(t *testing.T) {
	spec := newTestSpec(startService(t, func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, "{")
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	}).URL)
	ctx, cancel := context.WithCancel(t.Context())
	attempt := newTestAttempt()
	attempt.OnSent = cancel
	_, err := newTestCaller(t, spec, nil).Call(ctx, attempt)
	require.True(t, requireOutcome(t, err, pb.Outcome_OUTCOME_CANCELED).MayBeBilled())
	_, err = newTestCaller(t, spec, nil).Call(ctx, newTestAttempt())
	require.False(t, requireOutcome(t, err, pb.Outcome_OUTCOME_CANCELED).MayBeBilled())

	spec.Model.Timeout = durationpb.New(500 * time.Millisecond)
	failure := requireFailure(t, newTestCaller(t, spec, nil), pb.Outcome_OUTCOME_FAILED)
	require.Contains(t, failure.Message, "within model.timeout (500ms)")
}

func TestCall_RefusesAnEndlessResponse(t *testing.T) {
	service := startService(t, func(writer http.ResponseWriter, _ *http.Request) {
		for err := error(nil); err == nil; {
			_, err = io.WriteString(writer, strings.Repeat(" ", 1<<16))
		}
	})
	failure := requireFailure(t, newTestCaller(t, newTestSpec(service.URL), nil), pb.Outcome_OUTCOME_INVALID)
	require.Contains(t, failure.Message, "response exceeds")
	require.Len(t, failure.Response, maxResponseSampleBytes)
}

func TestCall_UsesTheURLThatTheAttemptNames(t *testing.T) {
	spec := newTestSpec(startFixedService(t, 200, `{"output":0}`), startFixedService(t, 200, `{"output":1}`))
	caller, attempt := newTestCaller(t, spec, nil), newTestAttempt()
	for _, attempt.URLIndex = range []int{1, 1, 0, 3} {
		result, err := caller.Call(t.Context(), attempt)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(attempt.URLIndex%2), string(result.Output))
	}
}

func FuzzErrorText(f *testing.F) {
	f.Add("line\r\nbreak \x00\x1b[0m\xff é\u202e'")
	f.Add(strings.Repeat("€", maxMessageBytes))
	f.Fuzz(func(t *testing.T, text string) {
		header := escapeHeaderValue(text)
		require.True(t, httpguts.ValidHeaderFieldValue(header))
		require.LessOrEqual(t, len(header), maxMessageBytes)

		failure := &Error{Message: text}
		failure.sanitize(nil, nil)
		require.True(t, utf8.ValidString(failure.Message))
		require.False(t, strings.ContainsFunc(failure.Message, unicode.IsControl))
		require.LessOrEqual(t, len(failure.Message), maxMessageBytes)
	})
}
