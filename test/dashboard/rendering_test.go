package dashboard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
	"outstep/internal/world"
)

// importModule makes a script of the page available as window.imported.
func (browser browser) importModule(name string) {
	browser.t.Helper()
	browser.evaluateScript(browser.t, fmt.Sprintf(`(window.imported = null, import(new URL(%q,
		document.querySelector("script[type=module]").src)).then((module) => (window.imported = module)))`, name))
	browser.waitForValue("window.imported !== null", "true")
}

// The cases share one browser.
func TestThePageRendersTrueValues(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", []world.Agent{
		{ID: "Jim-bob", Public: []byte(`"smith"`)}, {ID: "bob", Public: []byte(`"baker"`)},
	})
	town.openPage(page, "?run=demo&step=0")
	page.waitForText("#state", "completed")

	t.Run("SearchPrefersAnIDThatDiffersOnlyInCase", func(t *testing.T) {
		page := browser{t, page.ctx}
		page.findAgent("BOB")
		page.waitForText("#agent-id", "bob")
		require.Equal(t, "bob", page.getText("#agent-id"))
	})
	t.Run("SelectedTextDoesNotKeepTheStateOfAnotherAgent", func(t *testing.T) {
		page := browser{t, page.ctx}
		for _, id := range []string{"bob", "Jim-bob"} {
			page.findAgent(id)
			page.waitForValue("location.search", "agent="+id)
		}
		page.waitForText("#values", "smith")
		page.evaluateScript(t, "getSelection().selectAllChildren("+formatQuery("#values")+")")
		page.evaluateScript(t, "history.back()")
		page.waitForText("#neighbors", "Jim-bob")
		require.NotContains(t, page.getText("#values"), "smith")
	})
	t.Run("AnOutdatedStatusIsUnknown", func(t *testing.T) {
		page := browser{t, page.ctx}
		page.importModule("panels.js")
		condition := page.evaluateScript(t, `imported.getCondition({state: "paused"}, false)`)
		require.Equal(t, "unknown", condition)
	})
	t.Run("AWholePercentageIsNotRoundedDown", func(t *testing.T) {
		page := browser{t, page.ctx}
		page.importModule("format.js")
		percentage := page.evaluateScript(t, "imported.formatPercent(2320 / 4000)")
		require.Equal(t, "58%", percentage)
	})
	t.Run("RatesExcludeAnOutage", func(t *testing.T) {
		page := browser{t, page.ctx}
		page.importModule("throughput.js")
		require.Equal(t, "10", page.evaluateScript(t, `((chart) => {
			const addSample = (seconds, savedSteps) => {
				performance.now = () => 1000 * seconds;
				chart.addSample({saved_steps: savedSteps, idle_steps: 0}, true);
				delete performance.now;
			};
			addSample(1, 0);
			chart.markOutage();
			addSample(10, 0);
			addSample(11, 10);
			return chart.getStepsPerSecond();
		})(new imported.ThroughputChart())`))
	})
	t.Run("AnIdlePeriodBeyondTheLoadedStepsIsALowerBound", func(t *testing.T) {
		page := browser{t, page.ctx}
		page.importModule("outputs.js")
		page.evaluateScript(t, `(async (list, run, original) => {
			window.fetch = (url, options) => !url.includes("/idle/") ? original(url, options) :
				Response.json({outputs: [{first_step: 100, last_step: 300, idle: true}]});
			await list.loadEntries(run, {id: "a", index: 0, firstStep: 0}, 300, 300);
			list.renderEntries(run, 300, false);
			window.listText = document.querySelector("#outputs").textContent;
		})(new imported.OutputList(), {id: "idle", first_step: 0, max_step: 300}, fetch)`)
		page.waitForValue("window.listText", "idle for at least 201 steps")
	})
	t.Run("ARejectedResponseIsEscapedAndMarkedAsTruncated", func(t *testing.T) {
		page := browser{t, page.ctx}
		page.overrideStatus(`run.rejected_response = "\ufeff\u0001\u202e" + "x".repeat(4089)`)
		page.waitForText("#run-error", `Rejected response (first 4 KiB): \ufeff\u0001\u202ex`)
	})
	t.Run("APausedRunShowsNoSlotsOfOtherRuns", func(t *testing.T) {
		page := browser{t, page.ctx}
		page.overrideStatus(`Object.assign(run, {state: "paused",
			activity: {worker_count: 1, slot_count: 4, busy_slot_count: 4, running_call_count: 0}})`)
		page.waitForText("#state", "paused")
		require.Contains(t, page.getText("#figures"), "Slot use–")
	})
}

func TestAGapOfOneSlowCallIsNoStall(t *testing.T) {
	t.Parallel()
	page, _ := openHeldRun(t)
	page.overrideStatus(`run.stalled_seconds = window.stalledSeconds ?? 600;
		window.count = (window.count ?? 0) + 1;
		if (run.activity) {
			window.hasMean ||= run.activity.mean_call_seconds > 0;
			run.activity.mean_call_seconds = 600;
		}`)
	page.waitForValue("window.hasMean && window.count > 1", "true")
	page.waitForText("#state", "running")
	page.evaluateScript(t, "window.stalledSeconds = 1801")
	page.waitForText("#state", "stalled")
}

func TestAFocusedOutputIsNotListedUnderAnotherAgent(t *testing.T) {
	t.Parallel()
	page, _ := openHeldRun(t)
	page.findAgent(nearID)
	page.waitForText("#agent-id", nearID)
	page.findAgent(farID)
	page.waitForText("#outputs", "thought, 10")
	page.evaluateScript(t, formatQuery("#outputs .output")+".focus()")
	page.evaluateScript(t, "history.back()")
	page.waitForText("#agent-id", nearID)
	require.NotContains(t, page.getText("#outputs"), "thought, 10")
}
