package coordinatorserver

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world/settings"
)

// SetGroup changes the weight or the budgets of a group.
func (service *Service) SetGroup(ctx context.Context, request *pb.SetGroupRequest) (*emptypb.Empty, error) {
	if err := settings.ValidateGroupRequest(request); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	driver, err := service.getDriver(ctx)
	if err == nil {
		_, err = driver.sendRequest(ctx, func(id coordinator.RequestID) coordinator.Event {
			return coordinator.GroupRequested{Request: id, Change: request}
		})
	}
	return &emptypb.Empty{}, err
}

// ListGroups returns the settings and the spending of every group.
func (service *Service) ListGroups(ctx context.Context, _ *emptypb.Empty) (*pb.GroupList, error) {
	return inspectCore(ctx, service, func(core *coordinator.Core, _ time.Duration) (*pb.GroupList, error) {
		return core.ListGroups()
	})
}
