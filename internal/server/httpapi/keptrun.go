package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// findRun returns the visible run with name. For a deletion it also resolves a result of RunUID.FormatKeptID, unless
// that run is listed again because its newer data directories have returned. Such a run has no known group.
func (handler *handler) findRun(request *http.Request, name string) (*pb.Run, error) {
	run, _, notFound := handler.getVisibleRun(request.Context(), name)
	uid, isKeptID := world.ParseKeptID(name)
	isDeletion := request.Method == http.MethodPost && strings.HasSuffix(request.URL.Path, "/delete")
	if status.Code(notFound) != codes.NotFound || !isKeptID || !isDeletion || getCallerGroup(request.Context()) != "" {
		return run, notFound
	}
	runs, err := handler.Cluster.ListRuns(request.Context())
	if slices.ContainsFunc(runs, func(run *pb.Run) bool { return getUID(run) == uid }) {
		return nil, notFound
	}
	return &pb.Run{Uid: uint64(uid), Name: name}, err
}

// describeDeletion completes control for a result of findRun.
func (handler *handler) describeDeletion(request *http.Request, run *pb.Run, control *pb.ControlRunRequest) error {
	purges, err := parseBoolParameter(request, "purge")
	control.FinishesDeletion = run.GetSpec() == nil
	if purges && (handler.Archive == nil || control.FinishesDeletion) {
		return newError(api.CodeInvalidState, "purge needs a listed run, and servers that were started with --archive")
	}
	handler.Archive.DeferDeletion(control, purges)
	return err
}

func (handler *handler) serveDeletion(writer http.ResponseWriter, request *http.Request) error {
	run, err := handler.Cluster.GetDeletedRun(request.Context(), request.PathValue("run"))
	if err != nil && status.Code(err) != codes.NotFound {
		return err
	}
	deletion := api.Deletion{IsPending: err == nil && run.IsVisibleToGroup(getCallerGroup(request.Context()))}
	if deletion.IsPending {
		deletion.Problem = handler.Archive.DescribeDeletionProblem(run)
	} else if _, isForeign, err := handler.getVisibleRun(request.Context(), request.PathValue("run")); isForeign {
		return err
	}
	return writeJSON(writer, deletion)
}
