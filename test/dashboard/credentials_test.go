package dashboard

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/loopback"
)

func (town *town) sendRequest(method, path, authorization string) (statusCode int) {
	request, err := http.NewRequestWithContext(town.t.Context(), method, town.getFirstURL()+path, nil)
	require.NoError(town.t, err)
	request.Header.Set("Authorization", authorization)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	require.NoError(town.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestThePortsNextOwnerGetsNoValidCredential(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	authorization := page.recordAuthorization()
	require.NotContains(t, authorization, town.cluster.GeneratedToken)
	require.NotContains(t, page.evaluateScript(t, "JSON.stringify(sessionStorage)"), town.cluster.GeneratedToken)
	require.Equal(t, http.StatusOK, town.sendRequest("GET", "/v1/cluster/servers", authorization))
	require.Equal(t, http.StatusUnauthorized, town.sendRequest("POST", "/v1/runs/demo/delete", authorization))

	town.cluster.Servers[0].Kill()
	page.waitForText("#connection-error", "does not answer")
	require.Equal(t, authorization, page.evaluateScript(t, "authorization"))
	require.NoError(t, town.cluster.Servers[0].Restart())
	page.waitUntilEmpty("#connection-error")
	require.Equal(t, http.StatusUnauthorized, town.sendRequest("GET", "/v1/cluster/servers", authorization))

	// The page signs no challenge that is relayed from another port.
	authorization = page.evaluateScript(t, "authorization")
	page.importModule("credentials.js")
	page.evaluateScript(t, `(imported.acceptChallenge("127.0.0.1:1 nonce"), imported.acceptChallenge(null),
		imported.buildAuthorization().then((value) => (window.relayed = value)))`)
	page.waitForValue("window.relayed", authorization)
}

func TestThePortsNextOwnerGetsNoTokenThroughAProxy(t *testing.T) {
	t.Parallel()
	var target atomic.Pointer[town]
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", agents)
	target.Store(town)
	openThroughProxy(page, &target)
	page.waitForText("#progress-text", heldProgress)
	target.Store(nil)
	page.waitForText("#connection-error", "does not answer")
	authorization := page.recordAuthorization()
	require.NotContains(t, authorization, town.cluster.GeneratedToken)
}

func TestAPageSignsForEachServerBehindAProxy(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", agents)
	var requestCount atomic.Int64
	var hasEqualAddresses atomic.Bool
	proxy := loopback.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		server := town.cluster.Servers[int(requestCount.Add(1))%len(town.cluster.Servers)]
		request.SetURL(&url.URL{Scheme: "http", Host: server.Address})
	}, ModifyResponse: func(response *http.Response) error {
		// Servers behind tunnels of their own can have equal addresses.
		if challenge := response.Header.Get("Outstep-Challenge"); challenge != "" && hasEqualAddresses.Load() {
			response.Header.Set("Outstep-Challenge", "127.0.0.1:1 "+challenge)
		}
		return nil
	}})
	t.Cleanup(proxy.Close)
	page.runActions(chromedp.Navigate(proxy.URL + "/?run=demo#token=" + town.cluster.GeneratedToken))
	page.waitForText("#progress-text", heldProgress)
	require.NotContains(t, page.recordAuthorization(), town.cluster.GeneratedToken)
	page.waitForValue(`String(authorization.split(",").length)`, strconv.Itoa(len(town.cluster.Servers)))
	authorization := page.evaluateScript(t, "authorization")
	require.Equal(t, http.StatusOK, town.sendRequest("GET", "/v1/cluster/servers", authorization))
	hasEqualAddresses.Store(true)
	page.waitForValue(`String(authorization.split(",").length)`, strconv.Itoa(2*len(town.cluster.Servers)))
}

// recordAuthorization keeps the latest Authorization header in window.authorization, and returns the next one.
func (browser browser) recordAuthorization() string {
	browser.evaluateScript(browser.t, `window.fetch = ((original) => (url, options) => {
		window.authorization = options.headers.Authorization;
		return original(url, options);
	})(fetch)`)
	browser.waitForValue("typeof authorization", "string")
	return browser.evaluateScript(browser.t, "authorization")
}
