package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
)

const (
	protocolVersion = 1
	// reportShard is the shard number of a stream that carries reports.
	reportShard    = -1
	reconnectDelay = 20 * time.Millisecond
	// refusalDelay separates the attempts to reach a peer that is configured differently.
	refusalDelay = 2 * time.Second
	// maxQueuedMessages bounds the queue for a stalled peer. Raft's flow control bounds its bytes.
	maxQueuedMessages = 4096
	// A request ends with the message that brings its entries to requestBytes.
	requestBytes = 256 << 10
)

type deliverStream = rpc.ReplicationService_DeliverClient

// link is the source of what one stream carries.
type link interface {
	// pump sends until the stream fails or ctx ends.
	pump(ctx context.Context, stream deliverStream) error
}

// maintainStream keeps a stream to a peer open until ctx ends.
func (h *Host) maintainStream(ctx context.Context, peerID uint64, shard int, link link) error {
	header := &pb.StreamHeader{ProtocolVersion: protocolVersion, From: h.config.NodeID, To: peerID, Layout: h.layout, Shard: int32(shard)}
	for ctx.Err() == nil {
		delay := reconnectDelay
		if refusal := status.Convert(h.runStream(ctx, header, link)); isRefusal(refusal.Code()) {
			if err := h.recordRefusal(peerID, refusal.Message()); err != nil {
				return err
			}
			delay = refusalDelay
		}
		contexts.Sleep(ctx, delay)
	}
	return nil
}

func isRefusal(code codes.Code) bool {
	return code == codes.FailedPrecondition || code == codes.Unauthenticated
}

func (h *Host) runStream(ctx context.Context, header *pb.StreamHeader, link link) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := rpc.NewReplicationServiceClient(h.config.GetConnection(header.To)).Deliver(ctx)
	if err != nil {
		return err
	}
	if err = stream.Send(&pb.DeliverRequest{Header: header}); err == nil {
		err = link.pump(ctx, stream)
	}
	if errors.Is(err, io.EOF) {
		_, err = stream.CloseAndRecv()
	}
	return err
}

// recordRefusal returns an error once a majority of the nodes refuses this one.
// So a misconfigured server stops, and cannot stop the others.
func (h *Host) recordRefusal(peerID uint64, reason string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.DeleteFunc(h.refusals, func(_ uint64, at time.Time) bool { return time.Since(at) > 2*refusalDelay })
	if _, isRepeated := h.refusals[peerID]; !isRepeated {
		slog.Error("a peer refuses this server", "peer", peerID, "reason", reason)
	}
	h.refusals[peerID] = time.Now()
	if len(h.refusals) > len(h.config.NodeIDs)/2 {
		return fmt.Errorf("a majority of the cluster refuses this server: %s", reason)
	}
	return nil
}

// messageLink carries one shard's messages to one peer. It may drop them.
type messageLink struct {
	messages *queue[*pb.ReplicaMessage]
}

func newMessageLink() *messageLink {
	return &messageLink{messages: newQueue[*pb.ReplicaMessage]()}
}

func (l *messageLink) enqueue(message *pb.ReplicaMessage) {
	if l.messages.getLength() < maxQueuedMessages {
		l.messages.push(message)
	}
}

func (l *messageLink) pump(ctx context.Context, stream deliverStream) error {
	l.messages.take(nil) // What queued without a connection is stale.
	return l.messages.consume(ctx, func(messages []*pb.ReplicaMessage) error {
		first, size := 0, 0
		for i, message := range messages {
			for _, data := range message.Raft.GetEntryData() {
				size += len(data)
			}
			if size >= requestBytes || i+1 == len(messages) {
				if err := stream.Send(&pb.DeliverRequest{Messages: messages[first : i+1]}); err != nil {
					return err
				}
				first, size = i+1, 0
			}
		}
		return nil
	})
}
