package dashboard

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
)

func TestAFrozenServerIsNotShownAsLive(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	page.findAgent(nearID)
	page.waitForText("#agent", "running")
	// A request that times out is reported only after the warning.
	page.evaluateScript(t, `window.fetch = ((original) => (...parameters) => original(...parameters).catch((error) => {
		window.hasFailedRequest = true;
		throw error;
	}))(fetch)`)
	require.NoError(t, syscall.Kill(town.cluster.Servers[0].GetPID(), syscall.SIGSTOP))
	page.waitForText("#connection-error", "does not answer")
	require.Equal(t, "undefined", page.evaluateScript(t, "window.hasFailedRequest"))
	require.NotRegexp(t, "running|Live|25%|ready", page.evaluateScript(t, "document.body.innerText"))
	require.Contains(t, page.getText("#values"), "thought, 3")

	require.NoError(t, syscall.Kill(town.cluster.Servers[0].GetPID(), syscall.SIGCONT))
	page.waitUntilEmpty("#connection-error")
	page.waitForText("#chain", "running")
	page.waitUntilEmpty("#agent-error")
}

func TestALostReplicaAndALostMajorityAreExplained(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	town.cluster.Servers[2].Kill()
	page.waitForText("#replicas", "unreachable")
	page.waitUntilInView("#replicas .failed")
	page.waitForText("header", "server 3")

	town.cluster.Servers[1].Kill()
	page.waitForText("#connection-error", "cannot reach the rest of the cluster")
	page.findAgent(nearID)
	page.waitForText("#matches", "cannot reach the rest of the cluster")
	require.NotRegexp(t, "running|rpc|dial|JSON", page.evaluateScript(t, "document.body.innerText"))
	require.NoError(t, town.cluster.Servers[1].Restart())
	page.waitUntilEmpty("#connection-error")
	page.findAgent("")
	page.waitForText("#values", "thought, 3")
}

func TestPlaybackSkipsNoStepOfAnOutage(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	close(town.heldStatuses)
	page.waitForText("#state", "completed")
	page.findAgent(nearID)
	page.waitForText("#agent", "step 10 at")
	page.evaluateScript(t, `((label) => {
		window.steps = new Set();
		new MutationObserver(() => steps.add(label.textContent.match(/^Snapshot.* (\d)$/)?.[1]))
			.observe(label, {subtree: true, childList: true, characterData: true});
	})(document.querySelector("#map-label"))`)
	town.cluster.Servers[0].Kill()
	page.runActions(chromedp.SendKeys("#play", kb.Enter))
	page.waitForText("#map-label", "Out of date")
	page.waitForText("#connection-error", "does not answer")
	require.NoError(t, town.cluster.Servers[0].Restart())
	page.waitForValue(`[...steps].join("")`, "0123456789")
	page.waitForText("#values", "thought, 10")
}

func TestAFailingStepShowsItsAgeAndErrorUntilItIsSaved(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	town.holdsLastStep.Store(true)
	page.findAgent(nearID)
	page.waitForText("#agent", "running")
	isOld := "parseFloat(" + formatTextQuery("#chain .step:last-child .age") + ") >= 4"
	town.heldStatuses <- http.StatusInternalServerError
	page.waitForText("#agent", "1 failed")
	page.waitForValue(isOld, "true")
	town.heldStatuses <- http.StatusInternalServerError
	page.waitForText("#chain", "2 failed")
	require.Equal(t, "true", page.evaluateScript(t, isOld))
	page.waitForText("#failure", markupID+", step 3, ")
	require.Regexp(t, `\d s ago:.*500`, page.getText("#failure"))

	close(town.heldStatuses)
	page.waitForText("#progress-text", "29 of 30")
	require.Empty(t, page.getText("#failure"))
}
