package coordinator

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

const maxBlockingSteps = 100

// GetActivity reports the soft state of the cluster and of one run.
func (service *Service) GetActivity(ctx context.Context, request *pb.GetActivityRequest) (*pb.Activity, error) {
	coordinator, err := service.getCoordinator(ctx)
	if err != nil {
		return nil, err
	}
	activity := &pb.Activity{}
	err = coordinator.executeEvent(func() {
		cluster := coordinator.dispatcher.GetStatistics()
		activity.WorkerCount, activity.SlotCount = int32(cluster.WorkerCount), int32(cluster.SlotCount)
		activity.BusySlotCount = int32(cluster.BusySlotCount)
		run := coordinator.runs[world.RunUID(request.GetRunUid())]
		if run == nil {
			return
		}
		statistics := run.schedule.GetStatistics()
		activity.RunningCallCount, activity.ReadyStepCount = int32(statistics.RunningCallCount), int32(statistics.ReadyStepCount)
		activity.LastError, activity.StartedCallCount = statistics.LastError, statistics.StartedCallCount
		activity.HedgeCount, activity.HedgeWinCount = statistics.HedgeCount, statistics.HedgeWinCount
		activity.PredictionCount, activity.PredictionHitCount = statistics.PredictionCount, statistics.PredictionHitCount
		activity.CallCount, activity.LedgerVersion = statistics.CallCount, statistics.LedgerVersion
		if !run.paused {
			activity.Stalled = durationpb.New(coordinator.now - run.lastSaveTime)
		}
		for _, step := range run.schedule.ListBlockingSteps(coordinator.now, min(maxBlockingSteps, int(request.GetMaxBlockingSteps()))) {
			activity.BlockingSteps = append(activity.BlockingSteps, run.convertStepStatus(step))
		}
	})
	if err != nil {
		return nil, err
	}
	return activity, nil
}

// ExplainAgent follows the agent's blockers. Clocks fall along the chain, so it ends.
func (service *Service) ExplainAgent(ctx context.Context, request *pb.ExplainAgentRequest) (*pb.Explanation, error) {
	return inspectRun(ctx, service, request.GetRunUid(), func(coordinator *coordinator, run *activeRun) (*pb.Explanation, error) {
		if request.GetAgent() < 0 || int(request.GetAgent()) >= len(run.ids) {
			return nil, status.Errorf(codes.NotFound, "the run has no agent with index %d", request.GetAgent())
		}
		explanation := &pb.Explanation{}
		for agent := world.AgentIndex(request.GetAgent()); ; {
			step := run.schedule.GetStepStatus(coordinator.now, agent)
			explanation.Chain = append(explanation.Chain, run.convertStepStatus(step))
			if step.Phase != dispatch.PhaseBlocked && step.Phase != dispatch.PhaseThrottled {
				return explanation, nil
			}
			agent = step.Blocker
		}
	})
}

// GetLiveMap returns each agent's latest position and clock.
func (service *Service) GetLiveMap(ctx context.Context, request *pb.GetLiveMapRequest) (*pb.LiveMap, error) {
	return inspectRun(ctx, service, request.GetRunUid(), func(_ *coordinator, run *activeRun) (*pb.LiveMap, error) {
		count := len(run.ids)
		liveMap := &pb.LiveMap{X: make([]int32, count), Y: make([]int32, count), Clocks: make([]int32, count)}
		for agent := range world.AgentIndex(count) {
			position := run.board.GetState(agent).Position
			liveMap.X[agent], liveMap.Y[agent], liveMap.Clocks[agent] = position.X, position.Y, int32(run.board.GetClock(agent))
		}
		return liveMap, nil
	})
}

// inspectRun calls inspect on the loop with a started run.
func inspectRun[Result any](
	ctx context.Context, service *Service, uid uint64, inspect func(*coordinator, *activeRun) (*Result, error),
) (*Result, error) {
	coordinator, err := service.getCoordinator(ctx)
	if err != nil {
		return nil, err
	}
	var result *Result
	var inspectErr error
	err = coordinator.executeEvent(func() {
		switch run := coordinator.runs[world.RunUID(uid)]; {
		case run == nil:
			inspectErr = status.Error(codes.FailedPrecondition, "the run has ended")
		case !run.started:
			inspectErr = status.Error(codes.Unavailable, "the coordinator is loading the run")
		default:
			result, inspectErr = inspect(coordinator, run)
		}
	})
	if err != nil {
		return nil, err
	}
	return result, inspectErr
}

func (run *activeRun) convertStepStatus(step dispatch.StepStatus) *pb.StepStatus {
	return &pb.StepStatus{
		AgentId: run.ids[step.Agent], Step: int32(step.Step), Phase: string(step.Phase),
		Worker: step.WorkerName, Age: durationpb.New(step.Age), FailureCount: int32(step.FailureCount),
	}
}
