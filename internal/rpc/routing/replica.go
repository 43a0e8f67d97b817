package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"outstep/internal/rpc/inactivity"
)

const (
	// followerTimeout bounds the delay that an unresponsive follower adds to a read. The leader then serves it.
	followerTimeout = 500 * time.Millisecond
	// A follower is used only if a probe takes at most maxExtraRoundTripTime longer than one of the leader.
	// CPU load can delay a single probe, so there are up to followerProbeCount.
	followerProbeCount    = 4
	maxExtraRoundTripTime = 20 * time.Millisecond
	// leaderPeriod is the time from a follower's failure to the next choice of a replica.
	leaderPeriod = 20 * time.Second
)

// FollowReplica is FollowLeader for reads that any replica can serve. It spreads its callers over the shard's voters.
// serve must run the timer while it waits for a message. A link to a follower fails when the timer expires.
func (router *Router) FollowReplica(
	ctx context.Context, shard int, description string, serve func(*Link, *inactivity.Timer) error,
) {
	for leader := router.waitForLeader(ctx, shard, 0); leader != 0; leader = router.waitForLeader(ctx, shard, 0) {
		chosen := router.chooseVoter(shard)
		leaderCtx, cancel := context.WithCancel(ctx)
		// A caller that chose the leader does not choose again. Otherwise every caller would end up on a follower.
		if chosen == nil || chosen.nodeID.Load() != leader {
			router.useFollower(ctx, chosen, leader, serve)
			time.AfterFunc(leaderPeriod, cancel)
		}
		router.FollowLeader(leaderCtx, shard, description, func(link *Link) error {
			return serve(link, inactivity.NewTimer(followerTimeout, func() {}))
		})
		cancel()
	}
}

// chooseVoter returns a random server that is a voter of the shard, or nil.
func (router *Router) chooseVoter(shard int) *server {
	voters, servers := router.routes.getVoters(shard), router.getServers()
	for _, index := range rand.Perm(len(servers)) {
		if server := servers[index]; slices.Contains(voters, server.nodeID.Load()) {
			return server
		}
	}
	return nil
}

// useFollower serves one link to follower, unless that is nil, unresponsive or distant.
func (router *Router) useFollower(
	ctx context.Context, follower *server, leader uint64, serve func(*Link, *inactivity.Timer) error,
) {
	if found, ok := router.probeFollower(ctx, follower, leader); ok {
		link := router.openLink(ctx, found)
		timer := inactivity.NewTimer(followerTimeout, func() { link.Fail(errUnresponsive) })
		link.Fail(serve(link, timer))
		timer.Stop()
	}
}

func (router *Router) probeFollower(ctx context.Context, follower *server, leader uint64) (found path, ok bool) {
	maxRoundTripTime := maxExtraRoundTripTime
	if known, exists := router.getPath(leader); exists {
		maxRoundTripTime += time.Duration(known.server.roundTripTime.Load())
	}
	for count := 0; follower != nil && !ok && count < followerProbeCount; count++ {
		probeCtx, cancel := context.WithTimeout(ctx, maxRoundTripTime)
		found, ok = router.probeNode(probeCtx, follower.nodeID.Load(), follower)
		cancel()
	}
	return found, ok
}
