package httpapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// listedIDBytes covers a typical id and its string header.
const listedIDBytes = 48

// refuseBirths returns an error for a run with births, which lacks feature.
func refuseBirths(run *pb.Run, feature string) error {
	if run.GetSpec().HasBirths() {
		return newError(api.CodeInvalidArgument, "run %q has max_agents, and such a run has no %s", run.GetName(),
			feature)
	}
	return nil
}

// serveExistingIDs is serveAgentIDs for a run with births.
func (handler *handler) serveExistingIDs(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	progress, err := handler.Cluster.GetProgress(request.Context(), run)
	if err != nil {
		return err
	}
	defaultText := strconv.Itoa(int(run.GetCompleteStep(progress)))
	step, err := parseStep(run, "step", cmp.Or(request.URL.Query().Get("step"), defaultText))
	if err != nil {
		return err
	}
	writeIDs := func(ctx context.Context, output io.Writer) error {
		list := api.AgentList{IDs: []string{}}
		addID := func(record *world.Record, _ []byte) error {
			list.IDs = append(list.IDs, string(record.ID))
			return nil
		}
		if err := handler.Cluster.ScanRecords(ctx, run, step, step, api.AllButPositions, addID); err != nil {
			return explainScanError(err, step)
		}
		return encodeJSON(output, list)
	}
	return handler.writeStream(writer, request, run, listedIDBytes*run.CountLiving(progress), jsonContentType, writeIDs)
}

func (handler *handler) serveInheritedIDs(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	ids, err := handler.Cluster.GetInheritedIDs(request.Context(), getUID(run), run.GetSpec().GetInheritedIdCount())
	if err != nil {
		return err
	}
	writeIDs := func(_ context.Context, output io.Writer) error { return encodeJSON(output, api.AgentList{IDs: ids}) }
	return writeWithinBudget(writer, request, handler.lookups, 0, 0, jsonContentType, writeIDs)
}
