package dashboard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"outstep/internal/rpc/transport"
	"outstep/internal/world"
	"outstep/test/fixtures/loopback"
)

func TestTheInspectorShowsRoomsFollowsMessagesAndTheirWaits(t *testing.T) {
	t.Parallel()
	server := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var input struct {
			Step  int
			Agent struct{ ID string }
		}
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&input))
		switch {
		case input.Agent.ID == "radio" && input.Step == 5:
			<-t.Context().Done()
		case input.Agent.ID == "radio" && input.Step == 1:
			fmt.Fprint(writer, `{"send":[{"to":"listener","body":"<b>rain</b>"}]}`)
		default:
			fmt.Fprint(writer, `{}`)
		}
	}))
	t.Cleanup(server.Close)
	page, town := startBrowser(t), startCluster(t, transport.Security{})
	town.submitRun("demo", []world.Agent{
		{ID: "hermit", Position: world.Position{X: 1000}, Attributes: &world.NamedAttributes{Room: "cave"}},
		{ID: "indoors", Attributes: &world.NamedAttributes{Room: "house"}},
		{ID: "listener", Attributes: &world.NamedAttributes{Follows: []string{"radio"}}},
		{ID: "radio", Position: world.Position{X: 1000, Y: 1000}},
	}, "lookahead=3", "model.url="+server.URL)

	town.openPage(page, "?run=demo&agent=listener")
	page.waitForText("#chain", "step 6 · blocked by an agent that it followsradio")
	town.openPage(page, "?run=demo&agent=hermit")
	page.waitForText("#chain", "step 8 · throttled by lookaheadradio")
	page.waitForText("#values", `room"cave"`)
	town.openPage(page, "?run=demo&agent=listener&step=4")
	page.waitForText("#values", `inbox"radio" at step 1: "<b>rain</b>"`)
	page.waitForText("#neighbor-count", "1, within 100 or followed")
	page.waitForText("#neighbors", "radio")
	town.openPage(page, "?run=demo&agent=radio&step=1")
	page.waitForText("#values", `"to": "listener"`)
}
