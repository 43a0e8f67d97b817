package dashboard

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/loopback"
)

// finishRun returns the inputs that the model has received by the end of the run "demo".
func (town *town) finishRun() (inputs []string) {
	close(town.heldStatuses)
	require.Eventually(town.t, func() bool {
		run, err := town.client.GetRun(town.t.Context(), api.RunReference{ID: "demo"})
		return err == nil && run.State == api.StateCompleted
	}, waitTimeout, waitTimeout/1000)
	for len(town.inputs) > 0 {
		inputs = append(inputs, <-town.inputs)
	}
	return inputs
}

func TestTheDashboardSendsAndListsInputs(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", agents)
	page.runActions(chromedp.Navigate(town.getFirstURL() + "/?agent=" + nearID + "#token=" + town.createToken("read")))
	page.waitForText("#progress-text", heldProgress)
	page.waitForText("#values", "thought, 3")
	page.runActions(chromedp.SendKeys("#input-body", "Hello"+kb.Enter))
	page.waitForText("#input-result", "must be JSON")

	const body = `["<img src=x>",12345678901234567890]`
	page.evaluateScript(t, formatQuery("#input-body")+`.value = ""`)
	page.runActions(chromedp.SendKeys("#input-body", body+kb.Enter))
	page.waitForText("#input-result", "Enter a token")
	token := town.createToken("input")
	page.runActions(chromedp.SendKeys("#input-token", token+kb.Enter))
	page.waitForText("#input-result", "due from step 4")
	page.waitForText("#inputs", "12345678901234567890")
	page.waitForText("#progress-text", "1 input")
	require.NotContains(t, page.recordAuthorization(), token)

	page.runActions(chromedp.Click("#input-all"), chromedp.SendKeys("#input-body", "1"+kb.Enter))
	page.waitForText("#input-result", "open for all agents") // One agent has saved its last step.
	require.Equal(t, []string{nearID + " " + body}, town.finishRun())
	page.waitForValue(formatQuery("#input-form")+".hidden", "true")
}

func TestTheSignatureOfAnInputPermitsNoOtherRequest(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", agents)
	town.openPage(page, "?agent="+nearID)
	page.waitForText("#values", "thought, 3")
	page.evaluateScript(t, `import("./credentials.js").then(async ({ buildInputHeaders, buildReadHeaders }) => {
		const [path, body] = ["runs/demo/inputs?request_id=1", '{"agent":"`+nearID+`"}'];
		const cancelPath = "runs/demo/cancel?request_id=1";
		const headers = await buildInputHeaders(path, body);
		const post = async (path, body, headers) =>
			(await fetch("v1/" + path, { method: "POST", body, headers })).status;
		window.statuses = [
			await post(path, body + " ", headers), await post(path + "2", body, headers),
			await post(path, body + " ", { Authorization: headers.Authorization }),
			await post(path, body, { ...headers, ...await buildReadHeaders() }),
			await post(cancelPath, body, await buildInputHeaders(cancelPath, body)),
			await post(path, body, headers), await post(path, body, headers),
		];
	})`)
	page.waitForValue("window.statuses", "401,401,401,401,401,200,200")
	require.Len(t, town.finishRun(), 1)
}

func TestTheExamplePageSteersAnAgentOnceAlthoughAReplyIsLost(t *testing.T) {
	t.Parallel()
	origin := loopback.NewServer(http.FileServer(http.Dir("../../examples/web")))
	t.Cleanup(origin.Close)
	page := startBrowser(t)
	town := startConfiguredCluster(t, transport.Security{},
		localcluster.Config{ServerFlags: []string{"--allow-origin", origin.URL}})
	town.submitRun("demo", agents)
	var lostCount atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: town.cluster.Servers[0].Address})
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method == http.MethodPost {
			lostCount.Add(1)
			response.StatusCode = http.StatusBadGateway
		}
		return nil
	}
	lossy := loopback.NewServer(proxy)
	t.Cleanup(func() {
		lossy.CloseClientConnections()
		lossy.Close()
	})
	servers := strings.Join([]string{lossy.URL, town.getFirstURL()}, ",")
	page.runActions(chromedp.Navigate(fmt.Sprintf("%s/#run=demo&agent=%s&token=%s&servers=%s",
		origin.URL, nearID, town.createToken("input"), servers)))
	page.waitForText("#status", "Step 2: 3 agents")
	page.runActions(chromedp.Click("#map"))
	page.waitForText("#input-status", "from step")
	inputs := town.finishRun()
	require.Len(t, inputs, 1)
	require.Regexp(t, nearID+` \{"goal":\[(49\d|50\d),(49\d|50\d)\]\}`, inputs[0])
	require.EqualValues(t, 1, lostCount.Load())
}

func (town *town) createToken(role string) string {
	token, err := town.client.CreateToken(town.t.Context(), api.TokenRequest{Role: role})
	require.NoError(town.t, err)
	return token.Text
}
