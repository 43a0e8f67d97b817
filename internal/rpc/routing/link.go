package routing

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/rpc/inactivity"
)

// responseDelayBeforeProbe exceeds the delay of a SaveResponse and the interval of every heartbeat.
const responseDelayBeforeProbe = 750 * time.Millisecond

// sessionProbeTimeout is how long a session without heartbeats waits for its relay once another path has answered.
const sessionProbeTimeout = 300 * time.Millisecond

var (
	errLeaderChanged = status.Error(codes.Unavailable, "the shard has a new leader")
	errOtherCluster  = status.Error(codes.Unavailable, "the server does not serve this worker's cluster")
	errUnresponsive  = status.Error(codes.Unavailable, "the server does not answer")
)

// Link is a grpc.ClientConnInterface for one node. Calls on it must use Context or a descendant.
type Link struct {
	NodeID uint64
	// ShardCount is as the node stated it. A cluster that replaces another may have a different one.
	ShardCount int

	router *Router
	path   path
	ctx    context.Context
	cancel context.CancelCauseFunc

	probeTimer        *inactivity.Timer
	isResponsePending atomic.Bool
	responseCount     atomic.Uint64
	isSession         atomic.Bool
	// method is that of the latest call, or nil.
	method atomic.Pointer[string]
}

// openLink must be followed by Fail.
func (router *Router) openLink(ctx context.Context, path path) *Link {
	link := &Link{NodeID: path.nodeID, ShardCount: path.shardCount, router: router, path: path}
	link.ctx, link.cancel = context.WithCancelCause(router.addTarget(ctx, path.nodeID))
	link.probeTimer = inactivity.NewTimer(responseDelayBeforeProbe, link.handleDelay)
	if router.selfID == 0 { // Only a worker can lose a server to another cluster while its connection lasts.
		path.server.links.Store(link, nil)
		context.AfterFunc(link.ctx, func() { path.server.links.Delete(link) })
	}
	return link
}

// Context ends when the link fails.
func (link *Link) Context() context.Context { return link.ctx }

// GetRoundTripTime returns the duration of the fastest probe through the link's server, or 0 if there was none.
func (link *Link) GetRoundTripTime() time.Duration {
	return time.Duration(link.path.server.roundTripTime.Load())
}

// IsRelayed reports whether the link's connection leads to another server than its node.
func (link *Link) IsRelayed() bool { return link.path.isRelayed() }

// HasSocketTimeout is that of the link's transport.Connection.
func (link *Link) HasSocketTimeout(method string) bool {
	return link.path.server.connection.HasSocketTimeout(method)
}

// HasFailedSocketChecks is that of the link's transport.Connection.
func (link *Link) HasFailedSocketChecks(method string) bool {
	return link.path.server.connection.HasFailedSocketChecks(method)
}

// LeadsShard reports whether the link's node is the shard's leader.
func (link *Link) LeadsShard(shard int) bool {
	leader, _ := link.router.routes.getLeader(shard)
	return leader == link.NodeID
}

// Fail ends every call on the link. The first cause becomes that of Context.
func (link *Link) Fail(cause error) {
	link.cancel(cause)
	link.probeTimer.Stop()
}

func (link *Link) String() string {
	if link.path.isRelayed() {
		return fmt.Sprintf("node %d through %s", link.NodeID, link.path.server.address)
	}
	return fmt.Sprintf("node %d at %s", link.NodeID, link.path.server.address)
}

// Invoke implements grpc.ClientConnInterface.
func (link *Link) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	link.method.Store(&method)
	return link.path.server.connection.Invoke(ctx, method, request, response, options...)
}

// NewStream implements grpc.ClientConnInterface.
func (link *Link) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	link.method.Store(&method)
	return link.path.server.connection.NewStream(ctx, description, method, options...)
}

// SetResponsePending restarts or ends the wait for a response. While one is overdue the path is probed. So a link to
// an unresponsive node fails, and one to a slow node stays: resending to an overloaded leader would add to its load.
func (link *Link) SetResponsePending(isPending bool) {
	link.isResponsePending.Store(isPending)
	if isPending {
		link.probeTimer.Reset()
	} else {
		link.probeTimer.Stop()
	}
}

// RecordResponse follows each message of a stream on which the next one is due at once, if only as a heartbeat.
func (link *Link) RecordResponse() {
	link.responseCount.Add(1)
	link.SetResponsePending(true)
}

func (link *Link) hasResponse() bool { return link.responseCount.Load() > 0 }

func (link *Link) handleDelay() {
	responseCount := link.responseCount.Load()
	if known, _ := link.router.getPath(link.NodeID); known.path != link.path || !known.isRecent() {
		link.verifyPath()
	}
	if link.ctx.Err() != nil || !link.isResponsePending.Load() || link.responseCount.Load() != responseCount {
		return
	}
	// The node is up, but the probe says nothing about the call's own TCP connection.
	if method := link.method.Load(); method != nil {
		link.path.server.connection.CheckSocket(*method)
	}
	link.probeTimer.Reset()
}

// verifyPath fails the link unless its path answers. A response on the link itself counts, because a probe uses
// another socket, which an overloaded server may read much later.
func (link *Link) verifyPath() {
	responseCount := link.responseCount.Load()
	found, err := link.router.findPath(link.ctx, link.NodeID)
	if err == nil && found != link.path && link.path.isRelayed() {
		// Another path answered first, but this relay may work too. The link fails only if its own probe does.
		timeout := probeTimeout
		if link.isSession.Load() {
			timeout = sessionProbeTimeout + link.GetRoundTripTime()
		}
		ctx, cancel := context.WithTimeout(link.ctx, timeout)
		defer cancel()
		found, _ = link.router.probeNode(ctx, link.NodeID, link.path.server)
	}
	if found != link.path && link.responseCount.Load() == responseCount {
		link.Fail(errUnresponsive)
	}
}
