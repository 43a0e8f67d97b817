package routing

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/test/fixtures/loopback"
	"outstep/test/fixtures/virtualtime"
)

func TestFollowLeader_MovesToANewLeader(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 3)
		links := cluster.startWorker(1, 2, 3)
		first := receiveLink(t, links, 1, false)
		cluster.nodes[3].setRoutes(&pb.ShardRoute{Leader: 2, Term: 11})
		receiveLink(t, links, 2, false)
		require.ErrorIs(t, context.Cause(first.Context()), errLeaderChanged)
	})
}

func TestFollowLeader_KeepsASlowLeaderThatNobodyKnows(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 3)
		link := receiveLink(t, cluster.startWorker(1, 2, 3), 1, false)
		cluster.setRoutes(&pb.ShardRoute{Term: 11})
		time.Sleep(2*responseDelayBeforeProbe + relayDelay + probeTimeout)
		require.NoError(t, link.Context().Err())
	})
}

func TestFollowLeader_NeedsNeitherATableNorAProbeAfterAReset(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		links := cluster.startWorker(1)
		receiveLink(t, links, 1, false)
		cluster.nodes[1].withholdsTables.Store(true)
		cluster.getProxy(workerID, 1).ResetConnections()
		receiveLink(t, links, 1, false)
	})
}

func TestFollowLeader_KeepsALinkThatRespondsDuringAFailedProbe(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		link := receiveLink(t, cluster.startWorker(1), 1, false)
		cluster.nodes[1].withholdsTables.Store(true)
		go func() {
			for contexts.Sleep(t.Context(), responseDelayBeforeProbe/10) {
				link.RecordResponse()
			}
		}()
		link.verifyPath()
		require.NoError(t, context.Cause(link.Context()))
	})
}

func TestFollowLeader_BacksOffOnlyFromLinksWithoutAResponse(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		router := startCluster(t, 1).nodes[1].router
		// countLinks stops at maxCount links or after timeout.
		countLinks := func(hasResponse bool, maxCount int, timeout time.Duration) (linkCount int) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			router.FollowLeader(ctx, 0, "test", func(link *Link) error {
				if hasResponse {
					link.RecordResponse()
				}
				linkCount++
				if linkCount == maxCount {
					cancel()
				}
				return status.Error(codes.Unavailable, "connection reset")
			})
			return linkCount
		}
		require.Equal(t, 100, countLinks(true, 100, 10*time.Second))
		require.Less(t, countLinks(false, 100, time.Second), 100)
	})
}

func TestFollowLeader_RelaysAroundAnUnresponsivePathAndStaysThere(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		for _, isReset := range []bool{false, true} {
			cluster := startCluster(t, 3)
			links, direct := cluster.startWorker(1, 2, 3), cluster.getProxy(workerID, 1)
			receiveLink(t, links, 1, false)
			direct.IsBlocked.Store(true)
			if isReset {
				direct.ResetConnections()
			}
			relayed := receiveLink(t, links, 1, true)
			direct.IsBlocked.Store(false)
			time.Sleep(2 * responseDelayBeforeProbe)
			require.NoError(t, relayed.Context().Err())

			relayed.Fail(nil)
			receiveLink(t, links, 1, false)
		}
	})
}

// The bulk connection is opened after the one that carries probes. Its keepalive alone would need 12 s.
func TestFollowLeader_ReplacesAnUnresponsiveSocketOfAnAnsweringNode(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		links := cluster.startWorker(1)
		receiveLink(t, links, 1, false)
		cluster.getProxy(workerID, 1).DropNewestConnection()
		dropTime := time.Now()
		receiveLink(t, links, 1, false)
		require.Less(t, time.Since(dropTime), 10*time.Second)
	})
}

func TestFollowLeader_ReachesALeaderThatIsNotListed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		receiveLink(t, startCluster(t, 3).startWorker(3), 1, true)
	})
}

// Node 1 stops responding with the highest term in its last table.
func TestFollowLeader_JoinsAClusterWithLowerTermsAndOtherShards(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 3)
		links := cluster.startWorker(1, 2, 3)
		require.Equal(t, 1, receiveLink(t, links, 1, false).ShardCount)
		for dialer := range uint64(4) {
			cluster.getProxy(dialer, 1).IsBlocked.Store(true)
		}
		cluster.setRoutes(&pb.ShardRoute{Leader: 2, Term: 1}, &pb.ShardRoute{})
		require.Equal(t, 2, receiveLink(t, links, 2, false).ShardCount)
	})
}

func BenchmarkFollowLeader_ReconnectAfterReset(b *testing.B) {
	cluster := startClusterOn(b, 3, loopback.Listen)
	links := cluster.startWorker(1, 2, 3)
	receiveLink(b, links, 1, false)
	for b.Loop() {
		b.StopTimer()
		time.Sleep(longAttempt)
		b.StartTimer()
		for id := range cluster.nodes {
			cluster.getProxy(workerID, id).ResetConnections()
		}
		receiveLink(b, links, 1, false)
	}
}
