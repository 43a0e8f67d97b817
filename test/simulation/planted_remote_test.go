package simulation

// remoteFocus selects the seeds and the fault that expose a rare bug, so that a search after a stale hint is short.
type remoteFocus struct {
	matches func(*Simulation) bool
	inject  func(*Simulation, *server) bool
}

// remoteFocuses is indexed by the prefix of a bug's name.
var remoteFocuses = map[string]remoteFocus{
	"remote travel": {func(s *Simulation) bool {
		return s.shardCount > 1 && 2 < s.lookahead && s.lookahead <= 8 && s.travelRate > 0.5 && s.idleRate > 0 &&
			s.idleRate < 1 && s.followRate == 0 && s.roomRate == 0 && s.slotCount > 1
	}, (*Simulation).rollBackArrival},
	"remote follows": {func(s *Simulation) bool {
		return s.shardCount > 1 && s.lookahead == 0 && s.followRate > 0.1 && s.slotCount > 1
	}, (*Simulation).rollBackFewSteps},
	"remote rooms": {func(s *Simulation) bool {
		return s.lookahead == 0 && s.roomRate > 0.1 && s.slotCount > 1 && s.agentCount > 10 && s.followRate == 0
	}, (*Simulation).crashCoordinator},
	"remote backlog": {func(s *Simulation) bool {
		return s.hasFlood && s.idleRate > 0.5 && s.neverWakeRate == 0 && s.agentCount > 20 && s.lookahead <= 8
	}, (*Simulation).crashCoordinator},
	"remote params": {func(s *Simulation) bool { return s.slotCount > 1 }, (*Simulation).changeParamsAfterFailover},
}

func (focus remoteFocus) runSeed(index uint64) (Result, error) {
	const seedsPerIndex = 100_000
	seed := findSeedFrom(firstRemoteSeed+seedsPerIndex*index, func(s *Simulation) bool {
		return !s.hasMembershipChanges && focus.matches(s)
	})
	return runScript(seed, nil, func(s *Simulation) { s.injectLoadFaults([]fault{{"load fault", focus.inject}}) })
}

// runMissingMessageSeed removes messages from the stores before a new coordinator reads the inboxes. Among all
// missing keys, that happens in about 1 of 500 seeds.
func runMissingMessageSeed(index uint64) (Result, error) {
	seed := findSeedFrom(firstMissingKeySeed+1000*index, func(s *Simulation) bool {
		return s.hasRemoteEffects && s.lookahead > 1 && s.slotCount > 1
	})
	loseMessages := func(s *Simulation, target *server) bool {
		for range 4 {
			if r := target.getReplica(s.random.IntN(s.shardCount)); r != nil && s.haveIntactVoters(hasQuorum, target) {
				s.deleteKeyOfKind(r, "u")
			}
		}
		return s.crashCoordinator(target)
	}
	return runScript(seed, nil, func(s *Simulation) { s.injectLoadFaults([]fault{{"missing messages", loseMessages}}) })
}

