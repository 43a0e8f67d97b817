package dashboard

import (
	"fmt"
	"net/http"
	"strings"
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
