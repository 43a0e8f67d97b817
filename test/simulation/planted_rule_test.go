package simulation

import "testing"

// plantedRuleBugs maps each test of package scoreboard to the bugs in that package that it must catch.
var plantedRuleBugs = map[string][]struct{ name, file, original, replacement string }{
	"TestRemoteEffectsMatchLockstepAcrossFailovers": {
		{
			"skew limit above lookahead", "scoreboard.go", "= config.Rules.GetSkewLimit()",
			"= min(config.Rules.MaxSkew, config.Rules.GetSkewLimit()+1)",
		},
		{
			"skew limit below lookahead", "scoreboard.go", "= config.Rules.GetSkewLimit()",
			"= max(1, config.Rules.GetSkewLimit()-min(1, config.Rules.Lookahead))",
		},
		{"message wakes late", "check.go", "current.agent, current.step+1)", "current.agent, current.step)"},
		{"message wakes early", "check.go", "current.agent, current.step+1)", "current.agent, current.step+2)"},
		{"derivation past a due message", "messages.go", "current.agent, step+1)", "current.agent, step)"},
		{"message ends a period that never wakes", "check.go", "status.wake != world.WakeNever", "true"},
		{"ignored path", "index.go", "case board.isTraveler(current):", "case false:"},
		{"fast move one step early", "travel.go", "lastFastStep = current.step", "lastFastStep = current.step - 1"},
		{"index entry across a fast move", "index.go", "board.rules.Lookahead > 0 &&", "false &&"},
		{"segment across a fast move", "archive.go", "board.rules.Lookahead == 0 &&", ""},
		{"ignored followed clock", "check.go", "tile.findFollowedLaggard(current)", "noAgent"},
		{"followed clock one too low", "follows.go", ".clock < follower.step", ".clock+1 < follower.step"},
		{"followed clock one too high", "follows.go", ".clock < follower.step", ".clock <= follower.step"},
		{"unsaved followed state", "saves.go", "requestState(followed)", "_ = followed"},
		{"discarded followed state", "follows.go", "if board.keepsHistories {", "if false {"},
		{"no wake by a followed value", "idle.go", " || board.hasNewPublic(followed, current.step)", ""},
		{"no wake by a new follows", "idle.go", "attributes.firstStep == current.step", "false"},
		{"no wake by another's room", "attributes.go", "firstStep == status.clock", "false"},
		{"no wake by the own room", "idle.go", " && previousView.room == attributes.room", ""},
		{
			"ignored laggard in another room", "blocker.go", "if search.blocker == noAgent {",
			"if search.blocker == noAgent || searcher.board.findAttributes(search.blocker, center.step).room != " +
				"searcher.board.findAttributes(center.agent, center.step).room {",
		},
		{
			"other rooms in the k-th distance", "blocker.go", "searcher.findCutoff(center).squaredDistance",
			"func() int64 { board, other := *searcher.board, *searcher; board.attributes, other.board = nil, &board; " +
				"return other.findCutoff(center).squaredDistance }()",
		},
	},
	"TestRemoteEffectsMatchLockstepInRegions": {
		{"traveler only in its halo", "delegation.go", " || board.hasRecentFastMove(agent)", ""},
		{"followed agent only in its halo", "delegation.go", "remote.isFollowed || ", ""},
		{"no earlier messages", "delegation.go", "board.dueMessages.visitAll(delegation.observeDueMessage)", ""},
		{"no earlier attributes", "changes.go", "writer.copyAttributes(agent, last.previous)", ""},
		{"region that discards states", "region.go", "board.keepsHistories = true", ""},
	},
	"TestRemoteEffectsRevealExactlyTheMissingDependencies": {
		{"cut without follows", "cut.go", "tile.findFollowedLaggard(candidate)", "noAgent"},
	},
	"TestBirthsMatchLockstepAcrossFailovers": {
		{"child that waits for nobody", "population.go", "outOfReachStep = step - 1", "outOfReachStep = step"},
		{"ties by index", "population.go", "board.lives[a].id < board.lives[b].id", "a < b"},
		{"ties pruned by index", "neighbors.go", "search.entryCutoff.agent = world.MaxAgentCount", ""},
		{"removal that wakes no waiter", "index.go", "tile.requeueWaiters(removed.agent)", ""},
		{"removal that hides the last state", "index.go", "tile.listIfUnarchived(removed.agent)", ""},
		{"no wake after a removal", "population.go", "board.lastRemovalStep+1", "board.lastRemovalStep"},
		{"index reused one step early", "population.go", "board.lowestSavedClock - 1", "board.lowestSavedClock"},
		{"no wait for a followed child", "follows.go", "board.findUnbornBlocker(follows)", "noAgent"},
		{"wait for a removed agent", "names.go", " || board.GetClock(agent) >= step", " || true"},
	},
	"TestLoadFindsEveryDependencyOnALostBirthOrStep": {
		{"cut without names", "names.go", "case !isKnown &&", "case false &&"},
		{"cut without removed agents", "population.go", "buffer = append(buffer, board.getLocation(agent))", ""},
	},
	"TestIndexThatWasReusedRevealsALostStep": {
		{"cut without reuses", "population.go", "status.clock + 2", "status.clock + 1"},
	},
	"TestOnlyTwoVersionsKeepTheirFollows": {
		{"cut without discarded follows", "follows.go", "remote.lastReader = lastCall", "_ = remote"},
	},
	"TestWalkersThatAreOneStepAheadStillWakeASleeper": {
		{"wake filter that allows for one move", "wake.go", "radius -= rules.MaxSpeed", ""},
	},
	"TestLaggardStillSeesAnAgentThatHasTraveledAway": {
		{"trimming across a fast move", "blocker.go", "!searcher.board.hasRecentFastMove(center.agent)", "true"},
	},
	"TestCutCheckDerivesASavedFastPath": {
		{"cut without paths", "cut.go", "for board.hasDueTravelers() &&", "for false &&"},
		{"trimming before a traveler is derived", "load.go", " && step <= lastBoundedStep", ""},
	},
	"TestIdleStepsOfAFollowedAgentAreSavedAtOnceInRegions": {
		{"deferred global steps", "region.go", "< reach || board.getRemoteStatus(agent).isGlobal", "< reach"},
	},
	"TestWakeTestWaitsForThePreviousInputUnderMaxNeighbors": {
		{"incomplete previous input", "check.go", "tile.board.rules.MaxNeighbors > 0", "false"},
	},
	"TestTravelerThatEntersAHaloWithItsCallIsDerivedThere": {
		{"traveler that a region never queues", "region.go", "board.travelers.push(current.step, current)", ""},
	},
	"TestWakeTestSeesTheStateBeforeAFastMoveAtTheLowestClock": {
		{"fast move expires one step early", "travel.go", "lastFastStep >= max(", "lastFastStep > max("},
	},
}

func TestPlantedRuleBugsAreCaughtByUnitTests(t *testing.T) {
	t.Parallel()
	var bugs []scriptedBug
	for testName, planted := range plantedRuleBugs {
		for _, bug := range planted {
			bugs = append(bugs, scriptedBug{bug.name, bug.file, bug.original, bug.replacement, "scoreboard", testName})
		}
	}
	requireBugsFailTheirTests(t, "schedule/scoreboard/", "outstep/internal/schedule/", bugs)
}
