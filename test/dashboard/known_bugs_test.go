package dashboard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
	"outstep/internal/world"
	"outstep/test/fixtures/knownbug"
)

// importModule makes a script of the page available as window.imported.
func (browser browser) importModule(name string) {
	browser.t.Helper()
	browser.evaluateScript(browser.t, fmt.Sprintf(`(window.imported = null, import(new URL(%q,
		document.querySelector("script[type=module]").src)).then((module) => (window.imported = module)))`, name))
	browser.waitForValue("window.imported !== null", "true")
}

// The cases share one browser.
func TestKnownBugs(t *testing.T) {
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
		require.Equal(knownbug.ExpectFailure(t), "bob", page.getText("#agent-id"))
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
		require.NotContains(knownbug.ExpectFailure(t), page.getText("#values"), "smith")
	})
	t.Run("AnOutdatedStatusIsUnknown", func(t *testing.T) {
		page := browser{t, page.ctx}
		page.importModule("panels.js")
		condition := page.evaluateScript(t, `imported.getCondition({state: "paused"}, false)`)
		require.Equal(knownbug.ExpectFailure(t), "unknown", condition)
	})
	t.Run("AWholePercentageIsNotRoundedDown", func(t *testing.T) {
		page := browser{t, page.ctx}
		page.importModule("format.js")
		percentage := page.evaluateScript(t, "imported.formatPercent(2320 / 4000)")
		require.Equal(knownbug.ExpectFailure(t), "58%", percentage)
	})
}
