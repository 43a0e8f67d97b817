package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

// writeEditedFork returns a scenario with the settings of path, whose edits file, if any, has these lines.
func (origin *run) writeEditedFork(path string, step int, edits ...string) string {
	editsFile := "null"
	if content := strings.Join(edits, "\n"); content != "" {
		editsFile = filepath.Base(writeFile(origin.t, filepath.Dir(path), "edits.jsonl", content))
	}
	return editScenario(origin.t, path, "agents: {file: agents.jsonl}",
		fmt.Sprintf("from: {run: %s, step: %d, edits: %s}", origin.id, step, editsFile))
}

func TestEditsReplaceKeysAndAddAndRemoveAgents(t *testing.T) {
	t.Parallel()
	cluster, path := getSharedCluster(t, 3), startModel(t, respondIdle).writeScenario(t, 1, sleeperAgents...)
	origin := cluster.submitRun(t, path)
	origin.runCommand("wait")
	edits := []string{
		"\ufeff" + `{"id":"bo","remove":true}` + "\r", "", `{"id":7,"x":1.0,"y":2,"public":{"b": 1.50,"a":2}}`,
		`{"id":"ada","y":9,"public":null,"remove":false}`,
	}
	forkPath := origin.writeEditedFork(path, 1, edits...)
	fork := cluster.submitRun(t, forkPath)
	require.Equal(t, `{"id":"7","step":1,"x":1,"y":2,"public":{"b":1.50,"a":2},"private":null,"output":null}
{"id":"ada","step":1,"x":50,"y":9,"public":null,"private":"secret","output":null}
{"id":"cy","step":1,"x":61,"y":0,"public":null,"private":null,"output":null}
`, fork.waitAndExport())
	origin.runCommand("delete")
	fork.startSubmit(forkPath).requireExit(0, "already exists")
	fork.startSubmit(origin.writeEditedFork(path, 1, append(edits, `{"id":"cy","x":3}`)...)).
		requireExit(2, "the agents differ")
}

func TestInvalidEditsAreRefusedWithFileAndLine(t *testing.T) {
	t.Parallel()
	cluster, path := getSharedCluster(t, 1), startModel(t, respondIdle).writeScenario(t, 1, buildAgentLines(2)...)
	origin := cluster.submitRun(t, path)
	fork := &run{t, cluster, origin.id + "-fork"}
	oversized := fmt.Sprintf(`{"id":"a01","public":"%s"}`, strings.Repeat("x", 16<<10))
	for edit, expected := range map[string]string{
		`{"x":1}`:                          `"id" is missing`,
		`{"id":"a01","mood":1}`:            `unknown key "mood"`,
		`{"id":"a01","x":1,"x":2}`:         `duplicate key "x"`,
		`{"id":"a00"}`:                     `first edited on line 1`,
		`{"id":"a01","y":100}`:             `y is 100, which is outside the world: 0 <= y < 100`,
		`{"id":"a01","x":null}`:            `x must be an integer`,
		`{"id":"a01","remove":"yes"}`:      `remove must be true or false`,
		`{"id":"a01","remove":true,"x":1}`: `takes only "id" and "remove"`,
		`{"id":"a1","remove":true}`:        `no agent "a1" to remove`,
		`{"id":"a1","x":1}`:                `a new agent needs "x" and "y"`,
		`{"id":"a01","remove":true}`:       `leave 0 agents`,
		`{"id":"a01","private":"text"}`:    `private must be null or an object`,
		oversized:                          `exceeds the limit`,
	} {
		fork.startSubmit(origin.writeEditedFork(path, 0, `{"id":"a00","remove":true}`, edit),
			"--set", "model.kind=openai", "--set", "model.openai={model: small, prompt: Act.}",
		).requireExit(2, "edits.jsonl:2: ", expected)
	}
	fork.startSubmit(origin.writeEditedFork(path, 0), "--set", "from.edits=absent.jsonl").
		requireExit(2, "from.edits", "absent.jsonl")
}

