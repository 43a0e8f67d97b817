package model

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/worker/model/openai"
	"outstep/test/fixtures/knownbug"
)

func TestCompletion_RefusesAMildTruncationAfterTheContextIsLowered(t *testing.T) {
	const promptTokens = 2300
	var contextTokens atomic.Int64
	contextTokens.Store(4096)
	spec := newCompletionSpec(startService(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprint(writer, formatCompletion(greeting,
			fmt.Sprintf(`"usage":{"prompt_tokens":%d}`, min(promptTokens, contextTokens.Load()))))
	}).URL)
	spec.Model.Openai.Revision = openai.LatestRevision
	spec.Model.Openai.Prompt = strings.Repeat("lighthouse ", promptTokens/2)
	caller := newTestCaller(t, spec, nil)
	_, err := caller.Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	contextTokens.Store(2048)
	_, err = caller.Call(t.Context(), newTestAttempt())
	require.Error(knownbug.ExpectFailure(t), err)
}
