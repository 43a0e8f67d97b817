package query

import (
	"cmp"
	"context"

	"outstep/internal/pb"
)

// ReadInputs asks the replicas of shard 0.
func (cluster *Cluster) ReadInputs(ctx context.Context, request *pb.ReadInputsRequest) (*pb.ExternalInputList, error) {
	return readShard(ctx, cluster, 0, 0, func(ctx context.Context, reader shardReader) (*pb.ExternalInputList, error) {
		return reader.ReadInputs(ctx, request)
	})
}

// ScanInputs passes to visit, in pages, the run's inputs from firstIndex on that were saved before the scan.
func (cluster *Cluster) ScanInputs(
	ctx context.Context, run *pb.Run, firstIndex int32, visit func([]*pb.ExternalInput) error,
) error {
	for count := int32(0); ; {
		selection := &pb.ReadInputsRequest_FirstIndex{FirstIndex: firstIndex}
		page, err := cluster.ReadInputs(ctx,
			&pb.ReadInputsRequest{RunUid: run.GetUid(), MinCount: count, Selection: selection})
		if err != nil || len(page.GetInputs()) == 0 {
			return err
		}
		count, firstIndex = cmp.Or(count, page.GetTotalCount()), firstIndex+int32(len(page.GetInputs()))
		if err := visit(page.GetInputs()); err != nil || firstIndex >= count {
			return err
		}
	}
}

// HasSavedRecord reports whether a run with births has, or has inherited, an agent with id.
func (cluster *Cluster) HasSavedRecord(ctx context.Context, run *pb.Run, id string) (bool, error) {
	response, err := LookupService{Cluster: cluster}.FindAgents(ctx, &pb.FindAgentsRequest{
		RunUid: run.GetUid(), Ids: []string{id}, HasBirths: true, InheritedIdCount: run.GetSpec().GetInheritedIdCount(),
	})
	return err == nil && response.GetAgents()[0] >= 0, err
}

func (reader remoteReader) ReadInputs(
	ctx context.Context, request *pb.ReadInputsRequest,
) (*pb.ExternalInputList, error) {
	return reader.client.ReadInputs(ctx, request)
}
