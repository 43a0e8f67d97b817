package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheSlurmScriptRestoresTheAncestorThatDecidesAWake(t *testing.T) {
	site, model := newSlurmSite(t), startModel(t, script{"ada/1": `{"idle":{"steps":4}}`}.respond)
	scenarioPath := model.writeScenario(t, 4, sleeperAgents...)
	startFork := func(runID, originID, edit string) *process {
		path := editScenario(t, scenarioPath, "agents: {file: agents.jsonl}",
			"from: {run: "+originID+", step: 3, edits: edits.jsonl}")
		writeFile(t, filepath.Dir(path), "edits.jsonl", edit)
		return site.startJob(path, runID)
	}
	site.startJob(scenarioPath, "town").requireExit(0)
	startFork("changed", "town", `{"id":"bo","public":2}`).requireExit(0)
	job := startFork("reverted", "changed", `{"id":"bo","public":1}`)
	waitUntil(t, "the job exits", job.hasExited)
	require.NotContains(t, job.stderr.String(), "whether idle agent")
	job.requireExit(0)

	require.NoError(t, os.Remove(filepath.Join(site.submitDirectory, "town.backup")))
	startFork("reverted", "changed", `{"id":"bo","public":1}`).requireExit(0)
	startFork("other", "changed", `{"id":"bo","public":1}`).requireExit(2, `depends on run "town"`, "town.backup")
}
