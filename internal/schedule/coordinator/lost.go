package coordinator

import (
	"slices"

	"outstep/internal/schedule/dispatch"
)

// lossCheck holds calls of one shard that may have been saved, until the feed has
// caught up with a linearizable read that began after their workers lost or discarded them.
type lossCheck struct {
	calls []dispatch.LostCall
	// savedStepCount is the result of the read, unless isReading.
	savedStepCount int64
	isReading      bool
}

func (core *Core) confirmLosses(calls []dispatch.LostCall) {
	checks := map[*feed]*lossCheck{}
	for _, lost := range calls {
		run, shard := core.runs[lost.Run], lost.Agent.GetShard(core.shardCount)
		if run == nil {
			continue
		}
		feed := &run.load.feeds[shard]
		if checks[feed] == nil {
			checks[feed] = &lossCheck{}
			feed.lossChecks = append(feed.lossChecks, checks[feed])
			core.readSavedStepCount(run, shard, checks[feed])
		}
		checks[feed].calls = append(checks[feed].calls, lost)
	}
}

func (core *Core) readSavedStepCount(run *activeRun, shard int, check *lossCheck) {
	check.isReading = true
	request := Operation{Kind: ReadLineage, Shard: shard, Run: run.uid}
	core.repeatUntilAnswered(run.load, request, func(result OperationEnded) {
		check.savedStepCount, check.isReading = result.Progress.GetSavedSteps(), false
		core.finishLossChecks(run, shard, false)
	})
}

// finishLossChecks requeues what the feed has shown to be unsaved. A read that
// is ahead of an idle feed is repeated, since the shard may have lost those steps.
func (core *Core) finishLossChecks(run *activeRun, shard int, isFeedIdle bool) {
	feed := &run.load.feeds[shard]
	feed.lossChecks = slices.DeleteFunc(feed.lossChecks, func(check *lossCheck) bool {
		switch {
		case check.isReading:
		case check.savedStepCount <= feed.savedStepCount:
			for _, lost := range check.calls {
				core.dispatcher.RequeueCall(lost)
			}
			return true
		case isFeedIdle:
			core.readSavedStepCount(run, shard, check)
		}
		return false
	})
}