func TestForkKeepsIdlePeriodsExceptThoseThatItsEditsEnd(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster, model := getSharedCluster(t, 3), startModel(t, script{"ada/1": `{"idle":{"steps":4}}`}.respond)
	path := model.writeScenario(t, 6, sleeperAgents...)
	origin := cluster.submitRun(t, path)
	origin.runCommand("wait")
	forkPath := editScenario(t, path, "agents: {file: agents.jsonl}",
		"from: {run: "+origin.id+", step: 3, edits: edits.jsonl}")
	for edit, expected := range map[string][]int{
		`{"id":"ada","private":2}`:    {4, 5, 6},
		`{"id":"ada"}`:                {4, 5, 6},
		`{"id":"bo","public":2}`:      {4, 5, 6},
		`{"id":"cy","x":60}`:          {4, 5, 6},
		`{"id":"aaron","x":50,"y":5}`: {4, 5, 6},
		`{"id":"aaron","x":0,"y":0}`:  {6},
		`{"id":"bo","public":1}`:      {6},
		`{"id":"bo","x":45}`:          {6},
		`{"id":"cy","public":2}`:      {6},
	} {
		writeFile(t, filepath.Dir(path), "edits.jsonl", edit)
		callCount := len(model.getCalls())
		cluster.submitRun(t, forkPath).waitAndExport()
		require.Equal(t, expected, listCalledSteps(model.getCalls()[callCount:], "ada"), edit)
	}
}

func TestEditThatUndoesTheCauseOfAWakeKeepsTheIdlePeriod(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, script{"ada/1": `{"idle":{"steps":4}}`, "bo/3": `{"public":2}`}.respond)
	cluster, path := getSharedCluster(t, 3), model.writeScenario(t, 6, sleeperAgents...)
	origin := cluster.submitRun(t, path)
	origin.runCommand("wait")
	for edit, expected := range map[string][]int{
		``: {4, 5, 6}, `{"id":"bo","public":1}`: {6}, `{"id":"bo","remove":true}`: {6},
	} {
		callCount := len(model.getCalls())
		cluster.submitRun(t, origin.writeEditedFork(path, 3, edit)).waitAndExport()
		require.Equal(t, expected, listCalledSteps(model.getCalls()[callCount:], "ada"), edit)
	}
}

func TestForksAtOneStepWakeTheAgentsThatTheirNetEditsWake(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, script{"ada/1": `{"idle":{"steps":4}}`}.respond)
	cluster, path := getSharedCluster(t, 3), model.writeScenario(t, 6, sleeperAgents...)
	origin := cluster.submitRun(t, path)
	origin.runCommand("wait")
	submitFork := func(parent *run, edit string, expectedSteps ...int) *run {
		callCount := len(model.getCalls())
		fork := cluster.submitRun(t, parent.writeEditedFork(path, 3, edit))
		fork.runCommand("wait")
		require.Equal(t, expectedSteps, listCalledSteps(model.getCalls()[callCount:], "ada"), edit)
		return fork
	}
	const restoreNeighbor = `{"id":"bo","x":41,"public":1}`
	direct := submitFork(origin, restoreNeighbor, 6)
	changed := submitFork(origin, `{"id":"bo","public":2}`, 4, 5, 6)
	moved := submitFork(origin, `{"id":"bo","x":0}`, 6)
	const addVisitor = `{"id":"a","x":0,"y":0}` // It shifts every index.
	for _, parent := range []*run{changed, moved, submitFork(changed, `{"id":"bo","public":3}`, 4, 5, 6)} {
		require.Equal(t, direct.runCommand("export"), submitFork(parent, restoreNeighbor, 6).runCommand("export"))
	}
	submitFork(submitFork(changed, addVisitor, 4, 5, 6), restoreNeighbor, 6)
	submitFork(submitFork(changed, `{"id":"ada"}`, 4, 5, 6), restoreNeighbor, 4, 5, 6)

	removed := submitFork(origin, `{"id":"bo","remove":true}`, 6)
	backupPath := filepath.Join(t.TempDir(), "origin.backup")
	origin.runCommand("backup", "--output", backupPath)
	origin.runCommand("delete", "--yes")
	for _, parent := range []*run{changed, moved, submitFork(changed, addVisitor, 4, 5, 6)} {
		command := cluster.startCommand(t, "submit", parent.writeEditedFork(path, 3, restoreNeighbor))
		command.requireExit(2, `whether idle agent "ada" wakes depends on run "`+origin.id)
		submitFork(parent, restoreNeighbor+"\n"+`{"id":"ada"}`, 4, 5, 6)
	}
	submitFork(moved, addVisitor, 6)
	submitFork(moved, `{"id":"a","x":41,"y":0}`, 4, 5, 6)
	const addNeighborAgain = `{"id":"bo","x":41,"y":0,"public":1}`
	cluster.startCommand(t, "submit", removed.writeEditedFork(path, 3, addNeighborAgain)).requireExit(2, "whether idle")
	cluster.startCommand(t, "restore", backupPath).requireExit(0)
	submitFork(changed, restoreNeighbor, 6)
	submitFork(removed, addNeighborAgain, 6)
}
