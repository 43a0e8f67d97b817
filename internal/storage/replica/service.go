package replica

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/rpc"
	"outstep/internal/storage/statemachine"
)

type service[M statemachine.StateMachine] struct {
	rpc.UnimplementedReplicationServiceServer
	host *Host[M]
}

func (s *service[M]) Deliver(stream rpc.ReplicationService_DeliverServer) error {
	return s.receiveStream(stream, true)
}

func (s *service[M]) DeliverEntries(stream rpc.ReplicationService_DeliverEntriesServer) error {
	return s.receiveStream(stream, false)
}

func (s *service[M]) receiveStream(stream rpc.ReplicationService_DeliverServer, isControl bool) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	header := request.GetHeader()
	if err := s.host.links.checkHeader(header); err != nil {
		return err
	}
	if header.Shard == reportShard {
		return s.host.reporter.receiveReports(header.From, stream)
	}
	group, err := s.findGroup(header.Shard)
	if err != nil {
		return err
	}
	return group.receiveMessages(header.From, stream, isControl)
}

func (s *service[M]) FetchCheckpoint(stream rpc.ReplicationService_FetchCheckpointServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	group, err := s.findGroup(request.Shard)
	if err != nil {
		return err
	}
	return group.sendCheckpoint(stream.Context(), stream, request.GetAcceptsDamage())
}

func (s *service[M]) findGroup(shard int32) (*Group[M], error) {
	if group := s.host.GetGroup(int(shard)); group != nil {
		return group, nil
	}
	return nil, status.Errorf(codes.Unavailable, "shard %d has no replica on node %d", shard, s.host.config.NodeID)
}
