package dashboard

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/loopback"
)

func (town *town) createReadToken() *api.Token {
	token, err := town.client.CreateToken(town.t.Context(), api.TokenRequest{Role: "read"})
	require.NoError(town.t, err)
	return token
}

func TestTheExamplePageFollowsATownFromAnAllowedOriginOnly(t *testing.T) {
	t.Parallel()
	files := http.FileServer(http.Dir("../../examples/web"))
	allowed, other := loopback.NewServer(files), loopback.NewServer(files)
	t.Cleanup(allowed.Close)
	t.Cleanup(other.Close)
	page := startBrowser(t)
	town := startConfiguredCluster(t, transport.Security{},
		localcluster.Config{ServerFlags: []string{"--allow-origin", allowed.URL}})
	town.submitRun("demo", agents)
	token := town.createReadToken().Text
	fragment := fmt.Sprintf("/#run=demo&box=1,1,1000,1000&token=%s&servers=http://%s",
		token, strings.Join(town.cluster.GetServerAddresses(), ",http://"))

	page.runActions(chromedp.Navigate(other.URL + fragment))
	page.evaluateScript(t, fmt.Sprintf(`fetch(%q, {headers: {Authorization: "Bearer %s"}})
		.then(() => "read", () => "blocked").then((outcome) => (window.outcome = outcome))`,
		town.getFirstURL()+"/v1/runs", token))
	page.waitForValue("window.outcome", "blocked")

	page.runActions(chromedp.Navigate(allowed.URL + fragment))
	page.waitForText("#status", "Step 2: 2 agents")
	page.evaluateScript(t, `window.lines = [], new MutationObserver((changes) =>
		lines.push(...changes.map(({addedNodes}) => addedNodes[0].data.match(/\d+/))))
		.observe(document.querySelector("#status"), {childList: true})`)
	town.cluster.Servers[0].Kill()
	close(town.heldStatuses)
	page.waitForText("#status", "Step 10: 2 agents. The run has ended.")
	require.Equal(t, "3,4,5,6,7,8,9,10,10", page.evaluateScript(t, "lines"))
}

func TestAnEventSourceContinuesOnlyInItsOwnHistory(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	// An EventSource cannot send a token, so a proxy adds it. The proxy holds reconnections during the replacement.
	var replacement sync.RWMutex
	proxy := loopback.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		replacement.RLock()
		defer replacement.RUnlock()
		request.SetURL(&url.URL{Scheme: "http", Host: town.cluster.Servers[0].Address})
		request.Out.Header.Set("Authorization", "Bearer "+town.cluster.GeneratedToken)
	}, ErrorLog: log.New(io.Discard, "", 0)})
	t.Cleanup(proxy.Close)
	town.holdsLastStep.Store(true)
	town.submitRun("demo", agents)
	page.runActions(chromedp.Navigate(proxy.URL + "/healthz"))
	page.evaluateScript(t, `window.ids = [], window.source = new EventSource("/v1/runs/demo/stream?fields=id"),
		source.onmessage = (event) => ids.push(event.lastEventId)`)
	page.waitForValue("ids", "0,1,2")
	proxy.CloseClientConnections()
	close(town.heldStatuses)
	const expectedIDs = "0,1,2,3,4,5,6,7,8,9"
	page.waitForValue("ids", expectedIDs)

	func() {
		replacement.Lock()
		defer replacement.Unlock()
		proxy.CloseClientConnections()
		require.NoError(t, town.client.ControlRun(t.Context(), api.RunReference{ID: "demo"}, "delete"))
		town.holdsLastStep.Store(false)
		town.submitRun("demo", agents)
		require.Eventually(t, func() bool {
			run, err := town.client.GetRun(t.Context(), api.RunReference{ID: "demo"})
			return err == nil && run.State == api.StateCompleted
		}, waitTimeout, waitTimeout/1000)
	}()
	page.waitForValue("source.readyState === EventSource.CLOSED", "true")
	require.Equal(t, expectedIDs, page.evaluateScript(t, "ids"))
}

func TestTheDashboardWorksWithAReadTokenUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", agents)
	token := town.createReadToken()
	page.runActions(chromedp.Navigate(town.getFirstURL() + "/?agent=" + nearID + "#token=" + token.Text))
	page.waitForText("#values", "thought, 3")
	page.waitForText("#cluster-state", "3 servers ready")
	require.NotContains(t, page.recordAuthorization(), token.Text)
	id, _ := api.ParseTokenID(token.ID)
	require.NoError(t, town.client.RevokeToken(t.Context(), id))
	page.waitForText("#token-error", "refused this token")
}
