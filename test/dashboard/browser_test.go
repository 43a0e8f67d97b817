// Package dashboard drives the dashboard of a real cluster in headless Chromium.
package dashboard

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const waitTimeout = time.Minute

type browser struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser opens a window of a small laptop's size. It accepts the tests' self-signed certificates.
func startBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	ctx, stopAllocator := chromedp.NewExecAllocator(context.Background(), append(
		chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("disable-quic", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"),
	)...)
	t.Cleanup(stopAllocator)
	ctx, stopBrowser := chromedp.NewContext(ctx)
	t.Cleanup(stopBrowser)
	ctx, cancel := context.WithTimeout(ctx, 5*waitTimeout)
	t.Cleanup(cancel)
	started := browser{t, ctx}
	started.runActions(chromedp.EmulateViewport(1366, 660))
	return started
}

func (browser browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	browser.t.Helper()
	require.NoError(browser.t, chromedp.Do(browser.ctx, actions...))
}

// evaluateScript returns the value of a JavaScript expression as a string.
func (browser browser) evaluateScript(t require.TestingT, expression string) string {
	value, err := chromedp.Run(browser.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(t, err)
	return value
}

// waitForValue waits until the JavaScript expression, as a string, contains expected.
func (browser browser) waitForValue(expression, expected string) {
	browser.t.Helper()
	require.EventuallyWithT(browser.t, func(t *assert.CollectT) {
		require.Contains(t, browser.evaluateScript(t, expression), expected)
	}, waitTimeout, 50*time.Millisecond)
}

func formatQuery(selector string) string { return fmt.Sprintf("document.querySelector(%q)", selector) }

// formatTextQuery yields "" for a hidden element.
func formatTextQuery(selector string) string {
	return `((element) => element.checkVisibility() ? element.textContent : "")(` + formatQuery(selector) + ")"
}

func (browser browser) getText(selector string) string {
	return browser.evaluateScript(browser.t, formatTextQuery(selector))
}

func (browser browser) waitForText(selector, expected string) {
	browser.t.Helper()
	browser.waitForValue(formatTextQuery(selector), expected)
}

func (browser browser) waitUntilEmpty(selector string) {
	browser.t.Helper()
	browser.waitForValue(`"text=[" + `+formatTextQuery(selector)+` + "]"`, "text=[]")
}

// waitUntilInView waits until the element's center can be seen without scrolling.
func (browser browser) waitUntilInView(selector string) {
	browser.t.Helper()
	browser.waitForValue(`((element) => {
		const {x, y, width, height} = element.getBoundingClientRect();
		return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
	})(`+formatQuery(selector)+")", "true")
}

func (browser browser) findAgent(text string) {
	browser.t.Helper()
	browser.runActions(chromedp.SendKeys("#search-id", text+kb.Enter))
}
