package coordinator

import (
	"context"
	"log/slog"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// ControlRun pauses, resumes, cancels or deletes a run.
func (service *Service) ControlRun(ctx context.Context, request *pb.ControlRunRequest) (*emptypb.Empty, error) {
	coordinator, err := service.getCoordinator(ctx)
	if err != nil {
		return nil, err
	}
	if err := coordinator.confirmLeadership(); err != nil {
		return nil, err
	}
	switch uid := world.RunUID(request.GetRunUid()); request.GetAction() {
	case pb.RunAction_RUN_ACTION_PAUSE:
		err = coordinator.pauseRun(uid, "paused on request", nil)
	case pb.RunAction_RUN_ACTION_RESUME:
		err = coordinator.resumeRun(uid)
	case pb.RunAction_RUN_ACTION_CANCEL:
		err = coordinator.endRun(uid, pb.RunState_RUN_STATE_CANCELED)
	case pb.RunAction_RUN_ACTION_DELETE:
		err = coordinator.deleteRun(uid)
	default:
		err = status.Errorf(codes.InvalidArgument, "unknown action %d", request.GetAction())
	}
	return &emptypb.Empty{}, err
}

// stopCalls returns once no further call of the run can start.
func (coordinator *coordinator) stopCalls(uid world.RunUID) error {
	coordinator.postEvent(coordinator.bindRun(uid, func(run *activeRun) { run.setPaused(coordinator.now, true) }))
	return coordinator.waitForBarrier()
}

func refuseIfCanceled(entry *pb.Run) error {
	if entry.GetState() == pb.RunState_RUN_STATE_CANCELED {
		return status.Errorf(codes.FailedPrecondition, "run %q is canceled", entry.GetName())
	}
	return nil
}

// pauseRun stops calls before it saves the state, so no call starts once a
// reader has seen the run paused. A paused run keeps its first reason.
func (coordinator *coordinator) pauseRun(uid world.RunUID, reason string, rejectedResponse []byte) error {
	return coordinator.editRun(uid, func(entry *pb.Run) error {
		if entry.GetState() != pb.RunState_RUN_STATE_RUNNING {
			return refuseIfCanceled(entry)
		}
		if err := coordinator.stopCalls(uid); err != nil {
			return err
		}
		slog.Warn("pausing run", "run", entry.GetName(), "reason", reason)
		entry.State, entry.Reason, entry.RejectedResponse = pb.RunState_RUN_STATE_PAUSED, reason, rejectedResponse
		return coordinator.putRunWithLedger(entry)
	})
}

func (coordinator *coordinator) resumeRun(uid world.RunUID) error {
	return coordinator.editRun(uid, func(entry *pb.Run) error {
		if entry.GetState() != pb.RunState_RUN_STATE_PAUSED {
			return refuseIfCanceled(entry)
		}
		entry.State, entry.Reason, entry.RejectedResponse = pb.RunState_RUN_STATE_RUNNING, "", nil
		if err := coordinator.putRun(entry); err != nil {
			return err
		}
		coordinator.postEvent(coordinator.bindRun(uid, func(run *activeRun) { run.setPaused(coordinator.now, false) }))
		return nil
	})
}

// endRun moves a run to the completed, canceled or deleting state and aborts its calls.
func (coordinator *coordinator) endRun(uid world.RunUID, state pb.RunState) error {
	return coordinator.editRun(uid, func(entry *pb.Run) error {
		switch {
		case entry.GetState() == pb.RunState_RUN_STATE_COMPLETED && state == pb.RunState_RUN_STATE_CANCELED:
			return status.Errorf(codes.FailedPrecondition, "run %q is already completed", entry.GetName())
		case !entry.IsActive() && state != pb.RunState_RUN_STATE_DELETING:
			return nil
		case entry.IsActive() && state != pb.RunState_RUN_STATE_COMPLETED:
			if err := coordinator.stopCalls(uid); err != nil {
				return err
			}
		}
		entry.State, entry.Reason, entry.RejectedResponse = state, "", nil
		if err := coordinator.putRunWithLedger(entry); err != nil {
			return err
		}
		slog.Info("run ended", "run", entry.GetName(), "state", state)
		coordinator.postEvent(coordinator.bindRun(uid, coordinator.deactivateRun))
		return nil
	})
}

func (coordinator *coordinator) deleteRun(uid world.RunUID) error {
	switch err := coordinator.endRun(uid, pb.RunState_RUN_STATE_DELETING); status.Code(err) {
	case codes.OK:
		return coordinator.waitFor(coordinator.dropRun(uid))
	case codes.NotFound:
		return nil // The request was repeated.
	default:
		return err
	}
}
