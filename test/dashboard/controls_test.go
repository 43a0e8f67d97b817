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

// clickElement also reaches an element that is scrolled out of view.
func (browser browser) clickElement(selector string) {
	browser.t.Helper()
	browser.waitForValue("("+formatQuery(selector)+".click(), true)", "true")
}

// The cases share one browser.
func TestControlsAgreeWithTheView(t *testing.T) {
	t.Parallel()
	shared, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("long", []world.Agent{
		{ID: "a b", Private: []byte(`"` + strings.Repeat("x", 30_000) + `"`)}, {ID: "c  d\t"},
	}, "steps=250")
	var crowd []world.Agent
	for index := range 203 {
		crowd = append(crowd, world.Agent{ID: fmt.Sprintf("a%03d", index)})
	}
	town.submitRun("crowd", crowd, "steps=1")
	town.openPage(shared, "?run=long")
	for _, fraction := range []string{"0.25", "0.5", "0.75"} { // Each part of the run has its own timeout.
		shared.waitForValue(formatQuery("#progress")+".value >= "+fraction, "true")
	}
	shared.waitForText("#state", "completed")
	openPage := func(t *testing.T, query string) browser {
		page := browser{t, shared.ctx}
		page.runActions(chromedp.Navigate("about:blank"))
		town.openPage(page, query)
		page.waitForText("#agent-step", " at (")
		return page
	}
	const firstStepQuery = "?run=long&agent=a+b&step=0"
	stepField := formatQuery("#step") + ".value"

	t.Run("BackRestoresTheFocusedStepField", func(t *testing.T) {
		page := openPage(t, firstStepQuery)
		page.clickElement("#neighbors button")
		page.runActions(chromedp.SendKeys("#step", kb.End+"7"+kb.Enter))
		page.waitForText("#agent-step", "step 7 ")
		page.evaluateScript(t, "history.back()")
		page.waitForText("#agent-step", "step 0 ")
		require.Equal(t, "0", page.evaluateScript(t, stepField))
	})
	t.Run("BackStopsPlayback", func(t *testing.T) {
		page := openPage(t, firstStepQuery)
		page.clickElement("#neighbors button")
		page.waitForText("#neighbors", "a b")
		page.clickElement("#play")
		page.evaluateScript(t, "history.back()")
		page.waitForText("#agent-id", "a b")
		require.Equal(t, "Play", page.getText("#play"))
	})
	t.Run("AStepBeyondTheRunIsClamped", func(t *testing.T) {
		require.Equal(t, "250", openPage(t, "?run=long&agent=a+b&step=99999").evaluateScript(t, stepField))
	})
	t.Run("WhitespaceInAnIDIsVisible", func(t *testing.T) {
		require.Equal(t, `c\u0020\u0020d\u0009`, openPage(t, firstStepQuery).getText("#neighbors"))
	})
	t.Run("MatchesCloseWhenTheFocusLeaves", func(t *testing.T) {
		page := openPage(t, firstStepQuery)
		page.runActions(chromedp.SendKeys("#search-id", "a"))
		page.waitForText("#matches", "a b")
		page.runActions(chromedp.KeyEvent(kb.Tab + kb.Tab))
		require.Empty(t, page.getText("#matches"))
	})
	t.Run("AWholeValueCollapses", func(t *testing.T) {
		page := openPage(t, firstStepQuery)
		page.clickElement("#values button")
		require.Greater(t, len(page.getText("#values")), 30_000)
		page.clickElement("#values button")
		page.waitForText("#values", "Show all 30,002")
	})
	t.Run("LaterStepsKeepTheScrollPosition", func(t *testing.T) {
		page := openPage(t, firstStepQuery)
		page.evaluateScript(t, formatQuery("#outputs")+".scrollTop = 0")
		page.clickElement(`#outputs [value="later"]`)
		page.waitForText("#outputs", "thought, 250")
		page.waitUntilInView(`#outputs [value="200"]`)
	})
	t.Run("EveryNeighborCanBeListed", func(t *testing.T) {
		page := openPage(t, "?run=crowd&agent=a000&step=0")
		page.clickElement(`#neighbors [name="neighbors"]`)
		page.waitForText("#neighbors", "a202")
	})
}
