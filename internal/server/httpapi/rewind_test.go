package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestRewindSendsInterimResponsesOnlyWhileEveryShardHasALeader(t *testing.T) {
	for _, hasAllLeaders := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			handler := newTestHandler(t, "") // Its router reaches no coordinator, so the rewind blocks.
			for shard, route := range handler.Cluster.GetRouting().GetShards() {
				if shard == 0 || hasAllLeaders {
					route.Leader = 1
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*interimInterval)
			defer cancel()
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/?dry_run=false", nil)
			request.Header.Set("Prefer", "processing")
			response := httptest.NewRecorder()
			require.Error(t, handler.serveRewind(response, request, &pb.Run{Uid: 7}))
			require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
			require.Equal(t, hasAllLeaders, response.Code == http.StatusProcessing)
		})
	}
}
