package routing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// maxReconnectDelay exceeds maxRetryDelay, because a thousand workers reconnect to one leader.
	maxReconnectDelay = 250 * time.Millisecond
	// revalidationFailureCount exceeds the failures that an ordinary failover causes.
	revalidationFailureCount = 8
)

// FollowLeader calls serve with one link to the shard's leader after another, until ctx ends.
// A link fails when the shard gets another leader.
func (router *Router) FollowLeader(ctx context.Context, shard int, description string, serve func(*Link) error) {
	router.forEachLeader(ctx, shard, description, func(ctx context.Context, leader uint64, description string) {
		router.followNode(ctx, leader, description, func() path { return path{} }, serve)
	})
}

// forEachLeader calls follow with a context that ends when the shard gets another leader, until ctx ends.
func (router *Router) forEachLeader(
	ctx context.Context, shard int, purpose string, follow func(ctx context.Context, leader uint64, description string),
) {
	for leader := router.waitForLeader(ctx, shard, 0); leader != 0; leader = router.waitForLeader(ctx, shard, 0) {
		leaderCtx, cancel := context.WithCancelCause(ctx)
		go router.cancelOnNewLeader(leaderCtx, shard, leader, cancel)
		follow(leaderCtx, leader, fmt.Sprintf("%s (shard %d, node %d)", purpose, shard, leader))
		cancel(nil)
	}
}

// followNode uses the result of selectPath, unless that is the zero path. Otherwise it sends nothing into a path that
// has not answered, since detecting its failure would take seconds.
//
// The exception is the first retry after a link was closed from the other end. The usual cause is a connection
// reset, after which a coordinator soon gives the worker's steps to others. So that retry reuses the path at once,
// and verifies it meanwhile.
func (router *Router) followNode(
	ctx context.Context, nodeID uint64, description string, selectPath func() path, serve func(*Link) error,
) {
	backoff, log := NewBackoff(minRetryDelay, maxReconnectDelay), failureLog{description: description}
	var current path
	var err error
	for failureCount, mayReuse := 1, false; ; failureCount++ {
		selected := selectPath()
		switch known, _ := router.getPath(nodeID); {
		case mayReuse:
			err = nil
		case selected.server != nil:
			current, err = selected, nil
		case (errors.Is(err, errUnresponsive) || errors.Is(err, ErrMoved)) && known.isRecent():
			current, err = known.path, nil // The search that ended the link has found its replacement.
		default:
			current, err = router.findPath(ctx, nodeID)
		}
		if err == nil {
			link, startTime := router.openLink(ctx, current), time.Now()
			if mayReuse {
				go link.verifyPath()
			}
			link.Fail(serve(link))
			err = context.Cause(link.ctx)
			hasWorked := !mayReuse || link.hasResponse() || time.Since(startTime) >= longAttempt
			mayReuse = hasWorked && status.Code(err) == codes.Unavailable && !errors.Is(err, errUnresponsive)
			if mayReuse && link.hasResponse() {
				backoff.Reset() // Frequent resets must not add up to the coordinator's reconnect timeout.
			}
		}
		if errors.Is(err, ErrMoved) && ctx.Err() == nil { // The links that serve a session inherit its cause.
			failureCount = 0
			continue
		}
		if !backoff.Wait(ctx) {
			return
		}
		log.recordFailure(err)
		if failureCount%revalidationFailureCount == 0 || current.server == nil {
			router.routes.revalidate()
		}
	}
}
