package worker

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/worker/calltable"
	"outstep/internal/world"
	"outstep/test/fixtures/virtualtime"
)

// newInputWithReferences returns an input of agent 0 whose values are all in shard 0.
func newInputWithReferences() inputcodec.Input {
	input := newTestInput()
	input.Private.Bytes = nil
	input.Neighbors = []world.Neighbor{{Agent: 2, State: world.State{Public: &world.Value{Step: 1}}}}
	return input
}

func sendTaskWithReferences(session *fakeSession, callID uint64) {
	session.sendTask(&pb.Task{CallId: callID}, newInputWithReferences())
}

func TestFetch_IsRetriedSharedAndCached(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		sendTaskWithReferences(session, 1)
		failing := receive(t, cluster.fetches)
		// A task requests all of its values at once, so its fetch from shard 1 shows that it awaits those of shard 0.
		input := newInputWithReferences()
		input.Neighbors = append(input.Neighbors, world.Neighbor{Agent: 3, State: input.Neighbors[0].State})
		session.sendTask(&pb.Task{CallId: 2}, input)
		receive(t, cluster.fetches).result <- nil
		failing.result <- errUnavailable
		fetch := receive(t, cluster.fetches)
		require.Len(t, fetch.request.Keys, 2)
		require.Equal(t, session.generation, fetch.request.Generation)
		fetch.result <- nil
		for callID := range uint64(3) {
			const additionalNeighbor = `,{"id":"d","x":0,"y":0,"public":[3,1,false]}`
			require.Contains(t, strings.Replace(receive(t, cluster.modelCalls).body, additionalNeighbor, "", 1),
				`"private":[0,3,true]},"neighbors":[{"id":"c","x":0,"y":0,"public":[2,1,false]}]`)
			sendTaskWithReferences(session, 3+callID)
		}
		require.Empty(t, cluster.fetches)
	})
}

// sendTaskWithOneReference sends a task whose call id is privateStep.
func sendTaskWithOneReference(session *fakeSession, privateStep world.Step) {
	input := newTestInput()
	input.Private = world.Value{Step: privateStep}
	session.sendTask(&pb.Task{CallId: uint64(privateStep)}, input)
}

func TestFetch_FailureIsReportedWithItsCause(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		for _, code := range []codes.Code{codes.NotFound, codes.FailedPrecondition, codes.Internal, codes.DataLoss} {
			sendTaskWithOneReference(session, world.Step(code))
			receive(t, cluster.fetches).result <- status.Error(code, "block 7 is corrupt")
			report := session.requireReport(uint64(code), pb.Outcome_OUTCOME_INPUT_UNAVAILABLE)
			require.Regexp(t, `agent "a", step 5: cannot fetch a value from shard 0: .*block 7 is corrupt`,
				report.Error)
		}
		requireNoEvent(t, cluster.fetches)
		require.Empty(t, cluster.modelCalls)
	})
}

func TestFetch_RefusedValueFailsOnlyTheTasksThatNeedIt(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		sendTaskWithOneReference(session, 1)
		first := receive(t, cluster.fetches)
		sendTaskWithOneReference(session, 2)
		sendTaskWithOneReference(session, 3)
		requireNoEvent(t, cluster.fetches) // Meanwhile both values join the next request.
		first.result <- nil
		receive(t, cluster.modelCalls)
		defer close(cluster.fetches) // The last fetch precedes the last model call.
		go func() {
			for fetch := range cluster.fetches {
				if slices.ContainsFunc(fetch.request.Keys, func(key *pb.ValueKey) bool { return key.Step == 2 }) {
					fetch.result <- status.Error(codes.DataLoss, "block 7 is corrupt")
				}
				close(fetch.result)
			}
		}()
		session.requireReport(2, pb.Outcome_OUTCOME_INPUT_UNAVAILABLE)
		require.Contains(t, receive(t, cluster.modelCalls).body, `"private":[0,3,true]`)
	})
}

func TestFetch_UnavailableShardIsReportedAndNoLongerAsked(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		sendTaskWithReferences(session, 1)
		fetch := receive(t, cluster.fetches)
		for range 3 {
			fetch.result <- errUnavailable
			fetch = receive(t, cluster.fetches)
		}
		report := session.requireReport(1, pb.Outcome_OUTCOME_INPUT_UNAVAILABLE)
		require.Regexp(t, `shard 0: no value within 10s: .*not the leader`, report.Error)
		fetch.result <- errUnavailable
		requireNoEvent(t, cluster.fetches)
	})
}

func TestFetch_UsesEveryVoterAndLeavesAFailingFollower(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.changeRouting(func() { cluster.route = &pb.ShardRoute{Leader: 1, Term: 1, Voters: []uint64{1, 2, 3}} })
		usedNodes := map[uint64]bool{}
		for workerCount := 0; len(usedNodes) < 3; workerCount++ {
			require.Less(t, workerCount, 90, "only nodes %v served values", usedNodes)
			cluster.startWorker(calltable.Limits{})
			sendTaskWithOneReference(receive(t, cluster.sessions), 1)
			fetch := receive(t, cluster.fetches)
			usedNodes[fetch.nodeID] = true
			if fetch.nodeID == 2 { // Node 3 does not respond.
				fetch.result <- errUnavailable
			}
			if fetch.nodeID != 1 {
				fetch = receive(t, cluster.fetches)
				require.EqualValues(t, 1, fetch.nodeID)
			}
			fetch.result <- nil
			receive(t, cluster.modelCalls)
		}
	})
}

// countMisses passes inputs through the cache of a one-slot worker, and returns the cache and the number of fetches.
func countMisses(valueBytes, inputCount int, drawKeys func(index int) []int) (cache *publicCache, missCount int) {
	cache, value := newPublicCache(getMinCacheBytes(1)), make([]byte, valueBytes)
	for index := range inputCount {
		keys := drawKeys(index)
		for _, agent := range keys {
			key := valueKey{agent: world.AgentIndex(agent)}
			if _, isCached := cache.Get(key); !isCached {
				cache.addValue(key, value)
				missCount++
			}
		}
		cache.finishInput(len(keys) * getEntryBytes(value))
	}
	return cache, missCount
}

func TestPublicCache_GrowsToACrowdButNotToATown(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	_, missCount := countMisses(3<<10, 15, func(int) []int { return random.Perm(3000) })
	require.Equal(t, 3000, missCount, "every agent sees the whole crowd")

	cache, missCount := countMisses(16<<10, 300, func(int) []int { return random.Perm(3000)[:200] })
	require.Less(t, missCount, 2*3000, "every agent sees a part of the crowd")
	cache.evictRun(0)
	require.Zero(t, cache.bytes)

	cache, _ = countMisses(16<<10, 2000, func(int) []int { return random.Perm(3000)[:5] })
	require.LessOrEqual(t, cache.bytes, getMinCacheBytes(1), "small groups")

	cache, _ = countMisses(3<<10, 15, func(step int) (keys []int) {
		for agent := range 3000 {
			keys = append(keys, 3000*step+agent)
		}
		return keys
	})
	require.Equal(t, minCachedInputCount*3000, cache.Len(), "values that never recur")
}
