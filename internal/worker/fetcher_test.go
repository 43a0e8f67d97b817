package worker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/worker/calltable"
	"outstep/internal/world"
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
	cluster, session := startSession(t, calltable.Limits{})
	sendTaskWithReferences(session, 1)
	sendTaskWithReferences(session, 2)
	receive(t, cluster.fetches).result <- errUnavailable
	fetch := receive(t, cluster.fetches)
	require.Len(t, fetch.request.Keys, 2)
	require.Equal(t, session.generation, fetch.request.Generation)
	fetch.result <- nil
	for callID := range uint64(3) {
		require.Contains(t, receive(t, cluster.modelCalls).body,
			`"private":[0,3,true]},"neighbors":[{"id":"c","x":0,"y":0,"public":[2,1,false]}]`)
		sendTaskWithReferences(session, 3+callID)
	}
	require.Empty(t, cluster.fetches)
}

// sendTaskWithOneReference sends a task whose call id is privateStep.
func sendTaskWithOneReference(session *fakeSession, privateStep world.Step) {
	input := newTestInput()
	input.Private = world.Value{Step: privateStep}
	session.sendTask(&pb.Task{CallId: uint64(privateStep)}, input)
}

func TestFetch_FailureIsReportedWithItsCause(t *testing.T) {
	cluster, session := startSession(t, calltable.Limits{})
	for _, code := range []codes.Code{codes.NotFound, codes.FailedPrecondition, codes.Internal, codes.DataLoss} {
		sendTaskWithOneReference(session, world.Step(code))
		receive(t, cluster.fetches).result <- status.Error(code, "block 7 is corrupt")
		report := session.requireReport(uint64(code), pb.Outcome_OUTCOME_INPUT_UNAVAILABLE)
		require.Regexp(t, `agent "a", step 5: cannot fetch a value from shard 0: .*block 7 is corrupt`, report.Error)
	}
	requireNoEvent(t, cluster.fetches)
	require.Empty(t, cluster.modelCalls)
}

func TestFetch_RefusedValueFailsOnlyTheTasksThatNeedIt(t *testing.T) {
	cluster, session := startSession(t, calltable.Limits{})
	sendTaskWithOneReference(session, 1)
	first := receive(t, cluster.fetches)
	sendTaskWithOneReference(session, 2)
	sendTaskWithOneReference(session, 3)
	requireNoEvent(t, cluster.fetches) // Meanwhile both values join the next request.
	first.result <- nil
	receive(t, cluster.modelCalls)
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
}

func TestFetch_UnavailableShardIsReportedAndNoLongerAsked(t *testing.T) {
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
}

func TestValueCache_EvictsByBytesAndHoldsTwoInputs(t *testing.T) {
	value := make([]byte, 1000)
	cache := newValueCache(3 * getEntryBytes(value))
	for step := range world.Step(5) {
		cache.addValue(valueKey{step: step}, value)
	}
	require.Equal(t, []valueKey{{step: 2}, {step: 3}, {step: 4}}, cache.Keys())

	cache.maxInputBytes = 4 * getEntryBytes(value)
	for step := range world.Step(20) {
		cache.addValue(valueKey{agent: 1, step: step}, value)
	}
	require.Equal(t, 8, cache.Len())
	cache.evictRun(0)
	require.Zero(t, cache.bytes)
}
