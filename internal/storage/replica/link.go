package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/routing"
)

const (
	// streamHeaderVersion makes a server of the first release refuse this one.
	streamHeaderVersion = 2
	// reportShard is the shard number of a stream that carries reports.
	reportShard = -1
	// An attempt to reach a peer that is down fails without a packet, so these can be short.
	minReconnectDelay = 5 * time.Millisecond
	maxReconnectDelay = 25 * time.Millisecond
	// refusalDelay separates the attempts to reach a peer that is configured differently.
	refusalDelay = 2 * time.Second
)

var errRefusedByMajority = errors.New("a majority of the cluster refuses this server")

// Connection reaches one peer.
type Connection interface {
	grpc.ClientConnInterface
	// CheckSocket replaces the TCP connection that carries method unless it answers soon. It does not block.
	CheckSocket(method string)
}

// peerLinks opens the streams on which one node sends to the others. They are never relayed: a replica takes the
// end of a stream for the loss of its sender.
type peerLinks struct {
	nodeID        uint64
	layout        *pb.ClusterLayout
	getConnection func(nodeID uint64) Connection

	mutex sync.Mutex
	// refusals has the time at which each peer last refused this node's configuration.
	refusals map[uint64]time.Time
}

type deliverMethod func(
	rpc.ReplicationServiceClient, context.Context, ...grpc.CallOption,
) (rpc.ReplicationService_DeliverClient, error)

var (
	deliver        deliverMethod = rpc.ReplicationServiceClient.Deliver
	deliverEntries deliverMethod = rpc.ReplicationServiceClient.DeliverEntries
)

type sendFunc func(*pb.DeliverRequest) error

// streamSource sends requests until send fails or ctx ends.
type streamSource func(ctx context.Context, send sendFunc) error

// maintainStream keeps a stream to a peer open until ctx ends.
func (l *peerLinks) maintainStream(
	ctx context.Context, peerID uint64, shard int, method deliverMethod, source streamSource,
) error {
	client := rpc.NewReplicationServiceClient(l.getConnection(peerID))
	header := &pb.StreamHeader{
		ProtocolVersion: streamHeaderVersion, From: l.nodeID, To: peerID, Layout: l.layout, Shard: int32(shard),
	}
	runStream := func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := method(client, ctx)
		if err != nil {
			return err
		}
		// The pending receive notices the end of an idle stream, which is then reopened before a message is lost.
		result := make(chan error, 1)
		go func() {
			result <- stream.RecvMsg(&emptypb.Empty{})
			cancel()
		}()
		if stream.Send(&pb.DeliverRequest{Header: header}) == nil {
			_ = source(ctx, stream.Send) // A failed send ends the stream, whose status has the cause.
		}
		return <-result
	}
	for backoff := routing.NewBackoff(minReconnectDelay, maxReconnectDelay); ctx.Err() == nil; backoff.Wait(ctx) {
		switch failure := status.Convert(runStream()); failure.Code() {
		case codes.FailedPrecondition, codes.Unauthenticated:
			if err := l.recordRefusal(peerID, failure.Message()); err != nil {
				return err
			}
			contexts.Sleep(ctx, refusalDelay)
		case codes.Unimplemented: // Another version, whose refusal of Deliver has the better message.
			contexts.Sleep(ctx, refusalDelay)
		}
	}
	return nil
}

// recordRefusal returns an error once a majority of the nodes refuses this one.
// So a misconfigured server stops, and cannot stop the others.
func (l *peerLinks) recordRefusal(peerID uint64, reason string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.refusals, func(_ uint64, at time.Time) bool { return time.Since(at) > 2*refusalDelay })
	if _, isRepeated := l.refusals[peerID]; !isRepeated {
		slog.Error("a peer refuses this server", "peer", peerID, "reason", reason)
	}
	l.refusals[peerID] = time.Now()
	if len(l.refusals) > len(l.layout.NodeIds)/2 {
		return fmt.Errorf("%w: %s", errRefusedByMajority, reason)
	}
	return nil
}

// checkHeader refuses an incoming stream from a node that is configured differently.
func (l *peerLinks) checkHeader(header *pb.StreamHeader) error {
	switch {
	case !proto.Equal(header.GetLayout(), l.layout):
		return status.Errorf(codes.FailedPrecondition, "node %d has %s, but node %d has %s",
			l.nodeID, describeLayout(l.layout), header.GetFrom(), describeLayout(header.GetLayout()))
	case header.To != l.nodeID:
		return status.Errorf(codes.FailedPrecondition,
			"the address given in --peers for node %d belongs to node %d", header.To, l.nodeID)
	case header.From == l.nodeID || !slices.Contains(l.layout.NodeIds, header.From):
		return status.Errorf(codes.FailedPrecondition, "node %d is not a peer of node %d", header.From, l.nodeID)
	}
	return nil
}
