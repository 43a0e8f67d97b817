package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/cli/client"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
)

func TestWaitContinuesOnlyThroughAPauseForDiskSpace(t *testing.T) {
	for reason, isDoneExpected := range map[string]bool{"server 1 " + pb.DiskPauseSuffix: false, "by a command": true} {
		run := &api.RunStatus{State: api.StatePaused, Reason: reason}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			assert.NoError(t, json.NewEncoder(writer).Encode(run))
		}))
		t.Cleanup(server.Close)
		apiClient, err := client.New([]string{server.Listener.Addr().String()}, transport.Security{})
		require.NoError(t, err)

		waiter := runWaiter{runs: []*api.RunStatus{run}, printNotice: t.Log}
		isDone, err := waiter.pollRuns(t.Context(), connection{Client: apiClient})
		assert.Equal(t, isDoneExpected, isDone, "reason=%q", reason)
		assert.Equal(t, isDoneExpected, err != nil, "reason=%q err=%v", reason, err)
	}
}
