package dashboard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
	"outstep/internal/world"
	"outstep/test/fixtures/loopback"
)

// serveFlock makes "ewe" give birth in step 2 and leave in step 4, and answers step 3 of "ram" invalidly.
func serveFlock(t *testing.T) (url string) {
	server := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var input struct {
			Step  int
			Agent struct{ ID string }
		}
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&input))
		fmt.Fprintf(writer, `{"output":"%s at %d"%s}`, input.Agent.ID, input.Step, map[string]string{
			"ewe2": `,"spawn":[{"public":"lamb"}]`, "ewe4": `,"remove":true`, "ram3": `,"x":-1`,
		}[fmt.Sprint(input.Agent.ID, input.Step)])
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestThePageShowsBirthsRemovalsAndSkippedSteps(t *testing.T) {
	t.Parallel()
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("flock", []world.Agent{{ID: "ewe"}, {ID: "ram"}},
		"max_agents=9", "steps=6", "model.max_skipped_steps=1", "model.url="+serveFlock(t))
	town.openPage(page, "?run=flock&agent=ram")
	page.waitForText("#state", "completed")
	page.waitForText("#progress-text", "steps saved (100%), 1 skipped")
	page.waitForText("#figures", "2 living of 3 agents")
	page.waitForText("#values", "ram at 6")
	childID := page.getText("#neighbors")
	require.Regexp(t, "^2-[0-9a-f]{20}$", childID)

	page.runActions(chromedp.Click(`#outputs [value="3"]`))
	page.waitForText("#agent-step", "step 3 at (0, 0) · skipped")
	page.waitForText("#neighbors", childID+"ewe")
	page.runActions(chromedp.Click("#neighbors button"))
	page.waitForText("#outputs", fmt.Sprintf(`3"%s at 3"2initial state`, childID))
	page.runActions(chromedp.Click(`#outputs [value="2"]`))
	page.waitForText("#values", `parent"ewe"`)

	page.findAgent("ew")
	page.waitForText("#agent-id", "ewe")
	page.runActions(chromedp.Click(`#outputs [value="4"]`))
	page.waitForText("#agent-step", "step 4 at (0, 0) · removed")
	page.runActions(chromedp.SendKeys("#step", kb.ArrowUp))
	page.waitForText("#agent-error", `No agent has the id "ewe" at step 5.`)
	require.Empty(t, page.getText("#values"))
}
