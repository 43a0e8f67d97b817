package coordinator

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

const maxBlockingSteps = 100

var errLoading error = catalog.NewRefusal(catalog.Unavailable, "the coordinator is loading the run")

// GetStatistics returns the current figures of the cluster.
func (core *Core) GetStatistics() dispatch.Statistics { return core.dispatcher.GetStatistics() }

// ListWorkers describes each worker that has a session.
func (core *Core) ListWorkers() *pb.ListWorkersResponse { return core.dispatcher.ListWorkers() }

// SumClocks returns the sum of all clocks of the loaded runs, including derived steps that are not saved yet.
// It shows the progress of a decision that only derives idle steps, and so has no output.
func (core *Core) SumClocks() (sum int64) {
	for _, run := range core.runs {
		if run.load.phase != phaseLoaded {
			continue
		}
		for agent := range world.AgentIndex(len(run.load.values.agents)) {
			sum += int64(run.schedule.GetClock(agent))
		}
	}
	return sum
}

// GetActivity reports the soft state of the cluster and of one run.
func (core *Core) GetActivity(now time.Duration, request *pb.GetActivityRequest) (activity *pb.Activity) {
	cluster := core.dispatcher.GetStatistics()
	drainingWorkerCount, drainingSlotCount := core.dispatcher.CountDrainingWorkers()
	activity = &pb.Activity{
		WorkerCount: int32(cluster.WorkerCount), SlotCount: int32(cluster.SlotCount + drainingSlotCount),
		BusySlotCount: int32(cluster.BusySlotCount), DrainingWorkerCount: int32(drainingWorkerCount),
	}
	run := core.runs[world.RunUID(request.GetRunUid())]
	if run == nil {
		return activity
	}
	defer core.containPanic(run)
	statistics := run.schedule.GetStatistics()
	activity.RunningCallCount = int32(statistics.RunningCallCount)
	activity.ReadyStepCount = int32(statistics.ReadyStepCount)
	activity.LastError, activity.StartedCallCount = statistics.LastError, statistics.StartedCallCount
	activity.HedgeCount, activity.HedgeWinCount = statistics.HedgeCount, statistics.HedgeWinCount
	activity.PredictionCount, activity.PredictionHitCount = statistics.PredictionCount, statistics.PredictionHitCount
	activity.CallCount, activity.LedgerVersion = statistics.CallCount, statistics.LedgerVersion
	activity.CacheWarning = run.cache.describeCollapse()
	if !run.isPaused {
		activity.Bottleneck = run.schedule.GetBottleneck(now).String()
		activity.Stalled = durationpb.New(now - run.lastSaveTime)
		if run.load.phase == phaseLoaded && run.load.isHeldByPace(run.schedule.GetLowestClock()+1) {
			activity.Bottleneck, activity.Stalled = dispatch.BottleneckLimit.String(), durationpb.New(0)
		}
	}
	if request.GetIncludeCallMetrics() {
		activity.CallMetrics = run.schedule.BuildCallMetrics()
	}
	if failure, ok := run.schedule.FindCurrentFailure(); ok {
		activity.CurrentFailure = &pb.Failure{
			Message: failure.Message, AgentId: run.load.getID(failure.Agent), Step: int32(failure.Step),
			Age: durationpb.New(now - failure.Time),
		}
	} else if message := run.schedule.DescribeUnusableLimit(); message != "" {
		activity.CurrentFailure = &pb.Failure{Message: message}
	}
	stepLimit := min(maxBlockingSteps, int(request.GetMaxBlockingSteps()))
	for _, step := range run.schedule.ListBlockingSteps(now, stepLimit) {
		activity.BlockingSteps = append(activity.BlockingSteps, run.convertStepStatus(step))
	}
	return activity
}

