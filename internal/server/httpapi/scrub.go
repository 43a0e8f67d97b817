package httpapi

import (
	"net/http"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/health"
)

func (handler *handler) serveScrub(writer http.ResponseWriter, request *http.Request) error {
	var body api.ScrubRequest
	if err := readJSONBody(writer, request, &body); err != nil {
		return err
	}
	if body.ID == 0 {
		return newError(api.CodeInvalidArgument, "the body must have an id other than 0")
	}
	table := handler.Cluster.GetRouting()
	if len(table.GetServers()) == 0 {
		return newError(api.CodeUnavailable, "this server has not joined a cluster yet")
	}
	states := handler.Scrubber.PollServers(request.Context(), &pb.ScrubRequest{Id: body.ID, IsFast: body.IsFast})
	return writeJSON(writer, health.AssessScrub(body.ID, table, states))
}
