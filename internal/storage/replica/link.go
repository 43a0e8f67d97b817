package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/routing"
	"outstep/internal/rpc/transport"
	"outstep/internal/storage/placement"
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
	// refusalLifetime is how long a refusal counts.
	refusalLifetime = 2 * refusalDelay
	// paddingInterval separates the reports that carry packetPadding.
	paddingInterval = 2 * time.Second
	// tlsLogInterval separates the log messages about one peer's failed TLS handshakes.
	tlsLogInterval = time.Minute
)

// packetPadding fills a jumbo frame. It opens every stream, and recurs on the socket that carries the heartbeats. So a
// path that drops full-size packets counts as broken, instead of sustaining a leader that can receive no record.
var packetPadding = bytes.Repeat([]byte("padding."), 9216/8)

var errRefusedByMajority = errors.New("a majority of the cluster refuses this server")

// Connection reaches one peer.
type Connection interface {
	grpc.ClientConnInterface
	// CheckSocket replaces the TCP connection that carries method unless it answers soon. It does not block.
	CheckSocket(method string)
}

// peerLinks opens the streams on which one node sends to the others. They are never relayed: a replica takes the
// end of a control stream for the loss of its sender.
type peerLinks struct {
	nodeID        uint64
	getConnection func(nodeID uint64) Connection
	getState      func() *placement.State
	adoptMap      func(*pb.ClusterMap)

	mutex sync.Mutex
	// refusals has each peer's latest refusal of this node's configuration.
	refusals map[uint64]refusal
	// hadLeaderWhileOutnumbered keeps a later election from stopping a server that a majority refuses.
	hadLeaderWhileOutnumbered bool
	// deniedAt is when a cluster last answered that this node is not a member.
	deniedAt time.Time
}

type refusal struct {
	receivedAt  time.Time
	isConfirmed bool
}

func (r refusal) isInForce() bool { return r.isConfirmed && isRecent(r.receivedAt) }

func isRecent(refusedAt time.Time) bool { return time.Since(refusedAt) <= refusalLifetime }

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
	if shard == reportShard {
		ctx = transport.WithAnyCluster(ctx)
	}
	runStream := func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := method(rpc.NewReplicationServiceClient(l.getConnection(peerID)), ctx)
		if err != nil {
			return err
		}
		// The pending receive notices the end of an idle stream, which is then reopened before a message is lost.
		result := make(chan error, 1)
		go func() {
			result <- stream.RecvMsg(&emptypb.Empty{})
			cancel()
		}()
		header := &pb.StreamHeader{
			ProtocolVersion: streamHeaderVersion, From: l.nodeID, To: peerID, Shard: int32(shard),
			Padding: packetPadding,
		}
		if stream.Send(&pb.DeliverRequest{Header: header}) == nil {
			_ = source(ctx, stream.Send) // A failed send ends the stream, whose status has the cause.
		}
		return <-result
	}
	tlsLog := rate.Sometimes{Interval: tlsLogInterval}
	for backoff := routing.NewBackoff(minReconnectDelay, maxReconnectDelay); ctx.Err() == nil; backoff.Wait(ctx) {
		failure := status.Convert(runStream())
		// gRPC keeps only the text of a connection's error.
		if shard == reportShard && strings.Contains(failure.Message(), "tls: ") {
			tlsLog.Do(func() { slog.Error("TLS to a peer fails", "peer", peerID, "error", failure.Message()) })
		}
		if err := l.handleFailure(ctx, peerID, failure); err != nil {
			return err
		}
	}
	return nil
}

