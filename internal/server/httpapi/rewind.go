package httpapi

import (
	"context"
	"net/http"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

func (handler *handler) serveRewind(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	// The parameter has no default, so a misspelled one cannot discard steps.
	dryRun := request.URL.Query().Get("dry_run")
	if dryRun != "true" && dryRun != "false" {
		return newError(api.CodeInvalidArgument, "dry_run must be true or false, got %.20q", dryRun)
	}
	var response *pb.RewindResponse
	// The coordinator loads the run before it answers. While a shard is down, the client's timeout must apply.
	err := runWithInterimResponses(writer, request, handler.hasAllLeaders, func() error {
		return handler.forwardControl(request, func(ctx context.Context, condition *pb.ControlCondition) (err error) {
			rewind := &pb.RewindRequest{RunUid: run.GetUid(), DryRun: dryRun == "true", Condition: condition}
			response, err = callCoordinator(ctx, handler, rpc.CoordinatorServiceClient.Rewind, rewind, controlTimeout)
			return err
		})
	})
	if err != nil {
		return err
	}
	if run.GetSpec().HasBirths() && response.GetStep() > run.GetSpec().GetFirstStep() {
		keptCount, err := handler.Cluster.CountStepsUpTo(request.Context(), run, world.Step(response.GetStep()))
		if err != nil {
			return err
		}
		response.DiscardedSteps -= keptCount
	}
	return writeJSON(writer, api.Rewind{
		Inconsistency: response.GetInconsistency(), Step: world.Step(response.GetStep()),
		DiscardedSteps: response.GetDiscardedSteps(),
	})
}
