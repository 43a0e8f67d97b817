package coordinatorserver

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

var refusalCodes = map[catalog.RefusalKind]codes.Code{
	catalog.NotFound:        codes.NotFound,
	catalog.WrongState:      codes.FailedPrecondition,
	catalog.Unavailable:     codes.Unavailable,
	catalog.VersionConflict: codes.Aborted,
	catalog.Forbidden:       codes.PermissionDenied,
	catalog.InvalidArgument: codes.InvalidArgument,
}

func convertRefusal(err error) error {
	if refusal, ok := errors.AsType[*catalog.Refusal](err); ok {
		return status.Error(refusalCodes[refusal.Kind], refusal.Message)
	}
	return err
}

// sendRequest passes a request to the core and waits for its reply. The core may answer from
// memory, so a quorum first confirms that no successor has changed the catalog.
func (driver *driver) sendRequest(
	ctx context.Context, buildEvent func(coordinator.RequestID) coordinator.Event,
) (coordinator.Reply, error) {
	err := driver.group.WaitReadBarrier(ctx)
	if term, isLeader, _ := driver.group.GetLeadership(); err != nil || !isLeader || term != driver.term {
		return coordinator.Reply{}, errNotCoordinator
	}
	id, replies := coordinator.RequestID(driver.lastID.Add(1)), make(chan coordinator.Reply, 1)
	driver.postPriorityAction(func() {
		if ctx.Err() == nil {
			driver.replies[id] = replies
			driver.core.Handle(driver.now, buildEvent(id))
		}
	})
	select {
	case reply := <-replies:
		return reply, convertRefusal(reply.Err)
	case <-driver.ctx.Done():
	case <-ctx.Done():
		driver.postPriorityEvent(coordinator.RequestAbandoned{Request: id})
	}
	return coordinator.Reply{}, errNotCoordinator
}

var requestedStates = map[pb.RunAction]pb.RunState{
	pb.RunAction_RUN_ACTION_PAUSE:  pb.RunState_RUN_STATE_PAUSED,
	pb.RunAction_RUN_ACTION_RESUME: pb.RunState_RUN_STATE_RUNNING,
	pb.RunAction_RUN_ACTION_CANCEL: pb.RunState_RUN_STATE_CANCELED,
	pb.RunAction_RUN_ACTION_DELETE: pb.RunState_RUN_STATE_DELETING,
}

// GetControlVersion returns the version on which a control request for a name can be conditional.
func (service *Service) GetControlVersion(
	ctx context.Context, request *pb.GetControlVersionRequest,
) (*pb.ControlVersion, error) {
	return inspectCore(ctx, service, func(core *coordinator.Core, _ time.Duration) (*pb.ControlVersion, error) {
		return &pb.ControlVersion{Version: core.GetControlVersion(request.GetName())}, nil
	})
}

// ControlRun pauses, resumes, cancels or deletes a run, or sets its pause step.
func (service *Service) ControlRun(ctx context.Context, request *pb.ControlRunRequest) (*emptypb.Empty, error) {
	state, ok := requestedStates[request.GetAction()]
	setsPauseStep := request.GetAction() == pb.RunAction_RUN_ACTION_SET_PAUSE_STEP
	if !ok && !setsPauseStep {
		return nil, status.Errorf(codes.InvalidArgument, "unknown action %d", request.GetAction())
	}
	driver, err := service.getDriver(ctx)
	if err != nil {
		return nil, err
	}
	if request.GetAction() == pb.RunAction_RUN_ACTION_DELETE {
		if err := service.dropUnlistedRun(ctx, world.RunUID(request.GetRunUid())); err != nil {
			return nil, err
		}
	}
	_, err = driver.sendRequest(ctx, func(id coordinator.RequestID) coordinator.Event {
		uid, condition := world.RunUID(request.GetRunUid()), request.GetCondition()
		if setsPauseStep {
			step := world.Step(request.GetPauseStep())
			return coordinator.PauseStepRequested{Request: id, Run: uid, Step: step, Condition: condition}
		}
		return coordinator.StateRequested{
			Request: id, Run: uid, State: state, AllowsModelChange: request.GetAllowModelChange(), Condition: condition,
			PendingDeletion: request.GetPendingDeletion(), FinishesDeletion: request.GetFinishesDeletion(),
		}
	})
	return &emptypb.Empty{}, err
}

// Rewind returns the shards of an inconsistent run to a step on which they agree.
func (service *Service) Rewind(ctx context.Context, request *pb.RewindRequest) (*pb.RewindResponse, error) {
	driver, err := service.getDriver(ctx)
	if err != nil {
		return nil, err
	}
	uid := world.RunUID(request.GetRunUid())
	reply, err := driver.sendRequest(ctx, func(id coordinator.RequestID) coordinator.Event {
		return coordinator.RewindRequested{
			Request: id, Run: uid, DryRun: request.GetDryRun(), Condition: request.GetCondition(),
		}
	})
	return reply.Rewind, err
}

// inspectCore calls inspect on the loop's goroutine.
func inspectCore[Result any](
	ctx context.Context, service *Service, inspect func(core *coordinator.Core, now time.Duration) (*Result, error),
) (*Result, error) {
	driver, err := service.getDriver(ctx)
	if err != nil {
		return nil, err
	}
	var result *Result
	done := make(chan struct{})
	driver.postPriorityAction(func() {
		result, err = inspect(driver.core, driver.now)
		close(done)
	})
	if !contexts.Receive(driver.ctx, done) {
		return nil, errNotCoordinator
	}
	return result, convertRefusal(err)
}

// GetActivity reports the soft state of the cluster and of one run.
func (service *Service) GetActivity(ctx context.Context, request *pb.GetActivityRequest) (*pb.Activity, error) {
	return inspectCore(ctx, service, func(core *coordinator.Core, now time.Duration) (*pb.Activity, error) {
		return core.GetActivity(now, request), nil
	})
}

// ExplainAgent returns the chain of steps for which an agent waits.
func (service *Service) ExplainAgent(ctx context.Context, request *pb.ExplainAgentRequest) (*pb.Explanation, error) {
	return inspectCore(ctx, service, func(core *coordinator.Core, now time.Duration) (*pb.Explanation, error) {
		return core.ExplainAgent(now, world.RunUID(request.GetRunUid()), world.AgentIndex(request.GetAgent()))
	})
}

// GetLiveMap returns each agent's latest position and clock. The loop decides between two pages.
func (service *Service) GetLiveMap(ctx context.Context, request *pb.GetLiveMapRequest) (*pb.LiveMap, error) {
	const agentsPerPage = 1 << 15
	for liveMap := new(pb.LiveMap); ; {
		firstAgent := world.AgentIndex(len(liveMap.GetX()))
		page, err := inspectCore(ctx, service, func(core *coordinator.Core, _ time.Duration) (*pb.LiveMap, error) {
			return core.GetLiveMap(world.RunUID(request.GetRunUid()), firstAgent, agentsPerPage)
		})
		if err != nil {
			return nil, err
		}
		proto.Merge(liveMap, page)
		if len(page.GetX()) < agentsPerPage {
			return liveMap, nil
		}
	}
}
