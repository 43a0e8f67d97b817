package submission

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// inputStager writes the inputs with which a run begins. A shard ignores a batch that overtakes another, so each waits
// for the one before. The zero value discards them, since a resubmission never changes a run's inputs.
type inputStager struct {
	propose func(*pb.Command) error
	entry   *pb.Run
	count   int32
}

func newInputStager(ctx context.Context, catalog Catalog, entry *pb.Run) inputStager {
	propose := func(command *pb.Command) error { return catalog.Propose(ctx, 0, command) }
	return inputStager{entry: entry, propose: propose}
}

func (stager *inputStager) stageInputs(inputs []*pb.ExternalInput) error {
	if len(inputs) == 0 || stager.propose == nil {
		return nil
	}
	if len(inputs) > int(world.MaxInputCount-stager.count) {
		return status.Errorf(codes.InvalidArgument, "a run has at most %d inputs", world.MaxInputCount)
	}
	put := &pb.PutInputs{RunUid: stager.entry.GetUid(), FirstIndex: stager.count, Inputs: inputs}
	for _, input := range inputs {
		stager.count, input.Index = stager.count+1, 0
		if err := settings.ValidateListedInput(stager.entry.GetSpec(), input); err != nil {
			return status.Errorf(codes.InvalidArgument, "input number %d: %v", stager.count, err)
		}
	}
	return stager.propose(&pb.Command{Kind: &pb.Command_PutInputs{PutInputs: put}})
}
