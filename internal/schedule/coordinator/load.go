package coordinator

import (
	"fmt"
	"math"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// A record may be saved only if its input is the saved history. Records never change, so
// that holds trivially until a shard loses saved steps, through a restored backup, a
// snapshot or two lost disks. No server need know that this happened. The invariant is
// kept by never trusting anything across a restart:
//
//  1. A load draws a random generation and opens every shard for it. A shard saves only
//     records of its current generation, so from then on no earlier task can be saved.
//  2. Each shard's feed begins after that, so once it has caught up, the load holds every
//     step that earlier generations saved. Only then does the dispatcher get the scoreboard.
//  3. Those steps must come from one history (lineage.go), and none may depend on a step
//     that is missing (scoreboard.FindMissingDependency). Otherwise the run pauses.
//  4. A record gets the generation from a task, or from a recheck of an older call against
//     its true input. Either way its input consists of steps that this load has seen.
//  5. A rollback restarts the shard's servers, and a new term seals the shard. It is reopened
//     only if it still has every step that this load has seen (feed.go).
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
	// firstStep is at most every clock.
	firstStep  world.Step
	generation *pb.Generation
	// ids is nil until it has been read.
	ids    []string
	feeds  []feed
	values *valueTable

	// The steps that arrive in phaseCatchingUp.
	initialUpdates, laterUpdates []boardUpdate

	// inconsistency is set in phaseInconsistent.
	inconsistency *Inconsistency
}

func (core *Core) drawGeneration(minStep world.Step) *pb.Generation {
	return &pb.Generation{Id: 1 + core.random.Uint64N(math.MaxUint64), MinStep: int32(minStep)}
}

// startLoad replaces the run's load, which must not have reached phaseLoaded.
func (core *Core) startLoad(run *activeRun) {
	if run.load != nil {
		core.endLoad(run.load)
	}
	run.load = &load{feeds: make([]feed, core.shardCount)}
	core.compareLineages(run)
}

// compareLineages refuses only lineages that it has read twice. The reads are not simultaneous, and
// between two of them a deposed coordinator can open the last shard and have a record saved.
func (core *Core) compareLineages(run *activeRun) {
	feeds := run.load.feeds
	core.readLineages(run.load, run.uid, func(shards []*pb.Progress) {
		hasChanged := false
		for shard, progress := range shards {
			hasChanged = hasChanged || progress.GetGeneration() != feeds[shard].progress.GetGeneration()
			feeds[shard].progress = progress
		}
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
	ended.phase, ended.values, ended.initialUpdates, ended.laterUpdates = phaseEnded, nil, nil, nil
}

func (core *Core) readIDs(run *activeRun) {
	core.repeatUntilAnswered(run.load, Operation{Kind: ReadIDs, Run: run.uid}, func(result OperationEnded) {
		if result.Err != nil {
			core.handleRollback(run, 0, "has lost the agent ids")
			return
		}
		run.load.ids = result.IDs
		core.finishLoadIfCaughtUp(run)
	})
}

func (core *Core) openShards(run *activeRun) {
	load := run.load
	minStep := world.Step(load.sumProgress().GetMinStep())
	// Whether an agent at minStep wakes depends on its neighbors one step earlier.
	load.firstStep = max(minStep-1, world.Step(run.description.GetSpec().GetFirstStep()))
	load.generation = core.drawGeneration(minStep)
	buildCommand := func(shard int) *pb.Command {
		progress := load.feeds[shard].progress
		return run.buildOpenCommand(progress.GetGeneration(), progress.GetSavedSteps())
	}
	core.proposeToAllShards(load, buildCommand, func() {
		agentCount := int(run.description.GetSpec().GetAgentCount())
		load.phase, load.initialUpdates = phaseCatchingUp, make([]boardUpdate, agentCount)
		load.values = newValueTable(&core.valueBudgets, agentCount, load.firstStep)
		for shard := range load.feeds {
			core.followShard(run, shard)
		}
	})
}

func (run *activeRun) buildOpenCommand(previousGeneration uint64, minSavedSteps int64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_OpenRun{OpenRun: &pb.OpenRun{
		RunUid: uint64(run.uid), Generation: run.load.generation,
		PreviousGeneration: previousGeneration, MinSavedSteps: minSavedSteps,
	}}}
}

func (load *load) sumProgress() *pb.Progress {
	shards := make([]*pb.Progress, len(load.feeds))
	for shard := range shards {
		shards[shard] = load.feeds[shard].progress
	}
	return pb.SumProgress(shards)
}

func (load *load) isCaughtUp() bool {
	for shard := range load.feeds {
		if !load.feeds[shard].isCaughtUp {
			return false
		}
	}
	return true
}

func (core *Core) finishLoadIfCaughtUp(run *activeRun) {
	load, spec := run.load, run.description.GetSpec()
	if load.phase != phaseCatchingUp || load.ids == nil || !load.isCaughtUp() {
		return
	}
	states := make([]world.State, len(load.initialUpdates))
	for agent, update := range load.initialUpdates {
		states[agent] = update.state
	}
	board := scoreboard.New(scoreboard.Config{
		Rules: spec.GetRules(), FirstStep: load.firstStep, LastStep: world.Step(spec.GetSteps()),
	}, states)
	for _, update := range load.initialUpdates {
		if update.idle != nil {
			board.SetIdlePeriod(update.Agent, *update.idle)
		}
	}
	for _, update := range load.laterUpdates {
		if finding := update.applyTo(board); finding != "" {
			core.refuseHistory(run, &Inconsistency{
				commonStep: load.firstStep,
				Cause:      fmt.Sprintf("shard %d %s", update.Agent.GetShard(core.shardCount), finding),
			})
			return
		}
	}
	if found := checkCut(board, load.ids, core.shardCount); found != nil {
		core.refuseHistory(run, found)
		return
	}
	core.logger.Info("run loaded", "run", run.description.GetName(),
		"min_step", board.GetLowestClock(), "max_step", board.GetHighestClock())
	load.phase, load.initialUpdates, load.laterUpdates = phaseLoaded, nil, nil
	run.schedule.Load(board)
	core.observeProgress(run)
	core.startRunIfReady(run)
	core.runLoadCallbacks(run)
}

func checkCut(board *scoreboard.Scoreboard, ids []string, shardCount int) *Inconsistency {
	lowest, highest := board.GetLowestClock(), board.GetHighestClock()
	if found := checkSkew(lowest, highest, board.GetRules().MaxSkew); found != nil {
		return found
	}
	dependent, laggard, found := board.FindMissingDependency()
	if !found {
		return nil
	}
	return &Inconsistency{commonStep: lowest, Cause: fmt.Sprintf(
		"step %d of agent %q was computed after step %d of agent %q, which shard %d no longer has",
		dependent.Step, ids[dependent.Agent], board.GetClock(laggard)+1, ids[laggard], laggard.GetShard(shardCount))}
}

// handleRollback handles a shard that does not continue what the load has seen of it.
func (core *Core) handleRollback(run *activeRun, shard int, finding string) {
	if run.load.phase != phaseLoaded {
		core.startLoad(run)
		return
	}
	// Workers hold tasks of this generation, and give it up only when their sessions end.
	core.output.Err = fmt.Errorf("run %q: shard %d %s", run.description.GetName(), shard, finding)
}

// afterLoad calls callback once the run is loaded, is newly found inconsistent, or has ended.
func (core *Core) afterLoad(uid world.RunUID, callback func()) {
	run := core.runs[uid]
	if run == nil || run.load.phase == phaseLoaded {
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
		callback()
	}
}
