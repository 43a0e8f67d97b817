package client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
)

func TestRecoverCluster_RefusesToExcludeAServerThatAnswers(t *testing.T) {
	var recoveryCount atomic.Int32
	startMember := func(id uint64) string {
		view := api.ClusterHealth{ServerID: id}
		for memberID := range uint64(3) {
			view.Servers = append(view.Servers,
				api.ServerHealth{ServerAddress: api.ServerAddress{ID: memberID + 1}, State: api.ServerActive})
		}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == healthPath {
				assert.NoError(t, json.MarshalWrite(writer, view))
				return
			}
			var body api.RecoveryRequest
			if assert.NoError(t, json.UnmarshalRead(request.Body, &body)) && !*body.DryRun {
				recoveryCount.Add(1)
			}
			assert.NoError(t, json.MarshalWrite(writer, api.Recovery{Shards: []int32{0}}))
		}))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	recoverBeside := func(otherID uint64) error {
		client, err := New([]string{startMember(1), startMember(otherID)}, transport.Security{})
		require.NoError(t, err)
		_, err = client.RecoverCluster(t.Context(), []uint64{3}, false)
		return err
	}
	require.ErrorContains(t, recoverBeside(3), "server 3 is up")
	require.ErrorContains(t, recoverBeside(4), "server 4 is up")
	require.Zero(t, recoveryCount.Load())
	require.NoError(t, recoverBeside(2))
	require.EqualValues(t, 1, recoveryCount.Load())
}
