package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// A record may be saved only if its input is the saved history. Records never change, so
// that holds trivially until a shard loses saved steps, through a restored backup, a
// snapshot or two lost disks. No server need know that this happened. The invariant is
// kept by checking the shards again after every restart:
//
//  1. A load draws a random generation and opens every shard for it. A shard saves only
//     records of its current generation, so from then on no earlier task can be saved.
//  2. Once a shard's feed reports that generation, the Mirror holds every step that earlier
//     generations saved there. Only then does the dispatcher get the scoreboard.
//  3. Those steps must come from one history (lineage.go), and none may depend on a step
//     that is missing (scoreboard.FindMissingDependency). Otherwise the run pauses.
//  4. A record gets the generation from a task, or from a recheck of an older call against
//     its true input. Either way its input consists of steps that this load has seen.
//  5. A rollback restarts the shard's servers, and a new term seals the shard. It is reopened
//     only if it still has every step that this load has seen (reopen.go).
//
// So a shard that lost steps saves nothing more until all shards have been checked together.

type loadPhase uint8

const (
	// phaseOpening reads the lineages and opens the shards, or refuses or rewinds them.
	phaseOpening loadPhase = iota
	// phaseCatchingUp collects the steps of earlier generations.
	phaseCatchingUp
	phaseLoaded
	phaseInconsistent
	phaseEnded
)

// load is one attempt to take over a run's history. Its cost depends on the range of clocks,
// not on the length of the run.
type load struct {
	phase loadPhase
	// spec has the last step for which the load opens the shards.
	spec       *pb.RunSpec
	generation *pb.Generation
	// reopenings is pb.Generation.Reopenings. It is replaced, never modified.
	reopenings []*pb.Reopening
	// ids is nil until it has been read.
	ids    []string
	feeds  []feed
	values *valueTable
	// board is the dispatcher's scoreboard, from phaseLoaded on. It is used for regions.
	board *scoreboard.Scoreboard
	// operationIDs has its operations in ascending order, and may have ended ones.
	operationIDs []OperationID
	inherited    inheritedSteps
	pace         stepPace
	// highestTaskStep is the highest step that this load has sent.
	highestTaskStep world.Step
	// hasSettled is set by observeSettlement, and cleared when the run gets regions.
	hasSettled bool
	// reliedStep is the highest clock at the end of the load or of its latest regions, and world.MaxStep during those.
	reliedStep world.Step
	// hasNewProgress is set while the run is in Core.advancedRuns.
	hasNewProgress bool
	// keepsHistories is set once an earlier load has seen a follows.
	keepsHistories bool
	// failureCount counts the failed loads that directly precede this one. Its reads of the lineages back off by that.
	failureCount int
	// reloadCause is set while the run is in Core.reloadingRuns.
	reloadCause error

	// inconsistency is set in phaseInconsistent.
	inconsistency *Inconsistency
	// panicCause is set from refuseFailedRun on, which may precede phaseInconsistent.
	panicCause string
	// No request replaces the load before retryTime.
	retryTime time.Duration
}

func (core *Core) drawGeneration(minStep world.Step) *pb.Generation {
	return &pb.Generation{Id: 1 + core.random.Uint64N(math.MaxUint64), MinStep: int32(minStep)}
}

// startLoad replaces the run's load, which must not have reached phaseLoaded.
func (core *Core) startLoad(run *activeRun) { core.startLoadAfter(run, 0) }

// retryLoad is startLoad for a load that has failed.
func (core *Core) retryLoad(run *activeRun) { core.startLoadAfter(run, run.load.failureCount+1) }

func (core *Core) startLoadAfter(run *activeRun, failureCount int) {
	next := &load{spec: run.description.GetSpec(), feeds: make([]feed, core.shardCount), failureCount: failureCount}
	if run.load != nil {
		core.endLoad(run.load)
		next.keepsHistories = run.load.keepsHistories
	}
	run.load, core.loadingRuns[run] = next, struct{}{}
	run.schedule.SetFinalStep(run.getFinalStep())
	core.compareLineages(run)
}

// compareLineages refuses only lineages that it has read twice. The reads are not simultaneous, and
// between two of them a deposed coordinator can open the last shard and have a record saved.
func (core *Core) compareLineages(run *activeRun) {
	feeds := run.load.feeds
	core.readLineages(run.load, run.uid, func(shards []*pb.Progress) {
		hasChanged := false
		for shard, progress := range shards {
			hasChanged = hasChanged || progress.GetOpening() != feeds[shard].progress.GetOpening() ||
				progress.GetInputs().GetCount() != feeds[shard].progress.GetInputs().GetCount()
			feeds[shard].progress = progress
		}
		run.schedule.SetProgress(run.load.sumProgress()) // Its group needs the totals even if the load fails.
		run.hasTotals = true
		switch found := CheckLineages(run.description.GetSpec(), shards); {
		case found == nil:
			core.readIDs(run)
			core.openShards(run)
		case hasChanged:
			core.compareLineages(run)
		default:
			core.refuseHistory(run, found)
		}
	})
}

func (core *Core) endLoad(ended *load) {
	core.cancelOperationsOf(ended)
	if ended.values != nil {
		ended.values.releaseAll()
	}
	ended.phase, ended.values = phaseEnded, nil
}

