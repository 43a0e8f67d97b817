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
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/loopback"
)

// openThroughProxy shows the run "demo" of target, whose server appears to have been started by an operator.
// The proxy aborts every request while target is nil.
func openThroughProxy(page browser, target *atomic.Pointer[town]) {
	proxy := loopback.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			if town := target.Load(); town != nil {
				request.SetURL(&url.URL{Scheme: "http", Host: town.cluster.Servers[0].Address})
			}
		},
		ModifyResponse: func(response *http.Response) error {
			response.Header.Del("Outstep-Supervised")
			return nil
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	})
	page.t.Cleanup(proxy.Close)
	page.runActions(chromedp.Navigate(proxy.URL + "/?run=demo#token=" + target.Load().cluster.GeneratedToken))
}

// overrideStatus applies the JavaScript statement to the variable run of every later status of "demo".
func (browser browser) overrideStatus(statement string) {
	browser.evaluateScript(browser.t, `window.fetch = ((original) => async (url, options) => {
		const response = await original(url, options);
		if (!response.ok || !url.endsWith("/demo")) return response;
		const run = await response.json();
		`+statement+`;
		return Response.json(run, {headers: response.headers});
	})(fetch)`)
}

// The cases share one browser and one run, which the last deletes.
func TestAnOldStatusIsNotShownAsCurrent(t *testing.T) {
	t.Parallel()
	shared, first := openHeldRun(t)
	var target atomic.Pointer[town]
	openPage := func(t *testing.T) browser {
		page := browser{t, shared.ctx}
		target.Store(first)
		openThroughProxy(page, &target)
		page.waitForText("#progress-text", heldProgress)
		return page
	}

	t.Run("WithoutWorkers", func(t *testing.T) {
		page := openPage(t)
		page.overrideStatus("if (run.activity) run.activity.worker_count = 0")
		page.waitForText("#state", "no workers")
		target.Store(nil)
		page.waitForText("#state", "unknown")
	})
	t.Run("AfterAFailoverResetsTheStall", func(t *testing.T) {
		page := openPage(t)
		page.overrideStatus("window.count = (window.count ?? 0) + 1; run.stalled_seconds = count === 1 ? 3600 : 0")
		page.waitForValue("window.count > 2", "true")
		page.waitForText("#run-error", "No step has been saved for 1 h")
	})
	t.Run("WithTheURLOfAnotherCluster", func(t *testing.T) {
		page, second := openPage(t), startCluster(t, transport.Security{})
		second.submitRun("demo", agents[:1])
		target.Store(second)
		page.evaluateScript(t, fmt.Sprintf(`setTimeout(() => location.hash = "token=%s")`,
			second.cluster.GeneratedToken))
		page.waitForText("#progress-text", "10 of 10 steps")
	})
	t.Run("AfterADeletion", func(t *testing.T) {
		page := openPage(t)
		page.findAgent(nearID)
		page.waitForText("#values", "thought, 3")
		page.evaluateScript(t, `window.onerror = (message) => { window.uncaughtError = message; }`)
		require.NoError(t, first.client.ControlRun(t.Context(), api.RunReference{ID: "demo"}, "delete"))
		page.waitForText("#connection-error", "was deleted")
		target.Store(nil)
		page.waitForText("#connection-error", "does not answer")
		require.Equal(t, "undefined", page.evaluateScript(t, "window.uncaughtError"))
		require.Empty(t, page.getText("#progress-text"))
	})
}

func TestAnotherServerOfALocalRunShowsItsCompletion(t *testing.T) {
	t.Parallel()
	page, model := startBrowser(t), startModel(t)
	command, printedURL := startCommand(t, writeScenario(t, model), "run", "demo.yaml", "--workers=1")
	page.runActions(chromedp.Navigate(printedURL))
	page.waitForValue("window.otherOrigin = "+formatQuery("#alternatives button")+".value", "http")
	_, fragment, _ := strings.Cut(printedURL, "#")
	page.runActions(chromedp.Navigate(page.evaluateScript(t, "otherOrigin") + "/?run=demo#" + fragment))
	// The first server forgets its viewer after 5 s, and the page polls once a second.
	page.waitForValue(`performance.getEntriesByName(location.origin + "/v1/runs/demo").length > 8`, "true")
	close(model.heldStatuses)
	require.NoError(t, command.Wait())
	page.waitForText("#connection-error", "does not answer")
	require.Equal(t, "completed", page.getText("#state"))
}
