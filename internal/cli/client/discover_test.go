package client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/loopback"
)

func TestARequestOutlivesEveryGivenServerAndAvoidsAnotherCluster(t *testing.T) {
	var listed []api.ServerAddress
	var servers []*httptest.Server
	var foreignPollCount, foreignRequestCount atomic.Int64
	for index, clusterID := range []uint64{7, 8, 7} {
		id := uint64(index + 1)
		serve := func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/cluster/servers" {
				_ = json.MarshalWrite(writer, api.ServerList{
					ServerID: id, ClusterID: clusterID, LoopbackID: transport.GetLoopbackID(), Servers: listed,
				})
				if clusterID == 8 {
					foreignPollCount.Add(1)
				}
				return
			}
			serveStatus(writer, request)
			if clusterID == 8 {
				foreignRequestCount.Add(1)
			}
		}
		server := loopback.NewServer(http.HandlerFunc(serve))
		t.Cleanup(server.Close)
		servers = append(servers, server)
		listed = append(listed, api.ServerAddress{ID: id, Address: server.Listener.Addr().String()})
	}
	client, err := New([]string{listed[0].Address}, transport.Security{})
	require.NoError(t, err)
	client.FollowServers(t.Context())
	require.Eventually(t, func() bool { return foreignPollCount.Load() > 1 }, time.Minute, time.Millisecond)
	servers[0].Close()

	_, err = client.GetRun(t.Context(), testRun)
	require.NoError(t, err)
	require.Zero(t, foreignRequestCount.Load())
	require.ElementsMatch(t, []string{listed[2].Address, listed[0].Address}, client.getServers())
	require.Equal(t, servers[2].URL, client.GetURL())
}

func TestTheHealthOfAServerThatIsCutOffIsNotFinal(t *testing.T) {
	newHandler := func(status string, tolerance int) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			_ = json.MarshalWrite(writer, api.ClusterHealth{Status: status, ToleratedFailures: tolerance})
		}
	}
	isolated := newHandler(api.HealthUnavailable, -1)
	for expected, other := range map[string]http.HandlerFunc{
		api.HealthDegraded: newHandler(api.HealthDegraded, 0), api.HealthUnavailable: http.NotFound,
	} {
		health, err := newTestClient(t, isolated, other).GetClusterHealth(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, health.Status)
	}
}

func TestARequestAvoidsAServerThatAnotherHasRemoved(t *testing.T) {
	newHandler := func(list api.ServerList, serveRun http.HandlerFunc) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == serverListPath {
				_ = json.MarshalWrite(writer, list)
			} else {
				serveRun(writer, request)
			}
		}
	}
	removed := api.ServerList{ServerID: 1, ClusterID: 7, Servers: []api.ServerAddress{{ID: 1, Address: "localhost:1"}}}
	survivor := api.ServerList{ServerID: 2, ClusterID: 7, FormerAddresses: []string{"localhost:1"}}
	client := newTestClient(t,
		newHandler(removed, newRefusingHandler(api.CodeNotFound, new(atomic.Int64))), newHandler(survivor, serveStatus))
	client.FollowServers(t.Context())
	require.Eventually(t, func() bool { return len(client.getServers()) == 1 }, time.Minute, time.Millisecond)
	_, err := client.GetRun(t.Context(), testRun)
	require.NoError(t, err)
}