func (core *Core) readIDs(run *activeRun) {
	core.repeatUntilAnswered(run.load, Operation{Kind: ReadIDs, Run: run.uid}, func(result OperationEnded) {
		if result.Err != nil {
			core.retryLoad(run)
			return
		}
		run.load.ids = result.IDs
		core.requestMirror(run)
	})
}

func (core *Core) openShards(run *activeRun) {
	load := run.load
	load.generation = core.drawGeneration(world.Step(load.sumProgress().GetMinStep()))
	buildCommand := func(shard int) *pb.Command {
		progress := load.feeds[shard].progress
		return run.buildOpenCommand(load.generation, progress.GetGeneration(), progress.GetSavedSteps())
	}
	core.proposeToAllShards(load, buildCommand, func() {
		load.phase = phaseCatchingUp
		core.requestMirror(run)
	})
}

func (run *activeRun) buildOpenCommand(
	generation *pb.Generation, previousGeneration uint64, minSavedSteps int64,
) *pb.Command {
	return &pb.Command{Kind: &pb.Command_OpenRun{OpenRun: &pb.OpenRun{
		RunUid: uint64(run.uid), Generation: generation, LastStep: run.load.spec.GetSteps(),
		PreviousGeneration: previousGeneration, MinSavedSteps: minSavedSteps, StoresBranchPoint: true,
	}}}
}

func (load *load) sumProgress() *pb.Progress {
	shards := make([]*pb.Progress, len(load.feeds))
	for shard := range shards {
		shards[shard] = load.feeds[shard].progress
	}
	return pb.SumProgress(shards)
}

func (core *Core) requestMirror(run *activeRun) {
	load := run.load
	if load.phase != phaseCatchingUp || load.ids == nil {
		return
	}
	hasResult := func(other *activeRun, _ struct{}) bool { return other.load.phase >= phaseLoaded }
	maps.DeleteFunc(core.loadingRuns, hasResult)
	agentCount := 0
	for other := range core.loadingRuns {
		agentCount += int(other.load.spec.GetAgentCount())
	}
	budgets := core.valueBudgets.getShare(int(load.spec.GetAgentCount()), agentCount)
	request := Operation{Kind: Load, Run: run.uid, IDs: load.ids, Mirror: MirrorConfig{
		Spec: load.spec, ShardCount: core.shardCount, MinStep: world.Step(load.generation.GetMinStep()),
		Generation: load.generation.GetId(), Execution: core.execution, budgets: budgets,
		pathPolicy: core.pathPolicy, keepsHistories: load.keepsHistories,
	}}
	request.PauseStep = world.Step(core.catalog.Get(run.uid).GetPauseStep())
	core.repeatUntilAnswered(load, request, func(result OperationEnded) {
		if result.Err != nil {
			load.keepsHistories = load.keepsHistories || errors.Is(result.Err, errFollowedStateDiscarded)
			core.loadAfterFailure(run, result.Err, load.failureCount+1)
		} else {
			core.finishLoad(run, result.Mirror)
		}
	})
}

func (core *Core) finishLoad(run *activeRun, mirror *Mirror) {
	load, board := run.load, mirror.board
	for shard, view := range mirror.shards {
		load.feeds[shard].shardView = view
	}
	if mirror.inconsistency != nil {
		core.refuseHistory(run, mirror.inconsistency)
		return
	}
	core.logger.Info("run loaded", "run", run.description.GetName(), "min_step", board.GetLowestSavedClock(),
		"max_step", board.GetHighestClock(), "from_standby", mirror.config.Generation == 0, "coordinator_age", core.now)
	load.phase, load.values, load.board = phaseLoaded, mirror.values, board
	core.startRegionInterval(run)
	load.values.moveToBudgets(&core.valueBudgets)
	run.schedule.FinishLoad(mirror.prepared)
	run.schedule.SetInboxCheck(load.values.remote.holdsInbox)
	run.closeInheritedSteps()
	run.inheritSteps(mirror)
	core.lowerModelChanges(run)
	for shard := range load.feeds {
		core.followShard(run, shard, mirror.knownClocks[shard])
	}
	core.observeProgress(run)
	if run.isAborted() {
		return
	}
	core.reloadIfExtended(run)
	core.startRunIfReady(run)
	core.runLoadCallbacks(run)
}

// handleRollback aborts the load, because a shard contradicts the steps that its feed has delivered.
func (core *Core) handleRollback(run *activeRun, shard int, mismatch string) {
	core.abortRun(run, newRollbackError(shard, mismatch))
}

func newRollbackError(shard int, mismatch string) error {
	return fmt.Errorf("shard %d %s", shard, mismatch)
}

// afterLoad calls callback once the run is loaded, is newly found inconsistent, or has ended.
func (core *Core) afterLoad(uid world.RunUID, callback func()) {
	run := core.runs[uid]
	if run == nil || run.load.phase == phaseLoaded ||
		run.load.phase == phaseInconsistent && core.now < run.load.retryTime {
		callback()
		return
	}
	run.loadCallbacks = append(run.loadCallbacks, callback)
	if run.load.phase == phaseInconsistent {
		core.startLoad(run) // The right data directories may have been put back.
	}
}

func (core *Core) runLoadCallbacks(run *activeRun) {
	// A callback may begin another load, for which the remaining ones then wait.
	for len(run.loadCallbacks) > 0 && run.load.phase >= phaseLoaded {
		callback := run.loadCallbacks[0]
		run.loadCallbacks = run.loadCallbacks[1:]
		run.runCallback(callback)
	}
}
