package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// activeRun is the loop's state for a running or paused run.
type activeRun struct {
	uid world.RunUID
	// description holds the UID, name and spec. It is replaced, never modified.
	description *pb.Run
	schedule    *dispatch.Run
	stopFeeds   context.CancelFunc

	// These are nil until every agent has been loaded.
	ids    []string
	board  *scoreboard.Scoreboard
	values *valueTable

	// progress is what each shard's feed has delivered. Calls start once it has
	// reached requiredProgress, which is read after the workers have announced.
	progress, requiredProgress  []*pb.Progress
	started, paused, completing bool
	lastSaveTime                time.Duration
}

func describeRun(entry *pb.Run) *pb.Run {
	return &pb.Run{Uid: entry.GetUid(), Name: entry.GetName(), Spec: entry.GetSpec(), ModelChanges: entry.GetModelChanges()}
}

func (coordinator *coordinator) activateRun(entry *pb.Run) {
	uid := world.RunUID(entry.GetUid())
	ctx, cancel := context.WithCancel(coordinator.ctx)
	run := &activeRun{
		uid: uid, description: describeRun(entry), stopFeeds: cancel,
		schedule: coordinator.dispatcher.AddRun(entry),
		progress: make([]*pb.Progress, coordinator.shardCount),
	}
	run.setPaused(coordinator.now, entry.GetState() == pb.RunState_RUN_STATE_PAUSED)
	coordinator.runs[uid] = run
	feed := &feed{coordinator: coordinator, uid: uid, agentCount: int(entry.GetSpec().GetAgentCount())}
	coordinator.tasks.Go(func() { feed.followRun(ctx) })
}

func (coordinator *coordinator) deactivateRun(run *activeRun) {
	delete(coordinator.runs, run.uid)
	run.stopFeeds()
	coordinator.dispatcher.RemoveRun(run.schedule)
	if run.values != nil {
		run.values.releaseAll()
	}
	for _, session := range coordinator.sessions {
		session.outbox.addEndedRun(run.uid)
	}
}

// bindRun returns an event that calls handle if the run is still active.
func (coordinator *coordinator) bindRun(uid world.RunUID, handle func(*activeRun)) func() {
	return func() {
		if run := coordinator.runs[uid]; run != nil {
			handle(run)
		}
	}
}

func (run *activeRun) setPaused(now time.Duration, paused bool) {
	run.paused, run.lastSaveTime = paused, now
	if paused {
		run.schedule.Pause()
	} else {
		run.schedule.Resume()
	}
}

// loadAgents builds the scoreboard from every agent's record at one step.
func (run *activeRun) loadAgents(ids []string, steps []savedStep, budgets *valueBudgets) {
	run.ids, run.values = ids, newValueTable(budgets, len(ids))
	states := make([]world.State, len(steps))
	for index := range steps {
		states[index] = run.values.addStep(&steps[index])
	}
	spec := run.description.GetSpec()
	run.board = scoreboard.New(scoreboard.Config{
		Rules: spec.GetRules(), FirstStep: steps[0].Step, LastStep: world.Step(spec.GetSteps()),
	}, states)
	run.schedule.Load(run.board)
}

// applySteps processes one message of a shard's feed. After a reconnection, it repeats known steps.
func (coordinator *coordinator) applySteps(run *activeRun, shard int, steps []savedStep, progress *pb.Progress) {
	previousLowestClock := run.board.GetLowestClock()
	for index := range steps {
		saved := &steps[index]
		switch clock := run.board.GetClock(saved.Agent); {
		case saved.Step == clock+1:
			run.schedule.Advance(saved.Agent, run.values.addStep(saved))
			run.lastSaveTime = coordinator.now
		case saved.Step > clock:
			coordinator.stop(fmt.Errorf("run %s: the feed of shard %d skipped from step %d to step %d of agent %d",
				run.uid, shard, clock, saved.Step, saved.Agent))
			return
		}
	}
	followedSteps.Add(float64(len(steps)))
	if lowestClock := run.board.GetLowestClock(); lowestClock > previousLowestClock {
		run.values.releaseReplaced(lowestClock)
	}
	if progress != nil {
		run.setProgress(shard, progress)
	}
	if !run.completing && run.board.GetLowestClock() == world.Step(run.description.GetSpec().GetSteps()) {
		run.completing = true
		run.setPaused(coordinator.now, true) // A budget that the last step reaches must not pause the run.
		coordinator.tasks.Go(func() { _ = coordinator.endRun(run.uid, pb.RunState_RUN_STATE_COMPLETED) })
	}
}

func (run *activeRun) setProgress(shard int, progress *pb.Progress) {
	run.progress[shard] = progress
	run.schedule.SetProgress(pb.SumProgress(run.progress))
	run.startIfCurrent()
}

func (run *activeRun) startIfCurrent() {
	if run.started || run.requiredProgress == nil {
		return
	}
	for shard, required := range run.requiredProgress {
		if run.progress[shard] == nil || run.progress[shard].GetSavedSteps() < required.GetSavedSteps() {
			return
		}
	}
	run.started = true
	run.schedule.Start()
	slog.Info("run loaded", "run", run.description.GetName(),
		"min_step", run.board.GetLowestClock(), "max_step", run.board.GetHighestClock())
}

func (run *activeRun) buildTask(start dispatch.Start) *task {
	built := taskPool.Get().(*task)
	neighbors := built.input.Neighbors[:0]
	if start.Predicted {
		neighbors = append(neighbors, start.PredictedNeighbors...)
	} else {
		neighbors = run.board.AppendNeighbors(neighbors, start.Agent)
	}
	*built = task{Start: start, run: run.description, ids: run.ids, input: inputcodec.Input{
		State: run.board.GetState(start.Agent), Private: run.values.agents[start.Agent].private, Neighbors: neighbors,
	}}
	return built
}

func (run *activeRun) formatPauseReason(pause dispatch.Pause) string {
	if pause.Step == nil {
		return pause.Cause
	}
	return fmt.Sprintf("agent %q, step %d: %s", run.ids[pause.Step.Agent], pause.Step.Step, pause.Cause)
}
