package model

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func writeHeadersFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "headers")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestHeadersFile_ARunningCallerSendsAndRedactsANewToken(t *testing.T) {
	const firstToken, secondToken = "first-token-0123456789", "second-token-0123456789"
	service := startService(t, func(writer http.ResponseWriter, request *http.Request) {
		if token := request.Header.Get("Authorization"); token != "Bearer "+secondToken {
			http.Error(writer, token+" has expired", http.StatusUnauthorized)
		} else {
			fmt.Fprintf(writer, `{"output":%q}`, token+" "+request.Header.Get("X-Title"))
		}
	})
	path := writeHeadersFile(t, "Authorization: Bearer "+firstToken+"\n")
	caller := newTestCaller(t, newTestSpec(service.URL), environment{
		urlVariable: service.URL, headersFileVariable: path, headersVariable: "Authorization: old\nX-Title: town",
	})
	require.Contains(t, requireFailure(t, caller, pb.Outcome_OUTCOME_INVALID).Message, "Bearer [redacted] has expired")

	require.NoError(t, os.WriteFile(path, []byte("Authorization: Bearer "+secondToken), 0o600))
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		result, err := caller.Call(t.Context(), newTestAttempt())
		assert.NoError(collector, err)
		assert.Equal(collector, `"Bearer [redacted] town"`, string(result.Output))
	}, time.Minute, 20*time.Millisecond)
}

func TestHeadersFile_GoesOnlyToListedURLs(t *testing.T) {
	spec, requests := startCompletionService(t, greeting)
	variables := environment{urlVariable: spec.Model.Urls[0] + "2", headersFileVariable: writeHeadersFile(t, "Key: a")}
	require.True(t, HasCredentials(variables.get))
	_, err := newTestCaller(t, spec, variables).Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.Empty(t, (<-requests).Header.Get("Key"))
}

func TestHeadersFile_NamesTheCauseOfAnError(t *testing.T) {
	const address = "https://model.test"
	for expected, variables := range map[string]environment{
		"no such file":       {urlVariable: address, headersFileVariable: filepath.Join(t.TempDir(), "missing")},
		"has no header":      {urlVariable: address, headersFileVariable: writeHeadersFile(t, "\n")},
		"line 2 of the file": {urlVariable: address, headersFileVariable: writeHeadersFile(t, "A: b\nsecret-value")},
		"lists no URL":       {headersFileVariable: writeHeadersFile(t, "A: b")},
	} {
		_, err := NewCaller(newTestSpec(address), Options{GetEnvironment: variables.get})
		require.ErrorContains(t, err, headersFileVariable)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret-value")
	}
}
