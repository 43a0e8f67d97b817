package httpapi

import (
	"net/http"

	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/world/settings"
)

func (handler *handler) serveGroupChange(writer http.ResponseWriter, request *http.Request) error {
	var body api.GroupChange
	if err := readJSONBody(writer, request, &body); err != nil {
		return err
	}
	change := &pb.SetGroupRequest{
		Name: request.PathValue("group"), Budget: map[string]float64{}, DeletedUsage: body.DeletedUsage,
	}
	if body.Weight != nil {
		if change.Weight = *body.Weight; change.Weight == 0 {
			return newError(api.CodeInvalidArgument, "weight must be positive, got 0")
		}
	}
	for name, amount := range body.Budget {
		if change.Budget[name] = 0; amount == nil {
			continue
		} else if change.Budget[name] = *amount; *amount == 0 {
			return newError(api.CodeInvalidArgument,
				"the budget for %.64q must be positive, or null to remove it", name)
		}
	}
	if err := settings.ValidateGroupRequest(change); err != nil {
		return newError(api.CodeInvalidArgument, "%v", err)
	}
	_, err := callCoordinator(request.Context(), handler, rpc.CoordinatorServiceClient.SetGroup, change, controlTimeout)
	if err != nil {
		return err
	}
	return writeJSON(writer, struct{}{})
}

func (handler *handler) serveGroupList(writer http.ResponseWriter, request *http.Request) error {
	method := rpc.CoordinatorServiceClient.ListGroups
	list, err := callCoordinator(request.Context(), handler, method, &emptypb.Empty{}, inspectTimeout)
	if err != nil {
		return err
	}
	var response api.GroupList
	for _, group := range list.GetGroups() {
		if own := getCallerGroup(request.Context()); own != "" && own != group.GetName() {
			continue
		}
		response.Groups = append(response.Groups, api.Group{
			Name: group.GetName(), Weight: group.GetWeight(), Budget: group.GetBudget(), Usage: group.GetUsage(),
			RunningCallCount: int(group.GetRunningCallCount()),
		})
	}
	return writeJSON(writer, response)
}
