package transport

import (
	"context"
	"errors"
	"io"
	"math"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

const targetKey = "outstep-target-node"

// WithTarget makes the server that receives a streaming RPC forward it to nodeID, unless it is that node.
func WithTarget(ctx context.Context, nodeID uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, targetKey, strconv.FormatUint(nodeID, 10))
}

// NewGRPCServer returns a server that authenticates every RPC and relays streams to peers.
func NewGRPCServer(security Security, nodeID uint64, peers *Peers) *grpc.Server {
	interceptUnary := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := security.authenticate(ctx); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	}
	interceptStream := func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if err := security.authenticate(stream.Context()); err != nil {
			return err
		}
		target := getHeader(stream.Context(), targetKey)
		targetID, _ := strconv.ParseUint(target, 10, 64) // a malformed target names no peer
		if target == "" || targetID == nodeID {
			return handle(service, stream)
		}
		connection := peers.GetConnection(targetID)
		if connection == nil {
			return status.Errorf(codes.Unavailable, "node %d has no peer %q to relay to", nodeID, target)
		}
		return relayStream(stream, connection, info.FullMethod)
	}
	return grpc.NewServer(
		grpc.UnaryInterceptor(interceptUnary),
		grpc.StreamInterceptor(interceptStream),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.StaticStreamWindowSize(serverStreamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		// Off; see monitoredConnection. TCP keepalive removes the connections of lost clients.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: math.MaxInt64}),
	)
}

func (security Security) authenticate(ctx context.Context) error {
	if !security.IsAuthorized(getHeader(ctx, authorizationKey)) {
		return status.Error(codes.Unauthenticated, "the token is missing or wrong: set OUTSTEP_TOKEN or pass --token-file")
	}
	return nil
}

func getHeader(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[0]
	}
	return ""
}

// relayStream copies messages in both directions, as the unknown fields of an
// empty message. It forwards no metadata, so a stream is relayed at most once.
func relayStream(client grpc.ServerStream, connection *grpc.ClientConn, method string) error {
	// client.Context() ends when this function returns or a receive from the client fails.
	target, err := connection.NewStream(client.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	go func() {
		if errors.Is(copyMessages(target.SendMsg, client.RecvMsg), io.EOF) {
			_ = target.CloseSend() // always returns nil
		}
	}()
	if err := copyMessages(client.SendMsg, target.RecvMsg); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func copyMessages(send, receive func(message any) error) error {
	for {
		message := &emptypb.Empty{}
		if err := receive(message); err != nil {
			return err
		}
		if err := send(message); err != nil {
			return err
		}
	}
}
