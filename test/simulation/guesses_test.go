package simulation

import (
	"flag"
	"slices"
	"testing"
)

var guessSeedCount = flag.Uint64("guess-seed-count", 30, "the number of seeds with guessed inboxes")

func TestSeedsWithGuesses(t *testing.T) {
	runCoveringSeeds(t, firstGuessSeed+*firstSeed, *guessSeedCount, faults, slices.Concat(commonEvents, []string{
		guessEvent, confirmedGuessEvent, canceledGuessEvent, recheckedGuessEvent, wokenGuessEvent, string(messageWake),
		birthEvent, inboxReadEvent, fastMoveEvent,
	}))
}

// plantedGuessBugs are searched in the seeds with guesses.
var plantedGuessBugs = []plantedBug{
	{
		"guesses: message that cancels no guess", "schedule/dispatch/guesses.go",
		"if step == run.guesses.step {", "if false {", "wrong input",
	},
	{
		"guesses: saved without a confirmation", "worker/calltable/call.go",
		"added.validity = validityGuessed", "", "(uncertain inbox|wrong input)",
	},
	{
		"guesses: idle step with an uncertain inbox", "schedule/scoreboard/check.go",
		"case isIdle && current.step >= lastCertainStep:",
		"case isIdle && current.step >= lastCertainStep && tile.board.agents[current.agent].ignoresNeighbors():",
		"(uncertain inbox|missed wake)",
	},
	{
		"guesses: discarded at a failover", "worker/calltable/session.go",
		"case !call.hasBegun || call.validity == validityPredicted:",
		"case !call.hasBegun || call.validity == validityPredicted || call.validity == validityGuessed:",
		"repeated call",
	},
}
