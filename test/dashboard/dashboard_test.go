package dashboard

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/certificates"
	"outstep/test/fixtures/loopback"
)

func TestDashboardFollowsRunFromSignInToPlaybackOverTLS(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	certFile, keyFile := certificates.WriteCertificate(t)
	town := startCluster(t, transport.Security{CAFile: certFile},
		"--tls-ca="+certFile, "--tls-cert="+certFile, "--tls-key="+keyFile)
	page.runActions(chromedp.Navigate(town.getFirstURL()), chromedp.SendKeys("#token", "wrong"+kb.Enter))
	page.waitForText("#sign-in", "The server refused this token")
	town.signInAt(page, town.cluster.Servers[0].Address)
	page.waitForText("#connection-error", "no runs yet")

	town.submitRun("demo", agents)
	page.waitForText("#progress-text", heldProgress)
	page.waitForText("#map-label", "mixing steps 2 to 10")
	page.waitForText("#figures", "Slot use25%")
	page.waitForText("#blockers", markupID)
	page.waitForValue(`((canvas) => {
		const [red, , blue] = canvas.getContext("2d").getImageData(canvas.width / 2, canvas.height / 2, 1, 1).data;
		return red > 2 * blue;
	})(document.querySelector("#map"))`, "true")
	page.runActions(chromedp.Click("#map"))
	page.waitForText("#agent-id", markupID)
	page.waitForText("#agent-step", "step 2 at (500, 500)")
	page.waitForText("#values", `output"<img src=x> thought, 2"`)
	page.waitForValue(`document.querySelector("main img")`, "null")

	close(town.heldStatuses)
	page.waitForText("#state", "completed")
	page.waitForText("#map-label", "every agent is at step 10")
	page.runActions(chromedp.SendKeys("#slider", kb.Home+kb.ArrowRight+kb.ArrowRight+kb.ArrowRight))
	page.waitForText("#map-label", "every agent is at step 3")
	page.waitForText("#values", "thought, 3")
	page.runActions(chromedp.Click("#play"))
	page.waitForText("#values", "thought, 10")
	page.waitForText("#play", "Play")
	page.waitForValue(`performance.getEntriesByType("resource").every(({name}) => name.startsWith(location.origin))`,
		"true")

	page.waitForValue(formatQuery("#alternatives button")+".value", town.cluster.Servers[1].Address)
	town.cluster.Servers[0].Kill()
	page.runActions(chromedp.Click("#alternatives button"))
	town.signInAt(page, town.cluster.Servers[1].Address)
	page.waitForText("#values", "thought, 10")
	require.Equal(t, "https:", page.evaluateScript(t, "location.protocol"))
}

func TestDashboardContinuesOnAnotherServer(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	addresses := town.cluster.GetServerAddresses()
	town.openPage(page, "")
	page.waitForText("#cluster-state", "3 servers ready")
	page.waitForText("#replicas", "1 failure")

	// Server 4 never joins, so server 1 keeps its vote.
	absent := loopback.NewServer(http.NotFoundHandler())
	defer absent.Close()
	_, err := town.client.ChangeMembership(t.Context(), api.MembershipChange{
		Added: []api.ServerAddress{{ID: 4, Address: absent.Listener.Addr().String()}}, DecommissionedIDs: []uint64{1},
	})
	require.NoError(t, err)
	town.signInAt(page, addresses[1])
	page.waitForValue(formatQuery("#alternatives")+".textContent", addresses[2])

	town.cluster.Servers[1].Kill()
	page.runActions(chromedp.Click("#alternatives button"))
	town.signInAt(page, addresses[2])
	page.waitForText("#replicas", "decommissioning")
}

func TestBackReturnsToTheRunThatWasShown(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	town.submitRun("another", agents[1:2])
	page.waitForText("#runs", "another")
	page.runActions(chromedp.SendKeys("#runs", kb.ArrowUp))
	page.waitForText("#progress-text", "2 of 10 steps saved")
	page.evaluateScript(t, "setTimeout(() => history.back())")
	page.waitForText("#progress-text", heldProgress)
	page.waitForValue(formatQuery("#runs")+".value", "demo")
	page.runActions(chromedp.Reload())
	page.waitForText("#progress-text", heldProgress)
}

func TestADeletedRunLeavesThePage(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	town.submitRun("another", agents)
	require.NoError(t, town.client.ControlRun(t.Context(), api.RunReference{ID: "demo"}, "delete"))
	page.waitUntilEmpty("#figures")
	page.waitForText("#connection-error", `Run "demo" was deleted`)
	page.waitForText("#runs", "another")
	require.Equal(t, "demo", page.evaluateScript(t, formatQuery("#runs")+".value"))
	require.Empty(t, page.getText("#state"))
}

func TestSmallFiguresAreNotRoundedToZero(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	page.waitForText("#figures", "0.00042 dollars")
	town.submitRun("slow", agents[2:], "model.max_calls_per_second=0.3", "steps=100")
	town.openPage(page, "?run=slow")
	page.waitForText("#figures", "Saved steps/s0.")
}

func TestUpdatesKeepTheFocusTheSelectionAndClicks(t *testing.T) {
	t.Parallel()
	page, _ := openHeldRun(t)
	waitForUpdate := func() {
		page.evaluateScript(t, "window.previousText = "+formatTextQuery("#blockers"))
		page.waitForValue("previousText !== "+formatTextQuery("#blockers"), "true")
	}
	button := formatQuery("#blockers button")
	page.evaluateScript(t, button+".focus(), getSelection().selectAllChildren("+button+")")
	waitForUpdate()
	require.Equal(t, markupID, page.evaluateScript(t, "document.activeElement.value"))
	require.Equal(t, markupID, page.evaluateScript(t, "getSelection()"))
	page.runActions(chromedp.KeyEvent(kb.Tab))
	require.Equal(t, "map", page.evaluateScript(t, "document.activeElement.id"))

	box, err := chromedp.Run(page.ctx, chromedp.Dimensions("#blockers button"))
	require.NoError(t, err)
	x, y := box.Content[0]+5, box.Content[1]+5
	page.runActions(chromedp.MouseEvent(chromedp.MousePressed, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	requestCount := `performance.getEntriesByType("resource").filter(({name}) => name.endsWith("/demo")).length`
	page.waitForValue(requestCount+" > 1 + "+page.evaluateScript(t, requestCount), "true")
	page.runActions(chromedp.MouseEvent(chromedp.MouseReleased, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	page.waitForText("#agent-id", markupID)
	waitForUpdate()
}

func TestANarrowWindowShowsTheAgentBesideTheMapWithWholeIDs(t *testing.T) {
	t.Parallel()
	page, _ := openHeldRun(t)
	page.findAgent(nearID)
	page.waitForText("#agent", "blocked")
	page.runActions(chromedp.EmulateViewport(700, 660))
	page.waitUntilInView("#map")
	page.waitUntilInView("#agent h3")
	page.waitForValue(`[document.documentElement, ...document.querySelectorAll("button[name=agent]")]
		.every((element) => element.scrollWidth <= element.clientWidth)`, "true")
}
