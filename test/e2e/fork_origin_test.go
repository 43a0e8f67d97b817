package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExistingForkAcceptsOnlyItsOwnOriginAndEdits(t *testing.T) {
	t.Parallel()
	model := startModel(t, respondIdle)
	path := model.writeScenario(t, 3, sleeperAgents...)
	origin := getSharedCluster(t, 3).submitRun(t, path)
	origin.runCommand("wait")
	edits := []string{`{"id":"ada","private":1}`, `{"id":"bo","remove":true}`}
	fork := origin.cluster.submitRun(t, origin.writeEditedFork(path, 2, edits...))
	expected := fork.waitAndExport()

	other := origin.cluster.submitRun(t, path, "--set=steps=1")
	fork.startSubmit(other.writeEditedFork(path, 2, edits...)).requireExit(2, "from.run changed")
	origin.runCommand("delete", "--yes")
	other.startSubmit(origin.writeEditedFork(path, 0)).requireExit(2, "nothing shows that it is a fork")
	other.startSubmit(other.writeEditedFork(path, 0)).requireExit(0)
	for _, otherEdits := range [][]string{nil, edits[:1]} {
		fork.startSubmit(origin.writeEditedFork(path, 2, otherEdits...)).requireExit(2, "from.edits")
	}
	fork.startSubmit(origin.writeEditedFork(path, 2, edits[1], `{"private": 1, "id": "ada"}`)).requireExit(0)

	origin.startSubmit(model.writeScenario(t, 3, buildAgentLines(1)...)).requireExit(0)
	origin.runCommand("wait")
	fork.startSubmit(origin.writeEditedFork(path, 2, edits...), "--set=steps=4").requireExit(0)
	require.Contains(t, fork.waitAndExport(), expected)
}
