// Package submission creates runs and updates their settings. It stages a new
// run on every shard under a fresh UID and makes it visible with one catalog
// entry, so a crash leaves either the whole run or none.
package submission

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/provenance"
	"outstep/internal/world/settings"
)

var errInterrupted = status.Error(codes.Unavailable, "staging of the run was interrupted")

// Catalog is the part of the coordinator that a submission uses. Its operations are linearizable, and its errors are
// gRPC statuses: UNAVAILABLE once the server no longer coordinates. Entries are never modified after they are passed.
type Catalog interface {
	// PutRun saves a new entry or replaces a staging one, unless a visible run has its name. It returns that run,
	// or else entry. condition, which may be nil, applies if entry becomes visible.
	PutRun(ctx context.Context, entry *pb.Run, condition *pb.ControlCondition) (*pb.Run, error)
	// UpdateRun saves and returns a visible run's entry as changed by edit, which is pure and quick, and gets a copy.
	// condition is nil for a change that leaves the settings alone.
	UpdateRun(
		ctx context.Context, uid world.RunUID, condition *pb.ControlCondition, edit func(entry *pb.Run) error,
	) (*pb.Run, error)
	// ReserveBudget is UpdateRun for an edit that also gets what is left of each budget of the run's group.
	ReserveBudget(
		ctx context.Context, uid world.RunUID, edit func(entry *pb.Run, groupRemainders map[string]float64) error,
	) (*pb.Run, error)
	// AbandonRun drops the run in the background if it is still staging.
	AbandonRun(uid world.RunUID)
	// Propose repeats an idempotent command until the shard has applied it.
	Propose(ctx context.Context, shard int, command *pb.Command) error
	GetProgress(ctx context.Context, run *pb.Run) (*pb.Progress, error)
	GetShardLineage(ctx context.Context, shard int, uid world.RunUID) (*pb.Progress, error)
	ScanCarriedMessages(ctx context.Context, run *pb.Run, visit func(*pb.Message)) error
	GetShardCount() int
}

// submission is one Submit stream.
type submission struct {
	catalog Catalog
	header  *pb.SubmitRequest
	receive func() (*pb.SubmitRequest, error)
	// condition is that of the latest received request that has one.
	condition *pb.ControlCondition
	inputs    inputStager
}

// Submit creates a run, or updates the settings of an existing one. receive returns io.EOF after the last request.
func Submit(
	ctx context.Context, catalog Catalog, receive func() (*pb.SubmitRequest, error),
) (*pb.SubmitResponse, error) {
	header, err := receive()
	if err != nil {
		return nil, err
	}
	err = errors.Join(settings.ValidateRunName(header.GetName()), settings.ValidateSpec(header.GetSpec()))
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	header.Spec = assignGroup(header.GetSpec(), header.GetCallerGroup())
	catalog = groupCatalog{catalog, header.GetCallerGroup()}
	return (&submission{catalog, header, receive, &pb.ControlCondition{}, inputStager{}}).execute(ctx)
}

func generateUID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

func (submission *submission) execute(ctx context.Context) (*pb.SubmitResponse, error) {
	catalog, header, uid := submission.catalog, submission.header, generateUID()
	defer catalog.AbandonRun(world.RunUID(uid)) // A PutRun that fails may have saved the entry.
	entry, err := catalog.PutRun(ctx, &pb.Run{Uid: uid, Name: header.GetName(), Spec: header.GetSpec()}, nil)
	if err != nil {
		return nil, err
	}
	if entry.IsVisible() {
		digest, err := submission.receiveAgents(entry, func(commandBuilder) error { return nil })
		if err != nil {
			return nil, err
		}
		return submission.updateRun(ctx, entry, digest)
	}

	digest, err := submission.stageRun(ctx, entry)
	if err != nil {
		return nil, err
	}
	entry = proto.CloneOf(entry)
	entry.State, entry.AgentsDigest = pb.RunState_RUN_STATE_RUNNING, digest
	provenance.ApplySubmission(entry, header)
	visible, err := catalog.PutRun(ctx, entry, submission.condition)
	if err != nil {
		return nil, err
	}
	if visible.GetUid() != entry.GetUid() { // A concurrent submission was first.
		return submission.updateRun(ctx, visible, digest)
	}
	return &pb.SubmitResponse{Run: visible, Created: true}, nil
}
