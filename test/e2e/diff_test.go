package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

type divergence struct {
	ID   string
	Step int
}

// listFirstDifferences compares two exports of the same agents and steps.
func listFirstDifferences(t *testing.T, a, b string) (differences []divergence) {
	linesB := strings.Split(b, "\n")
	for index, line := range strings.Split(strings.TrimSpace(a), "\n") {
		found := parseJSON[divergence](t, line)
		isListed := slices.ContainsFunc(differences, func(other divergence) bool { return other.ID == found.ID })
		if line != linesB[index] && !isListed {
			differences = append(differences, found)
		}
	}
	return differences
}

func TestDiffAgreesWithTheExports(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster, model := getSharedCluster(t, 3), startModel(t, respondWithIdleSteps)
	path := model.writeScenario(t, 40, buildAgentLines(20)...)
	origin := cluster.submitRun(t, path)
	originExport := origin.waitAndExport()

	fork := cluster.submitRun(t, origin.writeForkScenario(path, 18), "--set", "steps=45")
	fork.runCommand("wait")
	require.Contains(t, origin.runCommand("diff", fork.id), "In steps 18 to 40, 0 of their 20 common agents diverge.")

	agentLines := buildAgentLines(20)
	agentLines[0] = `{"id":"a00","x":0,"y":0,"private":1}`
	edited := cluster.submitRun(t, model.writeScenario(t, 40, agentLines...))
	expected := listFirstDifferences(t, originExport, edited.waitAndExport())
	require.Greater(t, len(expected), 2)
	output := origin.startCommand("diff", edited.id, "--json").requireExit(1, "differ")
	require.Equal(t, expected, parseJSON[struct{ Divergences []divergence }](t, output).Divergences)
	output = origin.startCommand("diff", edited.id, "--limit", "1").requireExit(1)
	require.Regexp(t, `\na00 +0 +private\n\d+ more`, output)

	agentLines[0] = `{"id":"z\u001b","x":99,"y":99}`
	unfinished := cluster.submitRun(t, model.writeScenario(t, 40, agentLines...), "--set", "model.budget.calls=20")
	unfinished.startCommand("wait").requireExit(1)
	output = origin.startCommand("diff", unfinished.id).requireExit(1)
	require.Regexp(t, `(?s)is paused.*\na00 +- +only in `+origin.id+`\nz\\x1b +- +only in `+unfinished.id, output)
	fork.startCommand("diff", unfinished.id).requireExit(2, "share no complete step")
}
