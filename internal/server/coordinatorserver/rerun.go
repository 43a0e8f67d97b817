package coordinatorserver

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/server/submission"
)

// ReserveRerun withholds a part of a run's budgets for verification.
func (service *Service) ReserveRerun(
	ctx context.Context, request *pb.ReserveRerunRequest,
) (reservation *pb.Reservation, err error) {
	err = service.useCatalog(ctx, func(ctx context.Context, catalog submission.Catalog) (err error) {
		reservation, err = submission.ReserveRerun(ctx, catalog, request)
		return err
	})
	return reservation, err
}

// SettleRerun replaces a reservation with what was spent.
func (service *Service) SettleRerun(ctx context.Context, request *pb.SettleRerunRequest) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, service.useCatalog(ctx, func(ctx context.Context, catalog submission.Catalog) error {
		return submission.SettleRerun(ctx, catalog, request)
	})
}
