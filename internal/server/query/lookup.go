package query

import (
	"context"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/world"
)

// LookupService implements rpc.LookupServiceServer.
type LookupService struct {
	rpc.UnimplementedLookupServiceServer
	Cluster *Cluster
}

// MergeMessages calls Cluster.MergeMessages.
func (service LookupService) MergeMessages(
	ctx context.Context, request *pb.ReadMessagesRequest,
) (*pb.MessageList, error) {
	return service.Cluster.MergeMessages(ctx, request)
}

// FindAgents resolves ids.
func (service LookupService) FindAgents(
	ctx context.Context, request *pb.FindAgentsRequest,
) (*pb.FindAgentsResponse, error) {
	ids, err := service.Cluster.GetAgentIDs(ctx, world.RunUID(request.GetRunUid()))
	if err != nil {
		return nil, err
	}
	response := new(pb.FindAgentsResponse)
	if request.GetHasBirths() {
		response.Agents, err = service.Cluster.findFirstSteps(ctx, request, ids)
		return response, err
	}
	for _, id := range request.GetIds() {
		agent, exists := world.AgentIDs(ids).FindIndex(id)
		if !exists {
			agent = -1
		}
		response.Agents = append(response.Agents, int32(agent))
	}
	return response, nil
}
