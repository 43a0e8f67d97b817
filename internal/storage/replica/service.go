package replica

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/consensus"
)

type service struct {
	rpc.UnimplementedReplicationServiceServer
	host *Host
}

func (s *service) Deliver(stream rpc.ReplicationService_DeliverServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	header := request.GetHeader()
	if err := s.checkHeader(header); err != nil {
		return err
	}
	var handle func(*pb.DeliverRequest)
	if header.Shard == reportShard {
		handle = func(request *pb.DeliverRequest) { s.host.router.setReport(header.From, request.Report) }
		defer s.host.router.setReport(header.From, nil)
	} else {
		group, err := s.findGroup(header.Shard)
		if err != nil {
			return err
		}
		handle = func(request *pb.DeliverRequest) {
			group.events.push(func(core *consensus.Core) {
				for _, message := range request.Messages {
					core.HandleMessage(message)
				}
			})
		}
		defer group.events.push(func(core *consensus.Core) { core.HandleDisconnect(header.From) })
	}
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		handle(request)
	}
}

func (s *service) checkHeader(header *pb.StreamHeader) error {
	nodeID, layout := s.host.config.NodeID, s.host.layout
	switch {
	case header.GetProtocolVersion() != protocolVersion:
		return status.Errorf(codes.FailedPrecondition, "node %d speaks replication protocol %d, not %d", nodeID, protocolVersion, header.GetProtocolVersion())
	case !proto.Equal(header.Layout, layout):
		return status.Errorf(codes.FailedPrecondition, "node %d has %s, but node %d has %s", nodeID, describeLayout(layout), header.From, describeLayout(header.Layout))
	case header.To != nodeID:
		return status.Errorf(codes.FailedPrecondition, "the address given in --peers for node %d belongs to node %d", header.To, nodeID)
	case header.From == nodeID || !slices.Contains(layout.NodeIds, header.From):
		return status.Errorf(codes.FailedPrecondition, "node %d is not a peer of node %d", header.From, nodeID)
	}
	return nil
}

func (s *service) FetchCheckpoint(stream rpc.ReplicationService_FetchCheckpointServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	group, err := s.findGroup(request.Shard)
	if err != nil {
		return err
	}
	return group.sendCheckpoint(stream.Context(), stream)
}

func (s *service) findGroup(shard int32) (*Group, error) {
	if group := s.host.GetGroup(int(shard)); group != nil {
		return group, nil
	}
	return nil, status.Errorf(codes.InvalidArgument, "shard %d is not placed on node %d", shard, s.host.config.NodeID)
}
