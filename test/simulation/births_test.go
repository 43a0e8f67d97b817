package simulation

import (
	"flag"
	"slices"
	"testing"
)

var birthSeedCount = flag.Uint64("birth-seed-count", 40, "the number of seeds with births")

func TestSeedsWithBirths(t *testing.T) {
	runCoveringSeeds(t, firstBirthSeed+*firstSeed, *birthSeedCount, faults, slices.Concat(commonEvents, []string{
		birthEvent, removalEvent, reusedIndexEvent, extinctionEvent, unsavedNameEvent, passedNameEvent,
		failedNameEvent, string(messageWake), string(arrivalWake),
		string(selectionWake), deliveryEvent, inboxReadEvent, fastMoveEvent, followedEvent, carriedMessageEvent,
	}))
}

// plantedBirthBugs are searched in the seeds with births. planted_rule_test.go has those of the scoreboard.
var plantedBirthBugs = []plantedBug{
	{
		"births: parent before its child", "schedule/coordinator/births.go",
		"if saved.IsBirth {\n\t\t\treturn 2 *", "if !saved.IsBirth {\n\t\t\treturn 2 *", "",
	},
	{
		"births: counters of a removed agent", "schedule/coordinator/births.go",
		"remote.totals.replaceCounters(last.Step+1, counters, nil)", "", "wrong totals",
	},
	{
		"births: ignored carried messages", "schedule/coordinator/births.go",
		"remote.addCarriedKeys(remote.carriedKeys[agent])", "_ = agent", "(wrong inbox|missed wake)",
	},
	{
		"births: budget that waits for an undecided result", "schedule/dispatch/undecided.go",
		"(call.isUndecided || call.kind == kindGuess)", "call.kind == kindGuess", "no progress",
	},
	{
		"births: dropped message to a child whose feed lags", "schedule/coordinator/births.go",
		"return !board.MayBeUnborn(envelope.To)", "return true", "(wrong inbox|missed wake|wrong input)",
	},
}

// These two need the rollback of one birth just after a response, which few seeds reach.
func TestPlantedBugsInNamesAreCaught(t *testing.T) {
	t.Parallel()
	requireBugsFailTheirTests(t, "", "outstep/internal/", []scriptedBug{
		{
			"names that a recheck does not judge again", "worker/calltable/recheck.go",
			"recheck.Description, len(call.namedChildren) > 0, nil", "recheck.Description, call.isUndecided, nil",
			"worker/calltable", "TestNameIsJudgedAgainInANewGeneration",
		},
		{
			"name of a birth that the coordinator has not used", "schedule/dispatch/undecided.go",
			"!isKnown && run.board.MayBeUnborn([]byte(id))", "!isKnown && false",
			"schedule/dispatch", "TestUndecidedResultIsConfirmedOnceTheScoreboardHasTheBirthOrItsStep",
		},
	})
}
