package dashboard

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
)

// selectStepWithoutURLUpdate moves the slider to step, and drops the timer of the throttled URL update.
func (browser browser) selectStepWithoutURLUpdate(step int) {
	browser.t.Helper()
	query := browser.evaluateScript(browser.t, fmt.Sprintf(`((slider, originalSetTimeout) => {
		window.setTimeout = () => 0;
		slider.value = %d;
		slider.dispatchEvent(new Event("input"));
		window.setTimeout = originalSetTimeout;
		return location.search;
	})(%s, setTimeout)`, step, formatQuery("#slider")))
	require.Equal(browser.t, "?run=demo", query)
}

func TestAnotherServerShowsTheStepSelectedLast(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	page.waitForValue(formatQuery("#alternatives button")+".value", town.cluster.Servers[1].Address)
	page.selectStepWithoutURLUpdate(1)
	town.cluster.Servers[0].Kill()
	page.runActions(chromedp.Click("#alternatives button"))
	town.signInAt(page, town.cluster.Servers[1].Address)
	require.Equal(t, "?run=demo&step=1", page.evaluateScript(t, "location.search"))
	page.waitForText("#map-label", "every agent is at step 1")
}

func TestAResubmissionKeepsTheStepSelectedLast(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	page.selectStepWithoutURLUpdate(1)
	require.NoError(t, town.client.ControlRun(t.Context(), api.RunReference{ID: "demo"}, "delete"))
	town.submitRun("demo", agents)
	page.waitForValue(`performance.getEntriesByType("navigation")[0].type`, "reload")
	require.Equal(t, "?run=demo&step=1", page.evaluateScript(t, "location.search"))
	page.waitForText("#map-label", "every agent is at step 1")
}
