package simulation

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The seeds miss these bugs, which cause only delay, need a fork or need rare timing. The named test catches each.
// The paths are relative to internal/schedule.
var plantedRegionBugs = []struct{ name, file, original, replacement, testPackage, testName string }{
	{
		"no save near a border", "scoreboard/idle.go", "board.mayBlockOtherRegion(status)", "false",
		"scoreboard", "TestNoCallWaitsForIdleStepsThatAnotherRegionDefers",
	},
	{
		"index dropped early", "scoreboard/delegation.go", "link.hasAllAgents && !link.hasWork", "link.hasAllAgents",
		"scoreboard", "TestRegionsReleaseWhatThePairwiseRuleDoes",
	},
	{
		"clear of unsaved steps", "scoreboard/region.go", "if board.unsavedStepCount == 0 {", "if true {",
		"scoreboard", "TestRegionsReleaseWhatThePairwiseRuleDoes",
	},
	{
		"repeated release of a released step", "dispatch/step.go", ":= run.agents[agent].IsReleased || ", ":= ",
		"coordinator", "TestRepeatedReleaseCausesNoSecondLookup",
	},
	{
		"repeated release of a withheld step", "dispatch/step.go",
		".IsReleased || run.isWithheld(agent)", ".IsReleased",
		"coordinator", "TestRepeatedReleaseCausesNoSecondLookup",
	},
}

func TestPlantedRegionBugsAreCaughtByUnitTests(t *testing.T) {
	for _, bug := range plantedRegionBugs {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath := plantBug(t, "schedule/"+bug.file, bug.original, bug.replacement)
			command := exec.Command("go", "test", "-vet=off", "-overlay", overlayPath,
				"outstep/internal/schedule/"+bug.testPackage, "-run", bug.testName)
			command.Env = append(os.Environ(), "RAPID_SEED=1", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=1ms")
			output, _ := command.CombinedOutput()
			require.Contains(t, string(output), "--- FAIL: "+bug.testName)
		})
	}
}