// ExplainAgent follows the agent's blockers. Clocks fall along the chain, so it ends.
func (core *Core) ExplainAgent(
	now time.Duration, uid world.RunUID, agent world.AgentIndex,
) (_ *pb.Explanation, err error) {
	run, err := core.getLoadedRun(uid)
	if err != nil {
		return nil, err
	}
	defer core.containPanic(run)
	err = errLoading // It is the result after a panic.
	if agent < 0 || int(agent) >= len(run.load.values.agents) || !run.schedule.IsLiving(agent) {
		return nil, catalog.NewRefusal(catalog.NotFound, "the run has no agent with index %d", agent)
	}
	var chain []*pb.StepStatus
	for certainCount, isBlocker := 0, false; ; {
		step := run.getStepStatus(now, agent)
		chain = append(chain, run.convertStepStatus(step))
		if !isBlocker || !run.load.board.MayHaveUnknownSteps(agent) {
			certainCount = len(chain)
		}
		if isWaiting := step.Phase == dispatch.PhaseThrottled || step.Phase == dispatch.PhaseSaving; isWaiting &&
			run.load.isHeldByPace(step.Step) {
			chain[len(chain)-1].Phase, chain[len(chain)-1].Cause = string(dispatch.PhaseThrottled), "min_step_duration"
			return &pb.Explanation{Chain: chain}, nil
		}
		if step.Phase != dispatch.PhaseBlocked && step.Phase != dispatch.PhaseThrottled {
			// A region may have advanced the last blocker, and then the idle ones that seem to wait for it.
			if step.Phase == dispatch.PhaseSaving && certainCount < len(chain) {
				chain = chain[:certainCount]
				chain[certainCount-1].Phase, chain[certainCount-1].Cause = string(dispatch.PhaseUnknown), ""
			}
			return &pb.Explanation{Chain: chain}, nil
		}
		agent, isBlocker = step.Blocker, step.Phase == dispatch.PhaseBlocked
	}
}

// getStepStatus describes the agent's first unsaved step if no later one can advance.
func (run *activeRun) getStepStatus(now time.Duration, agent world.AgentIndex) dispatch.StepStatus {
	step := run.schedule.GetStepStatus(now, agent)
	firstUnsaved := world.AgentStep{Agent: agent, Step: run.load.values.agents[agent].clock + 1}
	switch isDerived := firstUnsaved.Step <= run.schedule.GetClock(agent); {
	case isDerived && run.isPaused:
		return dispatch.StepStatus{AgentStep: firstUnsaved, Phase: dispatch.PhasePaused}
	case isDerived && step.Phase == dispatch.PhaseCompleted:
		return dispatch.StepStatus{AgentStep: firstUnsaved, Phase: dispatch.PhaseSaving}
	default:
		return step
	}
}

// GetLiveMap returns the latest saved position, room and clock of up to maxCount agents, from firstAgent on.
func (core *Core) GetLiveMap(uid world.RunUID, firstAgent world.AgentIndex, maxCount int) (*pb.LiveMap, error) {
	run, err := core.getLoadedRun(uid)
	if err != nil {
		return nil, err
	}
	if run.load.values.hasBirths() {
		return nil, catalog.NewRefusal(catalog.WrongState, "a run with births has a map only for each complete step")
	}
	count := min(maxCount, len(run.load.ids)-int(firstAgent))
	liveMap := &pb.LiveMap{X: make([]int32, count), Y: make([]int32, count), Clocks: make([]int32, count)}
	liveMap.Rooms = map[int32][]byte{}
	for index := range world.AgentIndex(count) {
		if agents := run.load.values.remote.agents; agents != nil {
			if room, _, _ := agents[firstAgent+index].attributes.Split(); room != nil {
				liveMap.Rooms[int32(firstAgent+index)] = room
			}
		}
		position, clock := run.getSavedPosition(firstAgent + index)
		liveMap.X[index], liveMap.Y[index], liveMap.Clocks[index] = position.X, position.Y, int32(clock)
	}
	return liveMap, nil
}

// getSavedPosition ignores the idle steps that the scoreboard has derived and no shard has saved yet.
func (run *activeRun) getSavedPosition(agent world.AgentIndex) (position world.Position, clock world.Step) {
	values := run.load.values
	clock = values.agents[agent].clock
	if clock < run.schedule.GetClock(agent) {
		return values.cursors[agent].savedPosition, clock
	}
	return run.schedule.GetState(agent).Position, clock
}

func (core *Core) getLoadedRun(uid world.RunUID) (*activeRun, error) {
	switch run := core.runs[uid]; {
	case run == nil:
		return nil, catalog.NewRefusal(catalog.WrongState, "the run has ended")
	case run.load.phase == phaseInconsistent:
		return nil, catalog.NewRefusal(catalog.WrongState, "%s", run.load.inconsistency.FormatReason(run.description))
	case run.load.phase != phaseLoaded:
		return nil, errLoading
	default:
		return run, nil
	}
}

func (run *activeRun) convertStepStatus(step dispatch.StepStatus) *pb.StepStatus {
	if step.Phase == dispatch.PhaseCompleted && step.Step < run.getFinalStep() {
		step.Step, step.Phase = step.Step+1, dispatch.PhasePaused
	}
	return &pb.StepStatus{
		AgentId: run.load.getID(step.Agent), Step: int32(step.Step), Phase: string(step.Phase),
		Worker: step.WorkerName, Age: durationpb.New(step.Age), FailureCount: int32(step.FailureCount),
		RetryDelay: durationpb.New(step.RetryDelay), Cause: run.schedule.GetWaitCause(step),
	}
}
