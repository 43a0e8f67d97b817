package simulation

import (
	"flag"
	"slices"
	"testing"
)

var inputSeedCount = flag.Uint64("input-seed-count", 40, "the number of seeds with external inputs")

func TestSeedsWithInputs(t *testing.T) {
	runSeeds(t, firstInputSeed+*firstSeed, *inputSeedCount, faults, slices.Concat(commonEvents, []string{
		acceptedInputEvent, refusedInputEvent, repeatedInputEvent, lateInputEvent, childInputEvent, inputBacklogEvent,
		mirrorInputsEvent, loweredSkewEvent, pacedStepEvent, string(inputWake), reloadEvent, releaseEvent,
		standbyInputsEvent,
	}))
}

// plantedInputBugs are searched in the seeds with inputs.
var plantedInputBugs = []plantedBug{
	{
		"inputs: open step with a call", "schedule/dispatch/inputs.go",
		"last := run.board.GetClock(agent)\n", "last := run.board.GetClock(agent)\nif last >= 0 {\nreturn last\n}\n",
		"input for a closed step",
	},
	{
		"inputs: open step with a call of an earlier load", "schedule/coordinator/inputs.go",
		"run.wasLoaded || !run.hasNoEarlierCalls {", "false {", "input for a closed step",
	},
	{
		"inputs: needlessly late step", "schedule/coordinator/inputs.go",
		"step = closedStep + 1", "step = closedStep + 3", "late input",
	},
	{
		"inputs: concurrent attempts of a request", "schedule/coordinator/inputs.go",
		"(!hasID || !core.activeInputKeys[key])", "true", "repeated input",
	},
	{
		"inputs: repeated request with another step", "schedule/coordinator/inputs.go",
		"return world.Step(saved.GetStep()), nil", "return world.Step(saved.GetStep()) + 1, nil",
		"false acknowledgment",
	},
	{
		"inputs: read from a replica that lacks the input", "storage/store/inputs.go",
		"reader.list.TotalCount < request.GetMinCount()", "false", "wrong external inputs",
	},
	{
		"inputs: list without its last entry", "storage/store/inputs.go",
		"max(selection.FirstIndex, 0), reader.list.TotalCount,",
		"max(selection.FirstIndex, 0), reader.list.TotalCount-1,", "changed inputs",
	},
	{
		"inputs: backlog that ends no period", "schedule/coordinator/inputtable.go",
		"table.cursors[update.Agent].Step > 0", "false", "missed wake",
	},
	{
		"inputs: child that ignores earlier inputs", "schedule/coordinator/inputtable.go",
		"if ids[\"\"] || ids[update.id] {", "if len(ids) < 0 {", "missed wake",
	},
	{
		"inputs: steps beyond those that are read", "schedule/coordinator/stepcap.go",
		"step, idleStep = min(step, table.knownStep), min(idleStep, table.knownStep)", "",
		"(missed wake|wrong external inputs)",
	},
	{
		"inputs: rollback that only an input reveals", "schedule/coordinator/inputs.go",
		"if !hasLoss {", "if !hasLoss || true {", "continued from an inconsistent cut",
	},
	{
		"inputs: release that outlasts a lower max_skew", "schedule/dispatch/inputs.go",
		"step < previous && int(agent)", "false && int(agent)", "skew",
	},
	{
		"inputs: pace that counts from the allowance", "schedule/coordinator/stepcap.go",
		"pace.isWaiting && startedStep >= pace.allowedStep", "pace.isWaiting", "early step",
	},
}

// Only about one seed in 900 reaches the first two, and none has a scoreboard that stays busy.
func TestPlantedBugsInInputsAreCaught(t *testing.T) {
	t.Parallel()
	requireBugsFailTheirTests(t, "schedule/", "outstep/internal/schedule/", []scriptedBug{
		{
			"lost input in a record that precedes the fence", "coordinator/mirror.go",
			"mirror.inconsistency = mirror.checkInputs(); ", "", "coordinator", "TestLoadRefusesALostInput",
		},
		{
			"call above the cap before the settlement", "dispatch/step.go",
			"case run.capExcess > 0 &&", "case false &&", "dispatch", "TestStepBetweenTheTwoCaps",
		},
		{
			"input that waits for a scoreboard without work", "coordinator/stepcap.go",
			" || load.board.GetLowestClock() >= load.reliedStep", "", "coordinator", "TestBusyScoreboardSettles",
		},
	})
}
