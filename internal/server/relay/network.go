package relay

import (
	"context"

	"google.golang.org/grpc"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/routing"
)

// Network has the methods with which a server fills Config.
type Network struct {
	Router *routing.Router
	// LocalShards serves the replicas of this server.
	LocalShards rpc.ShardServiceServer
}

// OpenRelay is Config.OpenRelay.
func (network Network) OpenRelay(ctx context.Context, nodeID uint64) (rpc.CoordinatorService_RelayClient, error) {
	return rpc.NewCoordinatorServiceClient(network.Router.GetNodeConnection(nodeID)).Relay(ctx)
}

// Save is Config.Save.
func (network Network) Save(ctx context.Context, shard int, stream SaveStream) error {
	isLeader, err := network.Router.CallIfLeader(ctx, shard, func(ctx context.Context) error {
		return network.LocalShards.Save(localSaveCall{ctx: ctx, stream: stream})
	})
	if isLeader {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := rpc.NewShardServiceClient(network.Router.GetLeaderConnection(shard)).Save(ctx)
	if err != nil {
		return err
	}
	go func() {
		for {
			request, err := stream.TakeRequest(ctx)
			if err != nil || call.Send(request) != nil {
				return // Recv reports the failure.
			}
			stream.WaitAfterRequest(request)
		}
	}()
	for {
		response, err := call.Recv()
		if err != nil {
			return err
		}
		if err := stream.HandleResponse(response); err != nil {
			return err
		}
	}
}

// localSaveCall is a Save call within one process.
type localSaveCall struct {
	grpc.ServerStream
	ctx    context.Context
	stream SaveStream
}

func (call localSaveCall) Context() context.Context { return call.ctx }

func (call localSaveCall) Recv() (*pb.SaveRequest, error) { return call.stream.TakeRequest(call.ctx) }

func (call localSaveCall) Send(response *pb.SaveResponse) error {
	return call.stream.HandleResponse(response)
}
