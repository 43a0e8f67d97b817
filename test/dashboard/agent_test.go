package dashboard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
	"outstep/internal/world"
)

// formatColorQuery yields where the map's pixels of the color are, on average: left, center, right or absent.
func formatColorQuery(color string) string {
	return fmt.Sprintf(`((canvas) => {
		const {data, width} = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
		const color = new Uint32Array(new Uint8Array([%s, 255]).buffer)[0];
		const columns = [];
		new Uint32Array(data.buffer).forEach((pixel, index) => pixel === color && columns.push(index %% width));
		const offset = columns.reduce((a, b) => a + b, 0) / columns.length - width / 2;
		return columns.length === 0 ? "absent" : offset < -10 ? "left" : offset > 10 ? "right" : "center";
	})(document.querySelector("#map"))`, color)
}

func TestTheMapShowsAndFollowsTheAgentAndItsBlocker(t *testing.T) {
	t.Parallel()
	const agentColor, blockerColor = "255, 255, 255", "255, 106, 213"
	page, _ := openHeldRun(t)
	page.waitForValue(formatColorQuery(blockerColor), "absent")
	page.runActions(chromedp.KeyEvent("/" + kb.Backspace + "NORTH")) // chromedp types even a canceled key
	page.waitForText("#matches", nearID)
	page.runActions(chromedp.KeyEvent(kb.ArrowDown + kb.Enter))
	page.waitForText("#chain", nearID+"step 4 · blocked"+markupID)
	page.waitForText("#neighbor-count", "0 so far")
	page.waitForValue(formatColorQuery(agentColor), "right")
	page.runActions(chromedp.Click("#follow"))
	page.waitForValue(formatColorQuery(agentColor), "center")
	page.waitForValue(formatColorQuery(blockerColor), "left")

	page.runActions(chromedp.SendKeys("#step", "2"+kb.Enter))
	page.waitForValue("location.search", "?run=demo&agent="+nearID+"&step=2&follow=1")
	page.runActions(chromedp.Reload())
	page.waitForText("#agent-step", "step 2 at (590, 500)")
	page.waitForValue(formatColorQuery(agentColor), "center")
	page.waitForValue(formatColorQuery(blockerColor), "absent")
	page.runActions(chromedp.Click("#neighbors button"))
	page.waitForText("#agent-id", markupID)
	page.evaluateScript(t, "history.back()")
	page.waitForText("#agent-id", nearID)
}

func TestOutputsListCallsAndIdlePeriodsOverTheWholeRun(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	page.findAgent(farID)
	page.waitForText("#outputs", `8"<img src=x> thought, 8"3–7idle for 5 steps2"<img src=x> thought, 2"`)
	page.runActions(chromedp.Click(`#outputs [value="3"]`))
	page.waitForText("#agent-step", "step 3 at (0, 0) · idle")
	page.waitForText("#map-label", "2 of 3 agents that have reached step 3")
	page.findAgent("<img")
	page.waitForText("#agent-step", "has not reached step 3")

	town.submitRun("long", agents[:1], "steps=250")
	town.openPage(page, "?run=long")
	page.waitForText("#state", "completed")
	town.openPage(page, "?run=long&agent=..")
	page.waitForText("#outputs", `thought, 50"Show earlier steps`)
	page.runActions(chromedp.Click(`#outputs [value="earlier"]`))
	page.waitForText("#outputs", `thought, 1"0initial state`)
	require.Equal(t, 245, strings.Count(page.getText("#outputs"), "thought"))
	town.openPage(page, "?run=long&agent=..&step=0")
	page.runActions(chromedp.Click(`#outputs [value="later"]`))
	page.waitForText("#outputs", "thought, 250")
	page.runActions(chromedp.SendKeys("#speed", kb.End), chromedp.Click("#play"))
	page.waitForText("#agent-step", "step 250")
	require.Equal(t, "14", page.evaluateScript(t,
		`performance.getEntriesByType("resource").filter(({name}) => name.includes("/map?")).length`))
}

func TestNeighborsFollowTheMetricAndTheLimit(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	var crowd []world.Agent
	for index, position := range []world.Position{{}, {X: 100}, {X: 60, Y: 80}, {X: 90, Y: 90}, {X: 101}, {X: 5}} {
		crowd = append(crowd, world.Agent{ID: string(rune('a' + index)), Position: position})
	}
	for expectedIDs, override := range map[string]string{
		"fbc": "metric=euclidean", "fcdb": "metric=chebyshev", "fb": "max_neighbors=2",
	} {
		town.submitRun(expectedIDs, crowd, override)
		town.openPage(page, "?agent=a&step=0&run="+expectedIDs)
		page.waitForText("#neighbor-count", "within 100")
		require.Equal(t, expectedIDs, page.getText("#neighbors"))
	}
}

func TestValuesShowCharactersOrTheirSavedEscapes(t *testing.T) {
	t.Parallel()
	page, _ := openHeldRun(t)
	page.findAgent(nearID)
	page.waitForText("#agent", "\"Café 😀\n你好 "+`\n\u202e"`)
	page.runActions(chromedp.Click("#escapes"))
	page.waitForText("#values", `"Caf\u00e9 \ud83d\ude00\n\u4f60\u597d \\n\u202e"`)
	page.waitForText("#values", strings.Join(
		[]string{`{`, `  "n": 12345678901234567890,`, `  "n": [`, `    {},`, `    "\\"`, `  ]`, `}`}, "\n"))
}

func TestAnOverrideInANameDoesNotReverseTheTextAfterIt(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", []world.Agent{{ID: "agent\u202e12"}})
	town.openPage(page, "")
	page.waitForText("#state", "completed")
	require.Contains(t, page.getText("#figures"), `10 a\u202e, 0.00042 dollars`)
	page.runActions(chromedp.SendKeys("#search-id", "agent"))
	page.waitForText("#matches", `agent\u202e12`)
	page.runActions(chromedp.Click("#matches button"))
	page.waitForText("#agent-id", `agent\u202e12`)
}

func TestNeighborsNameTheStepWhoseInputTheyAre(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", []world.Agent{{ID: "a"}, {ID: "b"}})
	town.openPage(page, "?run=demo&agent=a&step=1")
	page.waitForText("#values", "thought, 1")
	page.waitForText("#neighbors-heading", "after step 1")
	require.Equal(t, "Input of step 2. Show the input of step 1", page.getText("#neighbor-note"))
	page.runActions(chromedp.Click("#neighbor-note button"))
	page.waitForText("#neighbors-heading", "after step 0")
	require.Equal(t, "Input of step 1. ", page.getText("#neighbor-note"))
}