// handleFailure delays the next attempt after a refusal. Its error is fatal.
func (l *peerLinks) handleFailure(ctx context.Context, peerID uint64, failure *status.Status) error {
	switch failure.Code() {
	case codes.FailedPrecondition, codes.Unauthenticated:
		if err := l.recordRefusal(peerID, failure.Message()); err != nil {
			return err
		}
		contexts.Sleep(ctx, refusalDelay)
	case codes.Unimplemented: // Another version, whose refusal of Deliver has the better message.
		contexts.Sleep(ctx, refusalDelay)
	case codes.PermissionDenied:
		l.recordDenial(failure)
		contexts.Sleep(ctx, placement.UpdateInterval)
	}
	return nil
}

// recordDenial handles the answer that this node has not been added yet, has been removed, or is in another
// cluster. No peer sends reports to a removed node, so that answer carries the map.
func (l *peerLinks) recordDenial(denial *status.Status) {
	for _, detail := range denial.Details() {
		if clusterMap, ok := detail.(*pb.ClusterMap); ok {
			l.adoptMap(clusterMap)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isRecent(l.deniedAt) && l.getState().Report.Map == nil {
		slog.Warn("the cluster does not accept this server", "reason", denial.Message())
	} else if !isRecent(l.deniedAt) && len(denial.Details()) == 0 {
		slog.Warn("a peer counts as down, and its log has the details", "reason", denial.Message())
	}
	l.deniedAt = time.Now()
}

// awaitsAddition reports whether a cluster has recently answered that this node is not a member.
func (l *peerLinks) awaitsAddition() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return isRecent(l.deniedAt)
}

// recordRefusal returns an error once a majority of the nodes refuses this one. So a misconfigured server stops, and
// cannot stop the others. Pending nodes do not count, since one command can add a misconfigured majority.
//
// A server that knows a leader of shard 0 is in a working cluster and never stops, even if most nodes have lost their
// disks and their settings. Nor does one with a Refusal, which has to keep explaining it. Only a repeated refusal
// counts, which leaves time to learn either. None counts on an empty server that waits to be added, because new servers
// may have different --peers and refuse each other until the cluster reaches them.
func (l *peerLinks) recordRefusal(peerID uint64, reason string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state, previous := l.getState(), l.refusals[peerID]
	awaitsAddition := state.Report.Map == nil && isRecent(l.deniedAt)
	current := refusal{receivedAt: time.Now(), isConfirmed: isRecent(previous.receivedAt) && !awaitsAddition}
	l.refusals[peerID] = current
	if current.isInForce() && !previous.isInForce() {
		slog.Error("a peer refuses this server", "peer", peerID, "reason", reason)
	}
	nodeCount, refusalCount := 0, 0
	for id := range state.Addresses {
		if placement.IsPending(state.Report.Map, id) {
			continue
		}
		nodeCount++
		if l.refusals[id].isInForce() {
			refusalCount++
		}
	}
	isOutnumbered := refusalCount > nodeCount/2
	l.hadLeaderWhileOutnumbered = isOutnumbered && (l.hadLeaderWhileOutnumbered || state.Routing.Shards[0].HasLeader())
	if isOutnumbered && !l.hadLeaderWhileOutnumbered && state.Refusal == nil {
		return fmt.Errorf("%w: %s", errRefusedByMajority, reason)
	}
	return nil
}

// checkHeader refuses an incoming stream that has reached the wrong node. A stream of reports is checked further by its
// content, and tells a refused sender why. A shard's stream just gets UNAVAILABLE.
func (l *peerLinks) checkHeader(header *pb.StreamHeader) error {
	switch clusterMap := l.getState().Report.Map; {
	case header.GetTo() != l.nodeID:
		return status.Errorf(codes.FailedPrecondition,
			"the address given in --peers for node %d belongs to node %d", header.GetTo(), l.nodeID)
	case header.From == l.nodeID:
		return status.Errorf(codes.FailedPrecondition, "two servers have --id %d", l.nodeID)
	case header.Shard == reportShard:
	case !placement.IsMember(clusterMap, header.From):
		return status.Errorf(codes.Unavailable, "node %d is not a peer of node %d", header.From, l.nodeID)
	}
	return nil
}
