package dashboard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"outstep/test/fixtures/loopback"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestThePageShowsTheCachedShareAndItsCollapse(t *testing.T) {
	t.Parallel()
	page, release := startBrowser(t), make(chan struct{})
	server := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var input struct{ Step int }
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&input))
		cachedCount := 80
		if input.Step > 60 {
			cachedCount = 3
		}
		if input.Step > 180 {
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		fmt.Fprintf(writer, `{"usage":{"prompt_tokens":100,"cached_tokens":%d}}`, cachedCount)
	}))
	t.Cleanup(server.Close)
	command, url := startCommand(t, writeScenario(t, &model{url: server.URL}),
		"run", "demo.yaml", "--workers=1", "--set=steps=181", "--set=max_skew=1")
	page.runActions(chromedp.Navigate(url))
	page.waitForText("#run-error", "fell from 80% to 3%")
	page.waitForText("#progress-text", "28% of prompt tokens cached")
	close(release)
	require.NoError(t, command.Wait())
}
