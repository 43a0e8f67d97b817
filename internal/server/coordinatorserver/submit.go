package coordinatorserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/routing"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/server/submission"
	"outstep/internal/world"
)

// Submit creates a run, or updates the settings of an existing one.
func (service *Service) Submit(stream rpc.CoordinatorService_SubmitServer) error {
	return service.useCatalog(stream.Context(), func(ctx context.Context, catalog submission.Catalog) error {
		response, err := submission.Submit(ctx, catalog, submission.LimitUpload(ctx, service.uploads, stream.Recv))
		if err != nil {
			return err
		}
		return stream.SendAndClose(response)
	})
}

// Restore creates a run from a backup.
func (service *Service) Restore(stream rpc.CoordinatorService_RestoreServer) error {
	return service.useCatalog(stream.Context(), func(ctx context.Context, catalog submission.Catalog) error {
		response, err := submission.Restore(ctx, catalog, submission.LimitUpload(ctx, service.uploads, stream.Recv))
		if err != nil {
			return err
		}
		return stream.SendAndClose(response)
	})
}

// useCatalog calls use with a context that also ends with the driver.
func (service *Service) useCatalog(ctx context.Context, use func(context.Context, submission.Catalog) error) error {
	driver, err := service.getDriver(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(driver.ctx, cancel)()
	reservation := driver.staging.newReservation()
	defer reservation.releaseBytes()
	return use(ctx, submissionCatalog{driver, reservation})
}

// submissionCatalog implements submission.Catalog.
type submissionCatalog struct {
	*driver
	reservation stagingReservation
}

func (catalog submissionCatalog) PutRun(
	ctx context.Context, entry *pb.Run, condition *pb.ControlCondition,
) (*pb.Run, error) {
	reply, err := catalog.sendRequest(ctx, func(id coordinator.RequestID) coordinator.Event {
		return coordinator.PutRequested{Request: id, Entry: entry, Condition: condition}
	})
	return reply.Run, err
}

func (catalog submissionCatalog) UpdateRun(
	ctx context.Context, uid world.RunUID, condition *pb.ControlCondition, edit func(entry *pb.Run) error,
) (*pb.Run, error) {
	reply, err := catalog.sendRequest(ctx, func(id coordinator.RequestID) coordinator.Event {
		return coordinator.UpdateRequested{Request: id, Run: uid, Edit: edit, Condition: condition}
	})
	return reply.Run, err
}

func (catalog submissionCatalog) ReserveBudget(
	ctx context.Context, uid world.RunUID, edit func(entry *pb.Run, groupRemainders map[string]float64) error,
) (*pb.Run, error) {
	reply, err := catalog.sendRequest(ctx, func(id coordinator.RequestID) coordinator.Event {
		return coordinator.RerunRequested{Request: id, Run: uid, Reserve: edit}
	})
	return reply.Run, err
}

func (catalog submissionCatalog) AbandonRun(uid world.RunUID) {
	catalog.postPriorityEvent(coordinator.SubmissionEnded{Run: uid})
}

func (catalog submissionCatalog) Propose(ctx context.Context, shard int, command *pb.Command) error {
	if stage := command.GetStageAgents(); stage != nil {
		if err := catalog.reservation.reserveBytes(ctx, shard, int64(proto.Size(stage))); err != nil {
			return err
		}
	}
	if shard == 0 {
		return catalog.applyCommand(ctx, command)
	}
	if routing.Retry(ctx, "propose", func() error { return catalog.cluster.Propose(ctx, shard, command) }) != nil {
		return status.Errorf(codes.Unavailable, "shard %d did not apply the command", shard)
	}
	return nil
}

func (catalog submissionCatalog) GetProgress(ctx context.Context, run *pb.Run) (*pb.Progress, error) {
	return catalog.cluster.GetProgress(ctx, run)
}

func (catalog submissionCatalog) GetShardLineage(
	ctx context.Context, shard int, uid world.RunUID,
) (*pb.Progress, error) {
	return catalog.cluster.GetShardLineage(ctx, shard, uid)
}

func (catalog submissionCatalog) ScanCarriedMessages(ctx context.Context, run *pb.Run, visit func(*pb.Message)) error {
	firstStep := world.Step(run.GetSpec().GetFirstStep())
	return catalog.cluster.ScanUndeliveredMessages(ctx, run, firstStep, func(message *pb.Message) error {
		visit(message)
		return nil
	})
}

func (catalog submissionCatalog) GetShardCount() int { return catalog.shardCount }
