package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryMapHasTheRoomsOfIdleAndActiveAgents(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "cy" && call.Step == 4 {
			call.waitForRelease(release)
		}
		script{"ada/1": `{"room":"bedroom","idle":{"steps":99,"wake":"never"}}`}.respond(call)
	})
	path := model.writeScenario(t, 6,
		`{"id":"ada","x":0,"y":0}`, `{"id":"bo","x":0,"y":50,"room":"hall"}`, `{"id":"cy","x":99,"y":99}`)
	run := getSharedCluster(t, 3).submitRun(t, path)
	requireRooms := func(paths ...string) {
		for _, path := range paths {
			rooms := parseJSON[struct{ Rooms map[string]string }](t, run.fetchBody(path)).Rooms
			require.Equal(t, map[string]string{"0": "bedroom", "1": "hall"}, rooms, path)
		}
	}
	for _, path := range []string{"/snapshots/3", "/agents/ada/steps/5", "/agents/bo/steps/5"} {
		run.fetchBody(path + "?wait=1m")
	}
	waitUntil(t, "the live map has step 1 of ada", func() bool {
		return parseJSON[struct{ Clocks []int }](t, run.fetchBody("/map")).Clocks[0] > 0
	})
	requireRooms("/map?step=3", "/map?step=5&allow_unsaved=true", "/map")
	close(release)
	run.runCommand("wait")
	requireRooms("/map")
}
