package coordinator

import (
	"fmt"
	"slices"

	"outstep/internal/pb"
)

// A new term seals a shard. Usually that is an election, so the load reopens the shard in the same generation. But it
// may be a rollback that lost only steps which the feed had not delivered. The shard then saves other versions of
// them, and the generation has two branches. A second rollback can return the shard to the first branch, with clocks
// and counts that look right. Numbers tell the branches apart:
//
//  1. Each attempt to reopen a shard has a higher number, which the shard stores. It lasts for one term, so the steps
//     saved under one number form one sequence, of which a rollback leaves a prefix.
//  2. The load uses a shard's steps only while the shard has the latest number, and only once every shard lists that
//     reopening. So a shard that has a step also lists each reopening on which the step depends.
//  3. A reopening applies only if the shard has its last listed number or a higher one, and as many steps as the load
//     has used. By 1 and 2, such a shard has all of those steps.
//
// So a shard on an abandoned branch is not reopened, and CheckLineages finds it from the lists of the others.

// maxReopeningCount bounds the list of one generation. At that length the run is loaded again, in a new one.
const maxReopeningCount = 1024

// reopeningState belongs to one shard of a load.
type reopeningState struct {
	// confirmedNumber <= latestNumber. Every shard lists the reopening with confirmedNumber, unless that is 0.
	confirmedNumber, latestNumber uint64
	proposal                      OperationID
	// callbacks wait until confirmedNumber reaches latestNumber.
	callbacks []func()
}

// isCurrent reports whether the load may use the steps of a shard that reports progress.
func (state *reopeningState) isCurrent(progress *pb.Progress) bool {
	return progress.GetReopeningNumber() == state.latestNumber && state.confirmedNumber == state.latestNumber
}

func (core *Core) reopenShard(run *activeRun, shard, failureCount int) {
	load, feed := run.load, &run.load.feeds[shard]
	core.cancelOperation(feed.reopening.proposal)
	feed.reopening.latestNumber++
	generation := &pb.Generation{
		Id: load.generation.GetId(), ReopeningNumber: feed.reopening.latestNumber, Reopenings: load.reopenings,
	}
	proposal := &operation{load: load, Operation: Operation{
		Kind: Propose, Shard: shard, FailureCount: failureCount,
		Command: run.buildOpenCommand(generation, generation.GetId(), feed.savedStepCount),
	}}
	proposal.onEnd = func(result OperationEnded) {
		if result.Err != nil {
			core.reopenShard(run, shard, failureCount+1)
		}
	}
	core.startOperation(proposal)
	feed.reopening.proposal = proposal.ID
}

// afterReopening calls callback once every shard lists a new reopening of shard, unless the run ends first. If the run
// is or becomes unloaded, its next generation serves the same purpose, so callback need not wait.
func (core *Core) afterReopening(run *activeRun, shard int, callback func()) {
	if run.load.phase != phaseLoaded {
		callback()
		return
	}
	state := &run.load.feeds[shard].reopening
	state.callbacks = append(state.callbacks, callback)
	core.reopenShard(run, shard, 0)
}

// describeRollback returns "" if a shard that reports progress has every step that the load has used.
func (load *load) describeRollback(shard int, progress *pb.Progress) string {
	switch usedCount := load.feeds[shard].savedStepCount; {
	case progress.GetGeneration() != load.generation.GetId():
		return otherGenerationText
	case progress.GetSavedSteps() < usedCount:
		return describeStepCount(progress, usedCount)
	case load.isBehindReopenings(shard, progress.GetReopeningNumber()):
		return "has lost a reopening"
	default:
		return ""
	}
}

// isBehindReopenings reports whether the load lists a reopening of shard with a higher number.
func (load *load) isBehindReopenings(shard int, number uint64) bool {
	return (&pb.Generation{Reopenings: load.reopenings}).FindReopeningAfter(shard, number) != nil
}

// continueReopening follows each progress message of a shard that was not rolled back.
func (core *Core) continueReopening(run *activeRun, shard int, progress *pb.Progress) {
	load, number := run.load, progress.GetReopeningNumber()
	switch {
	case progress.GetSealed():
		core.reopenShard(run, shard, 0)
	case number > 0 && number == load.feeds[shard].reopening.latestNumber && !load.isBehindReopenings(shard, number-1):
		core.publishReopening(run, shard, number)
	}
}

// publishReopening adds an applied reopening to the list of every shard, and then uses the steps that waited for that.
func (core *Core) publishReopening(run *activeRun, shard int, number uint64) {
	load, state := run.load, &run.load.feeds[shard].reopening
	core.cancelOperation(state.proposal) // If only its response was lost, a retry would delay the steps again.
	load.reopenings = append(slices.Clip(load.reopenings), &pb.Reopening{
		Shard: int32(shard), Number: number, MinStep: int32(run.schedule.GetLowestSavedClock()),
	})
	if len(load.reopenings) >= maxReopeningCount {
		core.requestReload(run, fmt.Errorf("its shards were reopened %d times", len(load.reopenings)))
	}
	command := &pb.Command{Kind: &pb.Command_PutReopenings{PutReopenings: &pb.PutReopenings{
		RunUid: uint64(run.uid), Generation: load.generation.GetId(), Reopenings: load.reopenings,
	}}}
	countDown := newCountdown(core.shardCount, func() {
		state.confirmedNumber = max(state.confirmedNumber, number)
		core.applyBufferedSteps(run, shard)
		for len(state.callbacks) > 0 && state.confirmedNumber == state.latestNumber && !run.isAborted() {
			callback := state.callbacks[0]
			state.callbacks = state.callbacks[1:]
			run.runCallback(callback)
		}
	})
	for target := range core.shardCount {
		request := Operation{Kind: Propose, Shard: target, Command: command}
		core.repeatUntilAnswered(load, request, func(OperationEnded) { countDown() })
	}
}
