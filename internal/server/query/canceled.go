package query

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
)

// CloseCanceledRun returns once no shard can save another record of a canceled run, so that its clocks are final.
//
// A cancellation changes only the catalog, so that it works while another shard is down. Records that workers have
// already sent can still be saved after it. The first reader that needs the end therefore closes each shard's
// generation. That must not hit a run which a rollback of the catalog has made active again. Such a run gets a new
// generation, so the run's state is read after the generations.
func (cluster *Cluster) CloseCanceledRun(ctx context.Context, run *pb.Run) error {
	for {
		shards, err := cluster.readAllShards(ctx, run, progressOptions{includesLineage: true})
		if err != nil {
			return err
		}
		var requests []*pb.ProposeRequest
		for shard, progress := range shards {
			if last := progress.FindGeneration(progress.GetGeneration()); last.GetId() != 0 && !last.GetClosed() {
				requests = append(requests, &pb.ProposeRequest{Shard: int32(shard), Command: &pb.Command{
					Kind: &pb.Command_CloseRun{CloseRun: &pb.CloseRun{RunUid: run.GetUid(), Generation: last.GetId()}},
				}})
			}
		}
		if len(requests) == 0 {
			return nil
		}
		current, err := cluster.GetRun(ctx, run.GetName())
		if err != nil {
			return err
		}
		if current.GetUid() != run.GetUid() || current.GetState() != pb.RunState_RUN_STATE_CANCELED {
			return status.Errorf(codes.Unavailable, "run %q was replaced during the read", run.GetName())
		}
		for _, request := range requests {
			propose := func(ctx context.Context, node shardReader) (*emptypb.Empty, error) {
				return node.Propose(ctx, request)
			}
			if _, err := readShard(ctx, cluster, int(request.GetShard()), 0, propose); err != nil {
				return err
			}
		}
	}
}

func (reader remoteReader) Propose(ctx context.Context, request *pb.ProposeRequest) (*emptypb.Empty, error) {
	return reader.client.Propose(ctx, request)
}
