package routing

import (
	"context"
	"net"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/rpc"
	"outstep/internal/sockets"
)

// tunnelInterval separates a worker's offers of a tunnel. It also precedes the first, and outlasts an election.
const tunnelInterval = time.Second

// tunnelEnds has the servers that a worker connects. Either may be a relay on the same side of the partition.
type tunnelEnds struct {
	coordinatorID       uint64
	coordinator, leader *server
}

// listMissingLinks pairs the coordinator with each server that leads a shard for which the coordinator knows no leader.
func (tables *watchedTables) listMissingLinks() map[tunnelEnds]bool {
	tables.mutex.Lock()
	defer tables.mutex.Unlock()
	missing, coordinator := map[tunnelEnds]bool{}, tables.findLeaderWatch(0)
	if coordinator == nil {
		return nil
	}
	coordinatorID := tables.findNewestRoute(0).GetLeader()
	for shard, route := range coordinator.table.GetShards() {
		if route.HasLeader() {
			continue
		}
		if leader := tables.findLeaderWatch(shard); leader != nil && leader != coordinator {
			missing[tunnelEnds{coordinatorID, coordinator.server, leader.server}] = true
		}
	}
	return missing
}

// findLeaderWatch requires the mutex. It returns the shard's leader if that is streaming its table, or else a server
// that knows this leader, or nil.
func (tables *watchedTables) findLeaderWatch(shard int) (relay *tableWatch) {
	leader := tables.findNewestRoute(shard).GetLeader()
	for _, watch := range tables.watches {
		switch {
		case leader == 0 || watch.table == nil || watch.isIgnored:
		case watch.server.nodeID.Load() == leader:
			return watch
		case relay == nil && getRoute(watch.table, shard).GetLeader() == leader:
			relay = watch
		}
	}
	return relay
}

// NeedsTunnel reports whether this worker knows a shard's leader that the coordinator reaches only through a tunnel.
func (router *Router) NeedsTunnel() bool { return router.needsTunnel.Load() }

func (tables *watchedTables) offerTunnels(ctx context.Context) {
	offers := map[tunnelEnds]context.CancelFunc{}
	for ctx.Err() == nil {
		_, changed := tables.getLeader(0)
		missing := tables.listMissingLinks()
		tables.router.needsTunnel.Store(len(missing) > 0)
		for ends, cancel := range offers {
			if !missing[ends] {
				cancel()
				delete(offers, ends)
			}
		}
		for ends := range missing {
			if offers[ends] == nil {
				offers[ends] = ends.startOffers(ctx, tables.revalidate)
			}
		}
		contexts.Receive(ctx, changed)
	}
}

func (ends tunnelEnds) startOffers(ctx context.Context, revalidateTables func()) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for err := error(nil); contexts.Sleep(ctx, tunnelInterval); err = ends.carryTunnel(ctx) {
			if status.Code(err) != codes.AlreadyExists {
				revalidateTables() // An end may have become unreachable, so that a relay must replace it.
			}
		}
	}()
	return cancel
}

// carryTunnel returns codes.AlreadyExists to all workers but one. Only that one dials the leader.
func (ends tunnelEnds) carryTunnel(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := rpc.NewTunnelServiceClient(ends.coordinator.connection).OpenTunnel(
		metadata.AppendToOutgoingContext(ctx, tunnelNodeKey, strconv.FormatUint(ends.leader.nodeID.Load(), 10),
			targetKey, strconv.FormatUint(ends.coordinatorID, 10)))
	if err != nil {
		return err
	}
	firstChunk, err := stream.Recv()
	if err != nil {
		return err
	}
	socket, err := sockets.Dial(&net.Dialer{Timeout: probeTimeout}, ctx, "tcp", ends.leader.address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	if _, err := socket.Write(firstChunk.Value); err != nil {
		return err
	}
	copyTunnelBytes(stream, socket)
	return nil
}
