package worker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
	"outstep/internal/world"
	"outstep/internal/world/delta"
	"outstep/test/fixtures/virtualtime"
)

// buildMemory returns a value of 10 KB whose first and last elements are given.
func buildMemory(first, last string) []byte {
	return fmt.Appendf(nil, `[%q,%s%q]`, first, strings.Repeat(`"a memory",`, 900), last)
}

func referToValue(step world.Step, value []byte) world.Value {
	return world.Value{Step: step, Digest: world.ComputeDigest(value)}
}

// sendStep sends a task of agent 0.
func (session *fakeSession) sendStep(step world.Step, private world.Value) {
	input := newTestInput()
	input.Private = private
	session.outgoing <- &pb.CoordinatorMessage{Tasks: []*pb.Task{{
		CallId: session.generation<<8 | uint64(step), RunUid: testUID, Step: int32(step),
		Generation: session.generation,
		Input:      &pb.Input{States: session.encoder.AppendInput(nil, testUID, testIDs, 0, input)},
	}}}
}

// answerCall checks the private value of the next request, and returns the record of a response with another.
func (cluster *fakeCluster) answerCall(expected, next []byte) *world.Record {
	cluster.t.Helper()
	call := receive(cluster.t, cluster.modelCalls)
	require.True(cluster.t, strings.Contains(call.body, `"private":`+string(expected)+"}"), "wrong private value")
	call.response <- `{"private":` + string(next) + "}"
	return &receive(cluster.t, cluster.saves).record
}

// answerFetch sends full and a delta for each pair of values, and returns the request's known step.
func (cluster *fakeCluster) answerFetch(full []byte, values ...[]byte) *int32 {
	cluster.t.Helper()
	fetch, chain := receive(cluster.t, cluster.fetches), &pb.DeltaChain{}
	for index := 1; index < len(values); index++ {
		encoded, _ := delta.Append(nil, values[index-1], values[index], world.ComputeDigest(values[index]), 1000)
		chain.Deltas = append(chain.Deltas, encoded)
	}
	fetch.response = &pb.FetchValuesResponse{Values: [][]byte{full}, Chains: map[uint32]*pb.DeltaChain{0: chain}}
	fetch.result <- nil
	return fetch.request.Keys[0].KnownStep
}

// startWithOwnResult returns a session whose worker has produced the private value own at step 5.
func startWithOwnResult(t *testing.T) (cluster *fakeCluster, session *fakeSession, own []byte) {
	cluster, session = startSession(t, calltable.Limits{})
	initial, own := buildMemory("one", "one"), buildMemory("own", "one")
	session.sendStep(5, world.Value{})
	require.Nil(t, cluster.answerFetch(initial))
	record := cluster.answerCall(initial, own)
	require.Less(t, len(world.AppendRecord(nil, record)), 100)
	require.Equal(t, referToValue(5, own), record.Private)
	resolved, err := delta.ApplyRecord(nil, world.Value{Bytes: initial}, record)
	require.NoError(t, err)
	require.Equal(t, own, resolved)
	return cluster, session, own
}

func TestPrivate_OwnSavedResultNeedsNoFetchEvenInTheNextSession(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session, own := startWithOwnResult(t)
		session.end <- errUnavailable
		receive(t, cluster.sessions).sendStep(9, referToValue(5, own))
		record := cluster.answerCall(own, buildMemory("own", "next"))
		require.EqualValues(t, 5, record.PrivateDelta.BaseStep)
		require.EqualValues(t, 2, record.PrivateDelta.Depth)
		require.Empty(t, cluster.fetches)
	})
}

func TestPrivate_OwnResultIsNotUsedWithoutProofThatItWasSaved(t *testing.T) {
	winner := buildMemory("win", "one")
	for name, reference := range map[string]world.Value{
		"another result won":                referToValue(5, winner),
		"the winner kept the earlier value": referToValue(3, winner),
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				cluster, session, _ := startWithOwnResult(t)
				session.sendStep(6, reference)
				require.Nil(t, cluster.answerFetch(winner))
				record := cluster.answerCall(winner, buildMemory("win", "next"))
				_, err := delta.ApplyRecord(nil, world.Value{Step: reference.Step, Bytes: winner}, record)
				require.NoError(t, err)
			})
		})
	}
}

