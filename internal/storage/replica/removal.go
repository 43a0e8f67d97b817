package replica

import (
	"context"
	"log/slog"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
	"outstep/internal/storage/placement"
)

// announceRemovals keeps contacting the addresses of removed servers until ctx ends. Such a server may restart on an
// old disk, know no current member, and continue an old history with other removed servers.
func (h *Host[M]) announceRemovals(ctx context.Context) error {
	senders := goroutineSet[uint64]{}
	defer senders.stopAll()
	for contexts.Sleep(ctx, placement.UpdateInterval) {
		addresses := h.getState().RemovedAddresses
		for id := range senders {
			if addresses[id] == "" {
				senders.stop(id)
			}
		}
		for id, address := range addresses {
			senders.start(ctx, id, func(ctx context.Context) { h.sendRemovalNotices(ctx, id, address) })
		}
	}
	return nil
}

func (h *Host[M]) sendRemovalNotices(ctx context.Context, nodeID uint64, address string) {
	connection, err := h.config.DialRemovedServer(ctx, nodeID, address)
	if err != nil {
		slog.Warn("cannot contact the address of a removed server", "server", nodeID, "error", err)
		return
	}
	client := rpc.NewReplicationServiceClient(connection)
	header := &pb.StreamHeader{From: h.config.NodeID, To: nodeID, Shard: reportShard}
	for ctx.Err() == nil {
		notice := &pb.DeliverRequest{Header: header, Report: h.getState().Report}
		// Failure is the normal case: the address is unused, or belongs to something else.
		_, _ = client.AnnounceRemoval(transport.WithAnyCluster(ctx), notice, grpc.WaitForReady(true))
		contexts.Sleep(ctx, placement.UpdateInterval)
	}
}

func (s *service[M]) AnnounceRemoval(_ context.Context, notice *pb.DeliverRequest) (*emptypb.Empty, error) {
	if err := s.host.links.checkHeader(notice.Header); err != nil {
		return nil, err
	}
	s.host.reporter.useCore(func(core *placement.Core) { core.HandleRemovalNotice(notice.Header.From, notice.Report) })
	s.host.reporter.isStale.Notify()
	return &emptypb.Empty{}, nil
}
