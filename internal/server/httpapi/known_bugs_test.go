package httpapi

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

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

// A cancellation does not fence the shards, so a record that a worker has already sent can still be saved.
func TestTheStreamOfACanceledRunEndsOnlyAfterItsLastStep(t *testing.T) {
	var events string
	synctest.Test(t, func(t *testing.T) {
		handler, node := newReadingHandler(2)
		changeRun(node, cancelRun)
		late := new(viewer).start(t, handler, "fields=x,y&first_step=5")
		time.Sleep(50 * time.Millisecond)
		node.State.SetClocks(6)
		events = late.getEvents()
		require.Contains(t, events, formatEvents(5, 5, 0, 1))
		require.Contains(t, events, endEvent)
	})
	require.Equal(knownbug.ExpectFailure(t), formatEvents(5, 6, 0, 1)+endEvent, events)
}
