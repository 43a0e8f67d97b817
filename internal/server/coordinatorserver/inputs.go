package coordinatorserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// SendInput adds an input to a run, and returns its step once it is saved.
func (service *Service) SendInput(ctx context.Context, request *pb.SendInputRequest) (*pb.SendInputResponse, error) {
	if err := settings.ValidateInputContent(request.GetInput()); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	driver, err := service.getDriver(ctx)
	if err != nil {
		return nil, err
	}
	event := coordinator.InputRequested{Run: world.RunUID(request.GetRunUid()), Input: request.GetInput()}
	buildEvent := func(id coordinator.RequestID) coordinator.Event {
		event.Request = id
		return event
	}
	reply, err := driver.sendRequest(ctx, buildEvent)
	if status.Code(err) == codes.NotFound && reply.Run.GetSpec().HasBirths() {
		// The Core cannot tell an agent that is long removed from an id that no agent has had.
		hasExisted, lookupErr := driver.cluster.HasSavedRecord(ctx, reply.Run, request.GetInput().GetAgent())
		if event.HasSavedRecord = hasExisted; lookupErr != nil {
			return nil, lookupErr
		} else if hasExisted {
			reply, err = driver.sendRequest(ctx, buildEvent)
		}
	}
	return &pb.SendInputResponse{Step: int32(reply.InputStep)}, err
}

// readMirrorInputs must precede Mirror.Finish.
func readMirrorInputs(
	mirror *coordinator.Mirror, load coordinator.Operation,
	read func(*pb.ReadInputsRequest) (*pb.ExternalInputList, error),
) error {
	for request := mirror.GetInputsRequest(load); request != nil; request = mirror.GetInputsRequest(load) {
		page, err := read(request)
		if err != nil {
			return err
		}
		mirror.AddInputs(load, request, page)
	}
	return nil
}
