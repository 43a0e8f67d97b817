package dashboard

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
	"outstep/internal/world"
)

func TestAReloadedPageDoesNotBlameTheTokenForARestart(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	page.runActions(chromedp.Reload())
	page.waitForText("#progress-text", heldProgress)
	town.cluster.Servers[0].Kill()
	require.NoError(t, town.cluster.Servers[0].Restart())
	page.waitForText("#token-error", "has restarted")
	page.runActions(chromedp.SendKeys("#token", "wrong"+kb.Enter))
	page.waitForText("#token-error", "refused this token")
	town.signInAt(page, town.cluster.Servers[0].Address)
	page.waitForText("#progress-text", heldProgress)
}

func TestThePageNamesAFailingModelAndEveryServerThatIsDown(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	page.overrideStatus(`if (run.activity) run.activity.bottleneck = "backend"`)
	town.heldStatuses <- http.StatusInternalServerError
	page.waitForText("#figures", "backendcalls to the model service fail")
	town.cluster.Servers[1].Kill()
	town.cluster.Servers[2].Kill()
	page.waitForText("#cluster-state", "servers 2 and 3 are down")
}

func TestAFailoverKeepsTheAgeOfAHungCall(t *testing.T) {
	t.Parallel()
	page, _ := openHeldRun(t)
	page.overrideStatus(`window.count = (window.count ?? 0) + 1;
		run.activity?.blocking_steps.forEach((step) => (step.age_seconds = count === 1 ? 3600 : 1))`)
	page.waitForValue("window.count > 2", "true")
	require.Contains(t, page.getText("#blockers .age"), "1 h")
}

func TestTheTimeLeftIgnoresAStallButNotASlowPace(t *testing.T) {
	t.Parallel()
	page, _ := openHeldRun(t)
	page.importModule("throughput.js")
	// Half of the run is done, so the time left is that of the saved steps at the current pace.
	estimate := func(getSavedSteps string) string {
		return page.evaluateScript(t, `((chart, now) => {
			let run;
			for (let second = 0; second <= 200; second++) {
				performance.now = () => 1000 * second;
				run = {saved_steps: `+getSavedSteps+`, idle_steps: 0, time_fraction: 0.5};
				chart.addSample(run, true);
			}
			performance.now = now;
			return Math.round(chart.estimateRemainingSeconds(run));
		})(new imported.ThroughputChart(), performance.now)`)
	}
	require.Equal(t, "101", estimate("10 * (Math.min(second, 100) + (second === 200))"))
	require.Equal(t, "200", estimate("Math.floor(second / 20)"))
}

func TestSmallWindowsShowTheAgentThatASearchFinds(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", []world.Agent{{ID: strings.Repeat("W", 128)}, {ID: "ada"}})
	for _, test := range []struct {
		width  int64
		search string
	}{{640, "W"}, {500, "ada"}} {
		page.runActions(chromedp.EmulateViewport(test.width, 700))
		town.openPage(page, "?run=demo")
		page.waitForText("#state", "completed")
		page.evaluateScript(t, formatQuery("#search-id")+`.scrollIntoView({block: "start"})`)
		page.findAgent(test.search)
		page.waitForText("#outputs", "thought, 10")
		page.waitUntilInView("#agent-id")
		page.waitUntilInView(`#outputs [value="5"]`)
	}
}

func TestTheStepFieldFollowsPlaybackAndASlowMapSaysSo(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	close(town.heldStatuses)
	page.waitForText("#state", "completed")
	page.evaluateScript(t, `window.fetch = ((original, gate) => async (url, options) => {
		await (url.includes("/map?step=1&") && gate);
		return original(url, options);
	})(fetch, new Promise((resolve) => (window.openGate = resolve)))`)
	page.runActions(chromedp.Click("#play"), chromedp.Focus("#step"))
	page.waitForText("#map-label", "Loading")
	page.evaluateScript(t, "openGate()")
	page.waitForValue(formatQuery("#step")+".value", "10")
	page.waitForText("#map-label", "at step 10")
	require.NotContains(t, page.getText("#map-label"), "Loading")
}

func TestACrowdGetsMoreLinesAndALinkKeepsTheZoom(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	var crowd []world.Agent
	for index := range 80 {
		crowd = append(crowd, world.Agent{
			ID: fmt.Sprintf("resident-%02d", index), Position: world.Position{X: int32(400 + index), Y: 500},
		})
	}
	town.submitRun("demo", crowd, "steps=1")
	town.openPage(page, "?run=demo&agent=resident-00&step=0")
	page.waitForText("#neighbor-count", "79")
	require.Equal(t, "true", page.evaluateScript(t, formatQuery("#neighbors")+".clientHeight > 80"))

	page.runActions(chromedp.Click("#zoom-in"), chromedp.Click("#zoom-in"), chromedp.SendKeys("#map", kb.ArrowUp))
	page.waitForValue("/zoom=4.*&center=0.5.*%2C0.4/.test(location.search)", "true")
	picture := page.evaluateScript(t, formatQuery("#map")+".toDataURL()")
	page.runActions(chromedp.Reload())
	page.waitForValue(formatQuery("#map")+".toDataURL() === "+fmt.Sprintf("%q", picture), "true")
}
