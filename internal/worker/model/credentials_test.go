package model

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

type environment map[string]string

func (variables environment) get(name string) string { return variables[name] }

func addUser(address, user string) string { return strings.Replace(address, "//", "//"+user+"@", 1) }

// startRecordingService returns the URL of a service that answers {}, and the requests that it receives.
func startRecordingService(t *testing.T) (string, chan *http.Request) {
	requests := make(chan *http.Request, 1)
	return startService(t, func(writer http.ResponseWriter, request *http.Request) {
		requests <- request
		fmt.Fprint(writer, "{}")
	}).URL, requests
}

func TestCredentials_GoOnlyToTheListedURL(t *testing.T) {
	root, requests := startRecordingService(t)
	variables := environment{
		urlVariable:     root + "/other, " + addUser(root, "user:secret1") + "/step?fields=a,b&key=secret2,",
		headersVariable: "api-key: secret3\r\n\nX-Team: blue",
		// These apply only to kind openai.
		apiKeyVariable: "secret4", baseURLVariable: root + "/step",
	}
	sendRequest := func(address string) *http.Request {
		_, err := newTestCaller(t, newTestSpec(address), variables).Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		return <-requests
	}
	redacted := addUser(root, "REDACTED") + "/step?fields=a,b&key=REDACTED"
	for _, address := range []string{root + "/step?fields=a,b", redacted} {
		request := sendRequest(address)
		require.Equal(t, "/step?fields=a,b&key=secret2", request.RequestURI)
		require.Subset(t, request.Header, http.Header{
			"Authorization": {"Basic dXNlcjpzZWNyZXQx"}, "Api-Key": {"secret3"}, "X-Team": {"blue"},
		})
	}
	otherHost := strings.Replace(root, "127.0.0.1", "localhost", 1) + "/step?fields=a,b"
	for _, address := range []string{root, root + "/step", root + "/step/../echo?fields=a,b", otherHost} {
		request := sendRequest(address)
		require.NotRegexp(t, "secret|Basic|blue", fmt.Sprint(request.URL, request.Header), address)
	}
}

func TestCredentials_NeverReachErrors(t *testing.T) {
	echoing := startService(t, func(writer http.ResponseWriter, request *http.Request) {
		_, password, _ := request.BasicAuth()
		http.Error(writer, fmt.Sprint(request.URL, request.URL.Query(), request.Header, password), http.StatusForbidden)
	})
	closed := startService(t, nil)
	closed.Close()
	for root, outcome := range map[string]pb.Outcome{
		echoing.URL: pb.Outcome_OUTCOME_INVALID, closed.URL: pb.Outcome_OUTCOME_UNREACHABLE,
	} {
		failure := requireFailure(t, newTestCaller(t, newTestSpec(root), environment{
			urlVariable: addUser(root, "user:secret1") + "?key=secret%2F2", headersVariable: "X-Any: Scheme secret3",
		}), outcome)
		require.NotRegexp(t, "secret|dXNlcj", failure.Message+string(failure.Response))
	}
}

func TestNewCaller_NamesACredentialMistakeWithoutQuotingIt(t *testing.T) {
	const address = "https://model.invalid/step"
	for expected, variables := range map[string]environment{
		"model URL 1 needs credentials":          {urlVariable: "https://secret@model.invalid/other"},
		"URL 2 of OUTSTEP_MODEL_URL must have":   {urlVariable: address + ",http://user:secret@host:port"},
		"OUTSTEP_MODEL_URL lists no URL":         {headersVariable: "api-key: secret"},
		"line 2 of OUTSTEP_MODEL_HEADERS must":   {urlVariable: address, headersVariable: "a: b\nsecret"},
		"sets the reserved header Outstep-Agent": {urlVariable: address, headersVariable: "outstep-agent: secret"},
	} {
		_, err := NewCaller(newTestSpec(address+"?key=secret"), Options{GetEnvironment: variables.get})
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestNewCaller_RefusesPlaintextCredentialsOffLoopback(t *testing.T) {
	const address = "http://model.invalid/v1"
	spec := newCompletionSpec(address)
	for _, variables := range []environment{
		{baseURLVariable: address, apiKeyVariable: "secret"},
		{urlVariable: address, headersVariable: "api-key: secret"},
		{urlVariable: address + "?key=secret"},
		{urlVariable: addUser(address, "user:secret")},
	} {
		require.True(t, HasCredentials(variables.get), variables)
		_, err := NewCaller(spec, Options{GetEnvironment: variables.get})
		require.ErrorContains(t, err, "--allow-plaintext", variables)
		_, err = NewCaller(spec, Options{GetEnvironment: variables.get, AllowPlaintext: true})
		require.NoError(t, err)
	}
	for _, variables := range []environment{{}, {apiKeyVariable: "secret"}, {urlVariable: address}} {
		require.False(t, HasCredentials(variables.get), variables)
		_, err := NewCaller(spec, Options{GetEnvironment: variables.get})
		require.NoError(t, err)
	}
}

func TestMoveCredentials_WorkersRestoreEachURL(t *testing.T) {
	addresses := []string{"https://model.invalid/?key=a,1", "https://model.invalid/?key=b", "https://other.invalid"}
	model := &pb.Model{Urls: append([]string{}, addresses...)}
	t.Setenv(urlVariable, "")
	t.Setenv(headersVariable, "api-key: secret")
	require.ErrorContains(t, MoveCredentialsToEnvironment(model), "must stay on the workers")

	t.Setenv(headersVariable, "")
	require.NoError(t, MoveCredentialsToEnvironment(model))
	require.Equal(t, "https://model.invalid/?key=REDACTED", model.Urls[0])
	resolved, err := resolveCredentials(model, Options{GetEnvironment: os.Getenv})
	require.NoError(t, err)
	for index, address := range addresses {
		require.Equal(t, address, resolved[index].url.String())
	}
}

func TestCredentials_NamedURLStaysOnTheWorker(t *testing.T) {
	service := startService(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusBadRequest)
		isExpected := request.RequestURI == "/v1/s3cr%2Bt/chat/completions?t=hush"
		fmt.Fprint(writer, isExpected, " ", request.Host, request.URL, " ", request.URL.Path, " ",
			len(request.Header["A"]))
	})
	variables := environment{
		urlVariable:     "spare=https://[::1]/x, main=" + service.URL + "/v1/s3cr%2Bt?t=hush",
		headersVariable: "A: b",
	}
	caller := newTestCaller(t, newCompletionSpec("worker://main"), variables)
	failure := requireFailure(t, caller, pb.Outcome_OUTCOME_INVALID)
	require.Regexp(t, "^HTTP 400 from worker://main: true .* 1$", failure.Message)
	require.NotRegexp(t, `s3cr|hush|127\.0`, failure.Message+string(failure.Response))
	service.Close()
	require.NotContains(t, requireFailure(t, caller, pb.Outcome_OUTCOME_UNREACHABLE).Message, "127.0")

	_, err := NewCaller(newTestSpec("worker://other"), Options{GetEnvironment: variables.get})
	require.ErrorContains(t, err, "other=URL in "+urlVariable)
	variables = environment{urlVariable: "main=http://model.invalid/s3cret"}
	require.True(t, HasCredentials(variables.get))
	_, err = NewCaller(newTestSpec("worker://main"), Options{GetEnvironment: variables.get})
	require.ErrorContains(t, err, "to worker://main unencrypted")
	_, err = NewCaller(newTestSpec("worker://main/other/path"), Options{GetEnvironment: variables.get})
	require.ErrorContains(t, err, "must have the form")
}
