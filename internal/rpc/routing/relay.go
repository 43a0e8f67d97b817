package routing

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	// targetKey has the id of the node that must serve a call. It is sent on direct paths too, so a server that
	// has moved to another's address relays the call instead of answering in its place.
	targetKey = "outstep-target-node"
	// visitedKey has the id of each node that has sent or relayed a call.
	visitedKey = "outstep-visited-node"
)

// addTarget replaces any earlier target, since ctx may descend from that of another link.
func (router *Router) addTarget(ctx context.Context, nodeID uint64) context.Context {
	previous, _ := metadata.FromOutgoingContext(ctx)
	return metadata.NewOutgoingContext(ctx, metadata.MD{
		targetKey:     {strconv.FormatUint(nodeID, 10)},
		visitedKey:    append(previous[visitedKey], strconv.FormatUint(router.selfID, 10)),
		tunnelNodeKey: previous[tunnelNodeKey],
	})
}

// GetRelayOptions returns the options with which a gRPC server forwards the calls that are meant for other nodes.
// Messages pass through as the unknown fields of an empty message. The streams of terminatedMethods reach the local
// handler instead, which must use GetTarget.
func (router *Router) GetRelayOptions(terminatedMethods ...string) []grpc.ServerOption {
	intercept := func(
		service any, client grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler,
	) error {
		if slices.Contains(terminatedMethods, info.FullMethod) {
			return handle(service, client)
		}
		return router.relayStream(service, client, info, handle)
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(router.relayUnary), grpc.ChainStreamInterceptor(intercept)}
}

// GetTarget returns the node for which the incoming call of ctx is meant.
func (router *Router) GetTarget(ctx context.Context) (nodeID uint64, err error) {
	target, _, err := router.getRelayTarget(ctx)
	return cmp.Or(target, router.selfID), err
}

// getRelayTarget returns 0 for a call that this node must serve, and otherwise the context of the next hop.
//
// No node forwards a call twice. So a probe that would close a loop fails, and its path is not adopted. If two nodes
// adopt each other simultaneously, the next call fails and makes both search again.
func (router *Router) getRelayTarget(ctx context.Context) (uint64, context.Context, error) {
	targets, self := metadata.ValueFromIncomingContext(ctx, targetKey), strconv.FormatUint(router.selfID, 10)
	if len(targets) == 0 || targets[0] == self {
		return 0, ctx, nil
	}
	target, err := strconv.ParseUint(targets[0], 10, 64)
	if err != nil {
		return 0, nil, status.Errorf(codes.InvalidArgument, "%s %.32q is not a node id", targetKey, targets[0])
	}
	visited := metadata.ValueFromIncomingContext(ctx, visitedKey)
	if slices.Contains(visited, self) {
		return 0, nil, status.Errorf(codes.Unavailable, "the path from node %s to node %d has a loop", self, target)
	}
	return target, metadata.NewOutgoingContext(ctx, metadata.MD{
		visitedKey: visited, tunnelNodeKey: metadata.ValueFromIncomingContext(ctx, tunnelNodeKey),
	}), nil
}

func (router *Router) relayUnary(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	target, ctx, err := router.getRelayTarget(ctx)
	if err != nil {
		return nil, err
	}
	if target == 0 {
		return handle(ctx, request)
	}
	response := &emptypb.Empty{}
	return response, router.GetNodeConnection(target).Invoke(ctx, info.FullMethod, request, response)
}

func (router *Router) relayStream(
	service any, client grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	// ctx ends when this function returns or a receive from the client fails.
	target, ctx, err := router.getRelayTarget(client.Context())
	if err != nil {
		return err
	}
	if target == 0 {
		return handle(service, client)
	}
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	next, err := router.GetNodeConnection(target).NewStream(ctx, description, info.FullMethod)
	if err != nil {
		return err
	}
	go func() {
		if errors.Is(copyMessages(next.SendMsg, client.RecvMsg), io.EOF) {
			_ = next.CloseSend() // always returns nil
		}
	}()
	if err := copyMessages(client.SendMsg, next.RecvMsg); !errors.Is(err, io.EOF) {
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
