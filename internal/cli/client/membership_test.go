package client

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/loopback"
)

func TestRecoverCluster_RefusesToExcludeAServerThatAnswers(t *testing.T) {
	var recoveryCount atomic.Int32
	startMember := func(id uint64) string {
		view := api.ClusterHealth{ServerID: id}
		for memberID := range uint64(3) {
			view.Servers = append(view.Servers,
				api.ServerHealth{ServerAddress: api.ServerAddress{ID: memberID + 1}, State: api.ServerActive})
		}
		server := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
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

func TestRecoverCluster_AsksALostServerThatHasNotAnsweredThePollYet(t *testing.T) {
	var addresses []api.ServerAddress
	for id := uint64(1); id <= 2; id++ {
		server := loopback.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var response any = api.Recovery{Shards: []int32{0}}
			switch path := request.URL.Path; {
			case path == serverListPath && id == 2:
				<-request.Context().Done()
			case path == serverListPath:
				response = api.ServerList{
					ServerID: id, ClusterID: 7, Servers: addresses, LoopbackID: transport.GetLoopbackID(),
				}
			case path == healthPath:
				self := api.ServerHealth{ServerAddress: api.ServerAddress{ID: id}, State: api.ServerActive}
				response = api.ClusterHealth{ServerID: id, Servers: []api.ServerHealth{self}}
			}
			writer.Header().Set(api.VersionHeader, api.Version)
			_ = json.MarshalWrite(writer, response)
		}))
		t.Cleanup(server.Close)
		addresses = append(addresses, api.ServerAddress{ID: id, Address: server.Listener.Addr().String()})
		server.Start()
	}
	if transport.GetLoopbackID() == 0 {
		t.Skip("loopback addresses are not learned on this system")
	}
	client, err := New([]string{addresses[0].Address}, transport.Security{})
	require.NoError(t, err)
	client.FollowServers(t.Context())
	_, err = client.RecoverCluster(t.Context(), []uint64{2}, false)
	require.ErrorContains(t, err, "server 2 is up")
}
