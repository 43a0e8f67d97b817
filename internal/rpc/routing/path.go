package routing

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
)

const (
	probeTimeout = 1500 * time.Millisecond
	// relayDelay is how long a search probes only the direct path.
	relayDelay = 500 * time.Millisecond
	// directPathTimeout is how long a search still waits for the direct path after a relay has answered.
	// A session stays on its path, so a relay that won by chance would carry it for the rest of the run.
	directPathTimeout = 100 * time.Millisecond
	// A path that answered within pathValidity is not probed on behalf of another call.
	pathValidity = 250 * time.Millisecond
)

type path struct {
	nodeID uint64
	server *server
	// shardCount is as the node stated it.
	shardCount int
}

func (path path) isRelayed() bool { return path.server.nodeID.Load() != path.nodeID }

type knownPath struct {
	path
	answerTime time.Time
}

func (known knownPath) isRecent() bool { return time.Since(known.answerTime) < pathValidity }

// getPath returns the path that last answered. On a server, that is the direct one until a search finds another.
func (router *Router) getPath(nodeID uint64) (known knownPath, exists bool) {
	value, _ := router.paths.Load(nodeID)
	known, exists = value.(knownPath)
	return known, exists
}

// probeNode requests the table of nodeID through server, until it arrives or is refused or ctx ends.
// The answer needs neither a disk nor a quorum, so an overloaded node still passes.
func (router *Router) probeNode(ctx context.Context, nodeID uint64, server *server) (path, bool) {
	for backoff := NewBackoff(minRetryDelay, maxReconnectDelay); ; {
		startTime := time.Now()
		table, err := router.fetchTable(ctx, nodeID, server)
		if err == nil && table.GetNodeId() == nodeID {
			elapsed := int64(time.Since(startTime))
			server.roundTripTime.Store(min(elapsed, cmp.Or(server.roundTripTime.Load(), elapsed)))
			return path{nodeID, server, len(table.GetShards())}, true
		}
		if status.Code(err) != codes.Unavailable || !backoff.Wait(ctx) {
			return path{}, false
		}
	}
}

func (router *Router) fetchTable(ctx context.Context, nodeID uint64, server *server) (*pb.Routing, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, table, err := openTableStream(router.addTarget(ctx, nodeID), server, grpc.WaitForReady(true), buildNoEvidence)
	return table, err
}

// findPath returns a path that has just answered. Concurrent callers share one search, which outlives them.
func (router *Router) findPath(ctx context.Context, nodeID uint64) (path, error) {
	select {
	case result := <-router.startSearch(nodeID):
		return result.Val.(path), result.Err
	case <-ctx.Done():
		return path{}, context.Cause(ctx)
	}
}

func (router *Router) startSearch(nodeID uint64) <-chan singleflight.Result {
	return router.searches.DoChan(strconv.FormatUint(nodeID, 10), func() (any, error) {
		found, ok := router.searchPaths(nodeID)
		if !ok {
			return found, status.Errorf(codes.Unavailable, "node %d answers neither directly nor by relay", nodeID)
		}
		if previous, exists := router.getPath(nodeID); exists && !previous.isRelayed() && found.isRelayed() {
			router.routes.revalidate() // The node's own table is probably stale.
		}
		router.paths.Store(nodeID, knownPath{found, time.Now()})
		return found, nil
	})
}

// refreshPath starts a search for the sake of later calls, unless the node has just answered.
func (router *Router) refreshPath(nodeID uint64) {
	if known, _ := router.getPath(nodeID); !known.isRecent() {
		router.startSearch(nodeID)
	}
}

// searchPaths probes the direct path, and after relayDelay every relay. It omits that delay if the previous
// search found a relay, or if no server can be the node.
func (router *Router) searchPaths(nodeID uint64) (relayed path, ok bool) {
	ctx, cancel := context.WithTimeout(router.ctx, relayDelay+probeTimeout)
	defer cancel()
	servers := slices.Concat(router.getServers(), router.listTunnelServers())
	direct := slices.DeleteFunc(slices.Clone(servers), func(server *server) bool {
		id := server.nodeID.Load()
		return id != nodeID && id != 0
	})
	delay := relayDelay
	if previous, exists := router.getPath(nodeID); len(direct) == 0 || exists && previous.isRelayed() {
		delay = 0
	}
	answers := make(chan path, len(servers))
	for _, server := range servers {
		go func() {
			id := router.waitForNodeID(ctx, server)
			if id == nodeID || id != router.selfID && contexts.Sleep(ctx, delay) {
				if found, ok := router.probeNode(ctx, nodeID, server); ok {
					answers <- found
				}
			}
		}()
	}
	var directTimeout <-chan time.Time
	for {
		select {
		case found := <-answers:
			if !found.isRelayed() || len(direct) == 0 {
				return found, true
			}
			if !ok {
				relayed, ok, directTimeout = found, true, time.After(directPathTimeout)
				for _, server := range direct {
					server.connection.Reconnect()
				}
			}
		case <-directTimeout:
			return relayed, ok
		case <-ctx.Done():
			return relayed, ok
		}
	}
}
