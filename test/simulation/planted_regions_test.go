package simulation

import "testing"

// The seeds miss these bugs, which cause only delay, need a fork or need rare timing. The named test catches each.
// The paths are relative to internal/schedule.
var plantedRegionBugs = []scriptedBug{
	{
		"no save near a border", "scoreboard/idle.go", "board.mayBlockOtherRegion(current.agent)", "false",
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
	requireBugsFailTheirTests(t, "schedule/", "outstep/internal/schedule/", plantedRegionBugs)
}
