package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func TestCopiesOfARunShareAKeyOnlyForEqualBodies(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var responseCount atomic.Int64
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"public":%d}`, responseCount.Add(1)))
	})
	scenarioPath := model.writeScenario(t, 4, buildAgentLines(1)...)
	original, copied := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	startRun := func(directory string, callBudget int) *process {
		return startOutstep(t, "run", scenarioPath, "--data-dir", directory,
			"--set", fmt.Sprint("model.budget.calls=", callBudget))
	}
	startRun(original, 1).requireExit(1, "budget")
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	for _, command := range []*process{startRun(original, 100), startRun(copied, 100)} {
		command.requireExit(0)
	}

	bodiesByKey := map[string]string{}
	for _, call := range model.getCalls() {
		if body, ok := bodiesByKey[call.getIdempotencyKey()]; ok {
			require.Equal(t, body, call.body)
		}
		bodiesByKey[call.getIdempotencyKey()] = call.body
	}
	require.Len(t, bodiesByKey, 2+2*2, "the inputs of steps 1 and 2 are common to both copies")
}
