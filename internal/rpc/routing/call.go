package routing

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// GetNodeConnection returns a connection on which a server makes single attempts at calling nodeID. A call takes
// the path that last answered, without a probe. If that path is broken the call fails with UNAVAILABLE, and a
// search finds another for the next. As with any gRPC stream, read to its end or cancel its context.
func (router *Router) GetNodeConnection(nodeID uint64) grpc.ClientConnInterface {
	return routedConnection(func(ctx context.Context) (*Link, error) { return router.openCall(ctx, nodeID) })
}

// GetLeaderConnection is like GetNodeConnection for the leader of a shard. A call waits until a leader is known,
// and fails with UNAVAILABLE when the shard gets another.
func (router *Router) GetLeaderConnection(shard int) grpc.ClientConnInterface {
	return routedConnection(func(ctx context.Context) (*Link, error) {
		leader := router.waitForLeader(ctx, shard, 0)
		if leader == 0 {
			return nil, status.Errorf(codes.Unavailable, "shard %d has no known leader", shard)
		}
		link, err := router.openCall(ctx, leader)
		if err == nil {
			go router.cancelOnNewLeader(link.ctx, shard, leader, link.Fail)
		}
		return link, err
	})
}

// CallIfLeader calls call if this server is the shard's leader, and cancels it when the shard gets another.
func (router *Router) CallIfLeader(
	ctx context.Context, shard int, call func(context.Context) error,
) (isLeader bool, err error) {
	if leader, _ := router.routes.getLeader(shard); leader != router.selfID {
		return false, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go router.cancelOnNewLeader(ctx, shard, router.selfID, cancel)
	err = call(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return true, err
}

func (router *Router) openCall(ctx context.Context, nodeID uint64) (*Link, error) {
	known, exists := router.getPath(nodeID)
	if !exists && router.selfID == 0 { // A worker has no path to a node that it has not used yet.
		var err error
		known.path, err = router.findPath(ctx, nodeID)
		if err != nil {
			return nil, err
		}
	} else if !exists {
		return nil, status.Errorf(codes.Unavailable, "node %d has no peer %d", router.selfID, nodeID)
	}
	if known.isRelayed() {
		router.refreshPath(nodeID) // The direct path may work again.
	}
	link := router.openLink(ctx, known.path)
	link.SetResponsePending(true)
	return link, nil
}

// endCall releases the link of a call that has ended with err, and returns the error for the caller.
func (link *Link) endCall(err error) error {
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded:
		link.router.refreshPath(link.NodeID)
	case codes.Canceled:
		if cause := context.Cause(link.ctx); errors.Is(cause, errUnresponsive) || errors.Is(cause, errLeaderChanged) {
			err = cause
		} else if cause == nil {
			err = cmp.Or(link.path.server.connection.GetCloseError(), err)
		}
	}
	link.Fail(err)
	return err
}

// routedConnection opens a link for each call.
type routedConnection func(context.Context) (*Link, error)

func (open routedConnection) Invoke(
	ctx context.Context, method string, request, response any, options ...grpc.CallOption,
) error {
	link, err := open(ctx)
	if err != nil {
		return err
	}
	return link.endCall(link.Invoke(link.ctx, method, request, response, options...))
}

func (open routedConnection) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	link, err := open(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := link.NewStream(link.ctx, description, method, options...)
	if err != nil {
		return nil, link.endCall(err)
	}
	return &routedStream{ClientStream: stream, link: link, hasOneResponse: !description.ServerStreams}, nil
}

type routedStream struct {
	grpc.ClientStream
	link           *Link
	hasOneResponse bool
}

func (stream *routedStream) RecvMsg(message any) error {
	err := stream.ClientStream.RecvMsg(message)
	if err != nil || stream.hasOneResponse {
		return stream.link.endCall(err)
	}
	stream.link.RecordResponse()
	return nil
}
