package routing

import (
	"context"
	"net"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	"outstep/internal/contexts"
	"outstep/internal/rpc"
)

// tunnelInterval separates a worker's offers of a tunnel. It also precedes the first, and outlasts an election.
const tunnelInterval = time.Second

type tunnelEnds struct{ coordinator, leader *server }

// listMissingLinks pairs the coordinator with each server that leads a shard for which the coordinator knows no leader.
func (tables *watchedTables) listMissingLinks() map[tunnelEnds]bool {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	missing, coordinator := map[tunnelEnds]bool{}, tables.findLeaderWatch(0)
	if coordinator == nil {
		return nil
	}
	for shard, route := range coordinator.table.GetShards() {
		if route.HasLeader() {
			continue
		}
		if leader := tables.findLeaderWatch(shard); leader != nil && leader != coordinator {
			missing[tunnelEnds{coordinator.server, leader.server}] = true
		}
	}
	return missing
}

// findLeaderWatch requires the mutex. It returns nil unless the shard's leader is streaming its table.
func (tables *watchedTables) findLeaderWatch(shard int) *tableWatch {
	leader := tables.findNewestRoute(shard).GetLeader()
	for _, watch := range tables.watches {
		if leader != 0 && watch.table != nil && watch.server.nodeID.Load() == leader {
			return watch
		}
	}
	return nil
}

func (tables *watchedTables) offerTunnels(ctx context.Context) {
	offers := map[tunnelEnds]context.CancelFunc{}
	for ctx.Err() == nil {
		_, changed := tables.getLeader(0)
		missing := tables.listMissingLinks()
		for ends, cancel := range offers {
			if !missing[ends] {
				cancel()
				delete(offers, ends)
			}
		}
		for ends := range missing {
			if offers[ends] == nil {
				offers[ends] = ends.startOffers(ctx)
			}
		}
		contexts.Receive(ctx, changed)
	}
}

func (ends tunnelEnds) startOffers(ctx context.Context) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for contexts.Sleep(ctx, tunnelInterval) {
			ends.carryTunnel(ctx)
		}
	}()
	return cancel
}

// carryTunnel reports no error, because all workers but one are refused. Only that one dials the leader.
func (ends tunnelEnds) carryTunnel(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := rpc.NewTunnelServiceClient(ends.coordinator.connection).OpenTunnel(
		metadata.AppendToOutgoingContext(ctx, tunnelNodeKey, strconv.FormatUint(ends.leader.nodeID.Load(), 10)))
	if err != nil {
		return
	}
	firstChunk, err := stream.Recv()
	if err != nil {
		return
	}
	socket, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", ends.leader.address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	if _, err := socket.Write(firstChunk.Value); err == nil {
		copyTunnelBytes(stream, socket)
	}
}