// plantedRemoteBugs are searched in the seeds with remote effects.
var plantedRemoteBugs = []plantedBug{
	{
		"remote: skew limit above lookahead", "schedule/scoreboard/scoreboard.go", "= config.Rules.GetSkewLimit()",
		"= min(config.Rules.MaxSkew, config.Rules.GetSkewLimit()+1)", "exceeded lookahead",
	},
	{
		"remote: skew limit below lookahead", "schedule/scoreboard/scoreboard.go", "= config.Rules.GetSkewLimit()",
		"= max(1, config.Rules.GetSkewLimit()-min(1, config.Rules.Lookahead))", "unused lookahead",
	},
	{
		"remote: prediction above lookahead", "schedule/dispatch/prediction.go",
		"run.rules.GetSkewLimit()", "run.rules.GetSkewLimit()+1", "exceeded lookahead",
	},
	{
		"remote travel: ignored path", "schedule/scoreboard/index.go",
		"case board.isTraveler(current):", "case false:", "(unsaved|wrong) input",
	},
	{
		"remote travel: fast move one step early", "schedule/scoreboard/travel.go",
		"lastFastStep = current.step", "lastFastStep = current.step - 1", "(unsaved|wrong) input",
	},
	{
		"remote: ignored followed clock", "schedule/scoreboard/check.go",
		"tile.findFollowedLaggard(current)", "noAgent", "(missed wake|wrong input|unsaved input)",
	},
	{
		"remote: followed clock one too low", "schedule/scoreboard/follows.go",
		".clock < follower.step", ".clock+1 < follower.step", "(missed wake|wrong input|unsaved input)",
	},
	{
		"remote: followed clock one too high", "schedule/scoreboard/follows.go",
		".clock < follower.step", ".clock <= follower.step", "(no progress|false refusal)",
	},
	{
		"remote: unsaved followed state", "schedule/scoreboard/saves.go",
		"requestState(followed)", "_ = followed", "unsaved input",
	},
	{
		"remote: ignored laggard in another room", "schedule/scoreboard/blocker.go", "if search.blocker == noAgent {",
		"if search.blocker == noAgent || searcher.board.findAttributes(search.blocker, center.step).room != " +
			"searcher.board.findAttributes(center.agent, center.step).room {", "(missed wake|wrong input)",
	},
	{
		"remote rooms: other rooms in the k-th distance", "schedule/scoreboard/blocker.go",
		"searcher.findCutoff(center).squaredDistance",
		"func() int64 { board, other := *searcher.board, *searcher; board.attributes, other.board = nil, &board; " +
			"return other.findCutoff(center).squaredDistance }()", "(missed wake|wrong input)",
	},
	{
		"remote: followed agent only in its halo", "schedule/scoreboard/delegation.go",
		"remote.isFollowed || ", "", "(refused update|panic|missed wake|wrong input)",
	},
	{
		"remote: region without earlier messages", "schedule/scoreboard/delegation.go",
		"board.dueMessages.visitAll(delegation.observeDueMessage)", "", "missed wake",
	},

	{
		"remote: message wakes late", "schedule/coordinator/remote.go",
		"(recipient, message.Step+table.messageDelay)", "(recipient, message.Step+table.messageDelay+1)", "missed wake",
	},
	{
		"remote: message wakes early", "schedule/coordinator/remote.go",
		"(recipient, message.Step+table.messageDelay)", "(recipient, message.Step+table.messageDelay-1)",
		"call of an idle step",
	},
	{
		"remote: message delivered early", "schedule/coordinator/mailbox.go",
		"countMessagesBelow(lastStep+1)", "countMessagesBelow(lastStep+2)", "wrong inbox",
	},
	{
		"remote: message delivered twice", "world/inbox.go",
		"deliveryStep-delay+1", "deliveryStep-delay", "wrong inbox",
	},
	{
		"remote: message dropped in a period that never wakes", "world/inbox.go",
		"return period.SourceStep", "return clock", "wrong inbox",
	},
	{
		"remote: inbox in order of arrival", "schedule/coordinator/mailbox.go",
		"box.messages, index, message)", "box.messages, max(index, len(box.messages)), message)", "wrong inbox",
	},
	{
		"remote backlog: dropped backlog", "schedule/coordinator/remote.go",
		"box.cursor = saved.InboxBacklog", "", "wrong inbox",
	},
	{
		"remote backlog: no wake by a backlog", "schedule/coordinator/remote.go",
		"table.addDueStep(saved.Agent, step+1)", "", "missed wake",
	},
	{
		"remote: inbox from a replica that is behind", "storage/store/messages.go",
		"max(world.Step(request.GetLastStep()), run.firstStep)", "run.firstStep", "wrong inbox",
	},
	{
		"remote: rewind that keeps messages", "storage/store/messages.go",
		"recipient, keptStep+1)", "recipient, keptStep+2)", "wrong inbox",
	},
	{
		"remote: totals one step late", "schedule/coordinator/remote.go",
		"max(step.Step-table.lookahead, 0)", "max(step.Step-table.lookahead-1, 0)", "wrong totals",
	},
	{
		"remote: replaced counters stay in the totals", "schedule/coordinator/totals.go",
		"addCounters(previous, -1)", "", "wrong totals",
	},

	{
		"remote: load that begins one step late", "schedule/coordinator/remote.go",
		"world.Step(spec.GetLookahead())-1)", "world.Step(spec.GetLookahead())-2)", "(wrong totals|missed wake)",
	},
	{
		"remote: load that forgets older messages", "schedule/coordinator/remote.go",
		"table.agents[agent].firstHeldStep = firstStep", "", "wrong inbox",
	},
	{
		"remote: load without the attributes of an idle agent", "schedule/coordinator/remote.go",
		"saved.Step == table.firstStep || ", "", "wrong (input|inbox|totals)",
	},
	{
		"remote: no wake by a carried message", "schedule/coordinator/remote.go",
		"table.addDueStep(world.AgentIndex(key.GetRecipient()), dueStep)", "_ = dueStep", "missed wake",
	},
	{
		"remote: earlier totals one step late", "schedule/coordinator/totals.go",
		"FindEarlierTotals(step)", "FindEarlierTotals(step - 1)", "wrong totals",
	},
	{
		"remote follows: cut without follows", "schedule/scoreboard/cut.go",
		"tile.findFollowedLaggard(candidate)", "noAgent", "continued from an inconsistent cut",
	},
	{
		"remote travel: cut without paths", "schedule/scoreboard/cut.go",
		"for board.hasDueTravelers() &&", "for false &&", "continued from an inconsistent cut",
	},
	{
		"remote: messages of a partly staged fork", "server/shardserver/messages.go",
		"return store.ErrNotSaved", "return nil", "missing messages",
	},

	{
		"remote: changed params of a sent step", "schedule/coordinator/paramchanges.go",
		"if step > closedStep {", "if step >= closedStep {", "changed params",
	},
	{
		"remote params: failover that reopens sent steps", "schedule/coordinator/paramchanges.go",
		"board.GetHighestClock()+1)", "board.GetHighestClock())", "changed params",
	},
	{
		"remote: call before its params are saved", "schedule/coordinator/paramchanges.go",
		"core.limitSteps(run, step-1)", "core.limitSteps(run, step)", "(changed|wrong) params",
	},
	{
		"remote: undetected loss of a param change", "schedule/coordinator/paramchanges.go",
		"core.afterReopening(run, 0, removeLimit)", "removeLimit()", "continued from an inconsistent cut",
	},
}
