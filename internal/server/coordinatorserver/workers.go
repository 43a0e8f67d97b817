package coordinatorserver

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
)

// ListWorkers describes each worker that has a session.
func (service *Service) ListWorkers(ctx context.Context, _ *emptypb.Empty) (*pb.ListWorkersResponse, error) {
	return inspectCore(ctx, service, func(core *coordinator.Core, _ time.Duration) (*pb.ListWorkersResponse, error) {
		return core.ListWorkers(), nil
	})
}
