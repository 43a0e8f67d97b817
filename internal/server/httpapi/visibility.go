package httpapi

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
)

// Every route finds its runs through these two functions, so those of another group do not exist for its caller.

// getVisibleRun gives a run of another group the same error as a missing one. isForeign tells them apart.
func (handler *handler) getVisibleRun(ctx context.Context, name string) (run *pb.Run, isForeign bool, err error) {
	run, err = handler.Cluster.GetRun(ctx, name)
	group := getCallerGroup(ctx)
	isForeign = err == nil && !run.IsVisibleToGroup(group)
	if isForeign || group != "" && status.Code(err) == codes.NotFound {
		return nil, isForeign, status.Errorf(codes.NotFound, "the token's group %q has no run %q", group, name)
	}
	return run, false, err
}

func (handler *handler) listVisibleRuns(ctx context.Context) ([]*pb.Run, error) {
	runs, err := handler.Cluster.ListRuns(ctx)
	group := getCallerGroup(ctx)
	return slices.DeleteFunc(slices.Clone(runs), func(run *pb.Run) bool { return !run.IsVisibleToGroup(group) }), err
}
