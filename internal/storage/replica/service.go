package replica

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/rpc"
	"outstep/internal/storage/consensus"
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

// receiveStream reports only the end of a control stream as a disconnect. A live leader replaces the sockets of its
// entries when they stall, and followers that all forgot it then could elect another.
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
	if isControl {
		defer group.events.push(func(core *consensus.Core) { core.HandleDisconnect(header.From) })
	}
	return group.receiveMessages(header.From, stream)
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
	return group.sendCheckpoint(stream.Context(), stream)
}

func (s *service[M]) findGroup(shard int32) (*Group[M], error) {
	if group := s.host.GetGroup(int(shard)); group != nil {
		return group, nil
	}
	return nil, status.Errorf(codes.Unavailable, "shard %d has no replica on node %d", shard, s.host.config.NodeID)
}