func TestPrivate_WithoutADigestTheSavedDeltaDecides(t *testing.T) {
	for _, winner := range []string{"own", "other"} {
		t.Run(winner, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				cluster, session, _ := startWithOwnResult(t)
				initial, saved := buildMemory("one", "one"), buildMemory("own", "one")
				if winner == "other" {
					saved = buildMemory("one", "win")
				}
				session.sendStep(6, world.Value{Step: 5})
				require.Equal(t, new(int32(0)), cluster.answerFetch(nil, initial, saved))
				if winner == "other" {
					require.Nil(t, cluster.answerFetch(initial, initial, saved))
				}
				cluster.answerCall(saved, saved)
			})
		})
	}
}

func TestPrivate_FetchedValueIsTrustedOnlyInItsGeneration(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		for _, value := range [][]byte{buildMemory("before", "the rollback"), buildMemory("after", "the rollback")} {
			session.sendStep(5, world.Value{Step: 4})
			cluster.answerFetch(value)
			cluster.answerCall(value, value)
			session.sendStep(6, world.Value{Step: 4})
			require.Equal(t, world.Value{Step: 4}, cluster.answerCall(value, value).Private)
			session.end <- errUnavailable
			session = receive(t, cluster.sessions)
		}
	})
}

func TestPrivate_OlderVersionFetchesOnlyTheDeltasSince(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session, own := startWithOwnResult(t)
		latest := buildMemory("own", "three")
		session.sendStep(9, referToValue(8, latest))
		require.Equal(t, new(int32(5)), cluster.answerFetch(nil, own, buildMemory("own", "two"), latest))
		require.EqualValues(t, 4, cluster.answerCall(latest, buildMemory("own", "four")).PrivateDelta.Depth)
	})
}

func TestPrivate_OlderVersionThatLostIsReplacedByTheWholeChain(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session, _ := startWithOwnResult(t)
		winner, latest := buildMemory("win", "one"), buildMemory("win", "two")
		session.sendStep(9, world.Value{Step: 8})
		require.NotNil(t, cluster.answerFetch(nil, winner, latest))
		require.Nil(t, cluster.answerFetch(winner, winner, latest))
		cluster.answerCall(latest, latest)
	})
}

func TestPrivate_CorruptChainStartsNoCall(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.sendStep(9, world.Value{Step: 8})
		cluster.answerFetch(buildMemory("bad", "one"), buildMemory("one", "one"), buildMemory("one", "two"))
		report := session.requireReport(session.generation<<8|9, pb.Outcome_OUTCOME_INPUT_UNAVAILABLE)
		require.Contains(t, report.Error, "does not match its base")
	})
}

func TestPrivateCache_StillHitsWhenTheAgentsExceedIt(t *testing.T) {
	value := privateValue{Version: delta.NewFullVersion(world.Value{Bytes: make([]byte, 2000)})}
	cache, hitCount := newPrivateCache(1000*value.countBytes()), 0
	for call := range 22_000 {
		key := runAgent{agent: world.AgentIndex(call % 1100)}
		if cache.getValue(key).Bytes != nil {
			hitCount++
		}
		cache.setValue(key, value)
	}
	require.Len(t, cache.entries, 1000)
	require.Greater(t, hitCount, 11_000)
	cache.evictRun(0)
	require.Zero(t, cache.bytes)
}

func TestPrivate_EmptyChainFromAKnownStepIsNotNull(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session, own := startWithOwnResult(t)
		// A reference means the value as of its step, so the shard can reach the known step without passing a delta.
		session.sendStep(9, world.Value{Step: 8})
		require.NotNil(t, cluster.answerFetch(nil))
		require.Nil(t, cluster.answerFetch(own))
		cluster.answerCall(own, own)
	})
}

func TestPrivate_WholeValueWithAnotherDigestStartsNoCall(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.sendStep(9, referToValue(8, buildMemory("one", "one")))
		cluster.answerFetch(buildMemory("bad", "one"))
		session.requireReport(session.generation<<8|9, pb.Outcome_OUTCOME_INPUT_UNAVAILABLE)
	})
}
