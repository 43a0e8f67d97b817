package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAForkRefusesTheTotalsThatItDoesNotHave(t *testing.T) {
	t.Parallel()
	path := startModel(t, script{"ada/1": `{"idle":{"steps":99}}`}.respond).
		writeScenario(t, 70, `{"id":"ada","x":0,"y":0,"counters":{"coins":5}}`)
	addSettings(t, path, "lookahead: 64", "counter_names: [coins]")
	parent := getSharedCluster(t, 1).submitRun(t, path)
	parent.runCommand("wait")
	for range 2 { // The second is a fork of the first, and reads all totals that it has.
		fork := parent.cluster.submitRun(t, parent.writeEditedFork(path, 67))
		fork.runCommand("wait")
		require.JSONEq(t, `{"totals":[{"coins":5}]}`, fork.fetchBody("/totals?first_step=4&last_step=4"))
		fork.requireHTTPError("/totals?first_step=3&last_step=4", http.StatusNotFound, "not_found")
		fork.runCommand("verify", "--steps=70")
		fork.runCommand("input", "ada", "68")
		parent = fork
	}
}
