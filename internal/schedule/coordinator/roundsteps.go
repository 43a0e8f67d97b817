package coordinator

import (
	"outstep/internal/cpucache"
	"outstep/internal/schedule/dispatch"
)

// The runs of a round apply their saved steps concurrently. Each then writes only to its own load, to its part of the
// dispatcher, and to its share of the value budgets. So the order in which they run affects no decision.

// roundSteps has the feed messages of one load in one round.
type roundSteps struct {
	messages []feedMessage
	// appliedCount messages have had their steps applied.
	appliedCount int
	stepCount    int
	// budgets is what remains of the run's share, which is proportional to stepCount.
	budgets valueBudgets
}

type feedMessage struct {
	StepsReceived
	following *operation
	// hasNewSteps is set once the message is applied.
	hasNewSteps bool
}

func (core *Core) applyCollectedSteps() {
	runs := core.groupStepsByRun()
	budgets, stepCount, schedules := core.valueBudgets, 0, make([]*dispatch.Run, len(runs))
	for index, run := range runs {
		run.schedule.DeferSharedEffects()
		schedules[index], stepCount = run.schedule, stepCount+run.round.stepCount
	}
	getShare := func(run *activeRun) valueBudgets { return budgets.getShare(run.round.stepCount, stepCount) }
	core.execution.Executor.Run(len(runs), func(index int) { core.applyRoundSteps(runs[index], getShare(runs[index])) })
	core.dispatcher.ApplySharedEffects(schedules)
	for _, run := range runs {
		core.valueBudgets.addDifference(run.round.budgets, getShare(run))
	}
	for _, run := range runs {
		core.finishRoundSteps(run)
		core.unloadAbortedRuns()
	}
	for _, event := range core.collectedSteps {
		event.release()
	}
	clear(core.collectedSteps)
	core.collectedSteps = core.collectedSteps[:0]
}

// groupStepsByRun drops the messages of ended streams, as the network might have.
func (core *Core) groupStepsByRun() (runs []*activeRun) {
	messages := make([]feedMessage, 0, len(core.collectedSteps))
	for _, event := range core.collectedSteps {
		if following := core.operations[event.Operation]; following != nil {
			messages = append(messages, feedMessage{StepsReceived: event, following: following})
		}
	}
	for index, message := range messages {
		cpucache.RunAhead(messages, index, func(message *feedMessage) { cpucache.Load(&message.following.Run) })
		run := core.runs[message.following.Run]
		if len(run.round.messages) == 0 {
			runs = append(runs, run)
		}
		run.round.messages = append(run.round.messages, message)
		run.round.stepCount += len(message.Steps)
	}
	return runs
}

// applyRoundSteps stops at the first message that needs more than its steps applied, and leaves it to receiveSteps.
func (core *Core) applyRoundSteps(run *activeRun, budgets valueBudgets) {
	round, load := &run.round, run.load
	round.budgets, load.values.budgets = budgets, &round.budgets
	defer func() { load.values.budgets = &core.valueBudgets }()
	defer run.schedule.ContainPanic()
	for ; round.appliedCount < len(round.messages) && !run.isAborted(); round.appliedCount++ {
		message := &round.messages[round.appliedCount]
		shard, progress := message.following.Shard, message.Progress
		feed := &load.feeds[shard]
		if progress == nil || progress.GetSealed() || feed.buffered.Steps != nil || feed.buffered.Progress != nil ||
			!feed.reopening.isCurrent(progress) || load.describeRollback(shard, progress) != "" {
			return
		}
		previousCount := feed.savedStepCount
		if mismatch := core.applySteps(run, shard, message.StepsReceived); mismatch != "" {
			run.schedule.Abort(newRollbackError(shard, mismatch))
		}
		message.following.FailureCount, message.hasNewSteps = 0, feed.savedStepCount != previousCount
	}
}

func (core *Core) finishRoundSteps(run *activeRun) {
	round := run.round
	run.round = roundSteps{messages: round.messages[:0]}
	defer clear(round.messages)
	defer core.containPanic(run)
	for index, message := range round.messages {
		switch {
		case run.isAborted():
		case index < round.appliedCount:
			core.finishLossChecks(run, message.following.Shard, !message.hasNewSteps)
			core.applyProgress(run, message.following.Shard, message.Progress)
		default:
			core.deliverSteps(message.StepsReceived)
		}
	}
	if run.isAborted() {
		core.abortRun(run, run.schedule.GetAbortCause())
	}
}
