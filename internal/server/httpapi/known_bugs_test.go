package httpapi

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

func TestAViewerWithOnlyARewindIDCannotContinueAfterLostStepsWereSavedAgain(t *testing.T) {
	var statusCode int
	synctest.Test(t, func(t *testing.T) {
		handler, node := newReadingHandler(2)
		const query = "rewind_id=0000000000000000"
		first := new(viewer).start(t, handler, query)
		require.Contains(t, first.getEvents(), "id: 5\n")
		for shard := range node.State.Generations {
			node.State.Generations[shard].Store(9)
		}
		changeRun(node, cancelRun)
		first.getEvents()
		require.Equal(t, "aborted", first.outcome.Load())
		second := new(viewer).start(t, handler, query, "Last-Event-ID", "4")
		second.getEvents()
		require.Equal(t, "complete", second.outcome.Load())
		statusCode = second.Code
	})
	require.Equal(knownbug.ExpectFailure(t), http.StatusConflict, statusCode)
}
