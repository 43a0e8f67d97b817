package coordinator

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/cli/scenario"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/world"
)

// submission is one Submit stream.
type submission struct {
	coordinator *coordinator
	header      *pb.SubmitRequest
	receive     func() (*pb.SubmitRequest, error)
}

// Submit creates a run, or updates the settings of an existing one.
func (service *Service) Submit(stream rpc.CoordinatorService_SubmitServer) error {
	coordinator, err := service.getCoordinator(stream.Context())
	if err != nil {
		return err
	}
	header, err := stream.Recv()
	if err != nil {
		return err
	}
	if err := errors.Join(scenario.ValidateRunName(header.GetName()), scenario.ValidateSpec(header.GetSpec())); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if len(header.GetSpec().GetModel().GetUrls()) == 0 {
		return status.Error(codes.InvalidArgument, "model.url is required")
	}
	if err := coordinator.confirmLeadership(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(coordinator.ctx, cancel)()

	response, err := (&submission{coordinator, header, stream.Recv}).execute(ctx)
	if err != nil {
		return err
	}
	return stream.SendAndClose(response)
}

// execute stages a new run under a fresh UID and makes it visible with one
// catalog entry, so a crash leaves either the whole run or none.
func (submission *submission) execute(ctx context.Context) (response *pb.SubmitResponse, err error) {
	coordinator := submission.coordinator
	entry, err := submission.findOrCreateEntry()
	if err != nil {
		return nil, err
	}
	uid := world.RunUID(entry.GetUid())
	if entry.IsVisible() {
		digest, err := submission.receiveAgents(func(world.AgentIndex, []world.Agent) error { return nil })
		if err != nil {
			return nil, err
		}
		return submission.updateRun(ctx, entry, digest)
	}

	defer func() {
		// If the outcome of the activation is unknown, the coordinator has stopped
		// and must leave the decision to the next one.
		if !response.GetCreated() && coordinator.ctx.Err() == nil {
			coordinator.dropRun(uid)
		}
	}()
	digest, err := submission.stageRun(ctx, entry)
	if err != nil {
		return nil, err
	}
	visible, err := submission.activateEntry(entry, digest)
	if err != nil {
		return nil, err
	}
	if visible.GetUid() != entry.GetUid() {
		return submission.updateRun(ctx, visible, digest)
	}
	return &pb.SubmitResponse{Run: visible, Created: true}, nil
}

// findOrCreateEntry returns the visible run of this name, or else a new staging entry.
func (submission *submission) findOrCreateEntry() (*pb.Run, error) {
	coordinator := submission.coordinator
	coordinator.catalog.mutex.Lock()
	defer coordinator.catalog.mutex.Unlock()
	if existing := coordinator.findRun(submission.header.GetName()); existing != nil {
		return existing, nil
	}
	entry := &pb.Run{Uid: 1 + rand.Uint64N(math.MaxUint64), Name: submission.header.GetName(), Spec: submission.header.GetSpec()}
	return entry, coordinator.putRun(entry)
}

// activateEntry returns the visible run of this name, which is another if a concurrent submission won.
func (submission *submission) activateEntry(staged *pb.Run, digest []byte) (*pb.Run, error) {
	coordinator := submission.coordinator
	coordinator.catalog.mutex.Lock()
	defer coordinator.catalog.mutex.Unlock()
	if existing := coordinator.findRun(staged.GetName()); existing != nil {
		return existing, nil
	}
	entry := proto.CloneOf(staged)
	entry.State, entry.AgentsDigest = pb.RunState_RUN_STATE_RUNNING, digest
	if err := coordinator.putRun(entry); err != nil {
		return nil, err
	}
	coordinator.postEvent(func() { coordinator.activateRun(entry) })
	return entry, nil
}
