// Package dashboard drives the dashboard of a real cluster in headless Chromium.
package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/cli/client"
	"outstep/internal/cli/localcluster"
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/world"
)

const (
	token = "dashboard-test-token"
	// markupID stands at the center of the world. Its step 3 does not return until the test releases it.
	markupID = `<img src=x onerror="document.body.remove()">/?#%`
)

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	ctx, stopAllocator := chromedp.NewExecAllocator(context.Background(), append(
		chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1500, 950),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("disable-quic", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	)...)
	t.Cleanup(stopAllocator)
	ctx, stopBrowser := chromedp.NewContext(ctx)
	t.Cleanup(stopBrowser)
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	t.Cleanup(cancel)
	return browser{t, ctx}
}

func (browser browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	browser.t.Helper()
	require.NoError(browser.t, chromedp.Do(browser.ctx, actions...))
}

// waitForValue waits until the JavaScript expression, as a string, contains expected.
func (browser browser) waitForValue(expression, expected string) {
	browser.t.Helper()
	require.EventuallyWithT(browser.t, func(t *assert.CollectT) {
		actual, err := chromedp.Run(browser.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(t, err)
		require.Contains(t, actual, expected)
	}, time.Minute, 50*time.Millisecond)
}

func (browser browser) waitForText(selector, expected string) {
	browser.t.Helper()
	browser.waitForValue(fmt.Sprintf("document.querySelector(%q).textContent", selector), expected)
}

func startModel(t *testing.T, release <-chan struct{}) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var input struct {
			Run   string
			Step  int
			Agent struct{ ID string }
		}
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&input))
		if input.Run == "invalid" {
			fmt.Fprint(writer, markupID)
			return
		}
		if input.Agent.ID == markupID && input.Step == 3 {
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		fmt.Fprintf(writer, `{"private":{"n":12345678901234567890,"n":[{},"\\"]},"output":"<img src=x> thought, %d"}`,
			input.Step)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func startCluster(t *testing.T) *localcluster.Cluster {
	binary := filepath.Join(t.TempDir(), "outstep")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "outstep/cmd/outstep").CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Setenv("OUTSTEP_TOKEN", token)
	cluster, err := localcluster.Start(t.Context(),
		localcluster.Config{Binary: binary, Directory: t.TempDir(), WorkerCount: 1, SlotCount: 4})
	require.NoError(t, err)
	t.Cleanup(cluster.Kill)
	return cluster
}

func TestDashboardFollowsRunFromSignInToPlayback(t *testing.T) {
	page, release := startBrowser(t), make(chan struct{})
	modelURL, cluster := startModel(t, release), startCluster(t)
	connection, err := client.New(cluster.GetServerAddresses(), transport.Security{Token: token})
	require.NoError(t, err)
	loaded, err := scenario.Parse("scenario.yaml", []byte(`{seed: 1, steps: 10, world: {width: 1001, height: 1001},
		radius: 100, max_speed: 1, agents: {generate: {count: 3}}, model: {kind: http, timeout: 10m}}`),
		"model.url="+modelURL)
	require.NoError(t, err)
	submitRun := func(runID string) {
		_, err := connection.SubmitRun(t.Context(), runID, loaded.Spec, []world.Agent{
			{ID: markupID, Position: world.Position{X: 500, Y: 500}}, {ID: "far"},
			{ID: "near", Position: world.Position{X: 590, Y: 500}},
		}, false)
		require.NoError(t, err)
	}

	page.runActions(chromedp.Navigate(connection.GetURL()), chromedp.SendKeys("#token", token+kb.Enter))
	page.waitForText("#connection-error", "no runs yet")

	submitRun("demo")
	page.waitForText("#progress-text", "15 of 30 steps saved")
	page.waitForText("#map-label", "mixing steps 2 to 10")
	page.waitForText("#figures", "Slot use25%")
	page.waitForText("#blockers", markupID)
	page.waitForValue(`((canvas) => {
		const [red, , blue] = canvas.getContext("2d").getImageData(canvas.width / 2, canvas.height / 2, 1, 1).data;
		return red > 2 * blue;
	})(document.querySelector("#map"))`, "true")

	page.runActions(chromedp.SendKeys("#search-id", "near"+kb.Enter))
	page.waitForText("#agent", "near4blocked––"+markupID+"3running")
	page.runActions(chromedp.Click("#map"))
	page.waitForText("#agent", markupID+`step 2 at (500, 500)output"<img src=x> thought, 2"`)
	page.waitForText("#agent",
		strings.Join([]string{`{`, `  "n": 12345678901234567890,`, `  "n": [`, `    {},`, `    "\\"`, `  ]`, `}`},
			"\n"))
	page.waitForValue(`document.querySelector("main img")`, "null")

	close(release)
	page.waitForText("#state", "completed")
	page.waitForText("#map-label", "every agent is at step 10")
	page.runActions(chromedp.SendKeys("#slider", kb.Home+kb.ArrowRight+kb.ArrowRight+kb.ArrowRight))
	page.waitForText("#map-label", "every agent is at step 3")
	page.waitForText("#agent", "thought, 3")
	page.runActions(chromedp.Click("#play"))
	page.waitForText("#agent", "thought, 10")
	page.waitForText("#play", "Play")
	page.waitForValue(`performance.getEntriesByType("resource").every(({name}) => name.startsWith(location.origin))`,
		"true")

	submitRun("invalid")
	page.waitForValue("sessionStorage.clear()", "undefined")
	page.runActions(chromedp.Navigate(connection.GetURL() + "/?run=invalid#token=" + token))
	page.waitForText("#run-error", "Rejected response: "+markupID)
	page.waitForValue(`location.href.endsWith("/?run=invalid")`, "true")

	cluster.Servers[2].Kill()
	page.waitForText("#replicas", "unreachable")
	cluster.Servers[0].Kill()
	page.waitForText("#connection-error", "does not answer")
}

func TestDashboardContinuesOnAnotherServer(t *testing.T) {
	page, cluster := startBrowser(t), startCluster(t)
	addresses := cluster.GetServerAddresses()
	connection, err := client.New(addresses, transport.Security{Token: token})
	require.NoError(t, err)
	page.runActions(chromedp.Navigate(connection.GetURL() + "/#token=" + token))
	page.waitForText("#replicas", "1 failure")

	// Server 4 never joins, so server 1 keeps its vote.
	absent := httptest.NewServer(http.NotFoundHandler())
	defer absent.Close()
	_, err = connection.ChangeMembership(t.Context(), api.MembershipChange{
		Added: []api.ServerAddress{{ID: 4, Address: absent.Listener.Addr().String()}}, DecommissionedIDs: []uint64{1},
	})
	require.NoError(t, err)
	page.waitForValue("location.host", addresses[1])
	page.waitForText("#alternatives", addresses[2])

	cluster.Servers[1].Kill()
	page.runActions(chromedp.Click("#alternatives button"))
	page.waitForValue("location.host", addresses[2])
	page.waitForText("#replicas", "decommissioning")
}
