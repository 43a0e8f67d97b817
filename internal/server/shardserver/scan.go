package shardserver

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

func (server *server) ScanRecords(request *pb.ScanRecordsRequest, stream rpc.ShardService_ScanRecordsServer) error {
	run := request.GetRun()
	agents, err := listAgents(request.GetAgentBounds(), int(run.GetShard()), server.shardCount)
	if err != nil {
		return err
	}
	scan := store.ScanRequest{
		FirstStep: world.Step(request.GetFirstStep()), LastStep: world.Step(request.GetLastStep()), Agents: agents,
		AsStored: request.GetAsStored(), AllowUnsaved: request.GetAllowUnsaved(),
		KeepsFrames: request.GetKeepsFrames(),
		OmitPublic:  request.GetOmitPublic(), OmitPrivate: request.GetOmitPrivate(),
		OmitOutput: request.GetOmitOutput(), OmitCosts: request.GetOmitCosts(),
		ResumeAt: world.AgentStep{
			Agent: world.AgentIndex(request.GetResumeAgent()), Step: world.Step(request.GetResumeStep()),
		},
	}
	read := func(local *store.Store) error { return local.Scan(getUID(run), scan, stream.Send) }
	if scan.AllowUnsaved { // A lagging replica would omit saved steps.
		return server.readLinearizable(stream.Context(), run.GetShard(), read)
	}
	return server.readImmutable(stream.Context(), run, read)
}

// listAgents returns the agents of shard within bounds, or nil if bounds is empty.
func listAgents(bounds []int32, shard, shardCount int) ([]world.AgentIndex, error) {
	if len(bounds) == 0 {
		return nil, nil
	}
	if len(bounds)%2 != 0 || !slices.IsSorted(bounds) || bounds[0] < 0 || bounds[len(bounds)-1] > world.MaxAgentCount {
		return nil, status.Errorf(codes.InvalidArgument,
			"agent_bounds must hold ascending pairs within 0 to %d", world.MaxAgentCount)
	}
	agents := []world.AgentIndex{}
	for pair := range slices.Chunk(bounds, 2) {
		for agent := world.AgentIndex(pair[0]); agent < world.AgentIndex(pair[1]); agent++ {
			if agent.GetShard(shardCount) == shard {
				agents = append(agents, agent)
			}
		}
	}
	return agents, nil
}
