package dashboard

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/loopback"
)

func TestTheNextOwnerOfATunnelsPortCannotReadFromAServer(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", agents)
	tunnel := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: town.cluster.Servers[0].Address})
	var hasNextOwner atomic.Bool
	var receivedAuthorization atomic.Value
	port := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !hasNextOwner.Load() {
			tunnel.ServeHTTP(writer, request)
			return
		}
		receivedAuthorization.Store(request.Header.Get("Authorization"))
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(port.Close)
	page.runActions(chromedp.Navigate(port.URL + "/?run=demo#token=" + town.cluster.GeneratedToken))
	page.waitForText("#progress-text", heldProgress)
	hasNextOwner.Store(true)
	var authorization string
	require.Eventually(t, func() bool {
		authorization, _ = receivedAuthorization.Load().(string)
		return authorization != ""
	}, waitTimeout, waitTimeout/1000)
	statusCode := town.sendRequest("GET", "/v1/cluster/servers", authorization)
	require.Equal(knownbug.ExpectFailure(t), http.StatusUnauthorized, statusCode)
}
