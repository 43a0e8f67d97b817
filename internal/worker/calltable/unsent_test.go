package calltable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func pushCalls(unsent *unsentQueue, uid world.RunUID, count, recordBytes int) (calls []*call) {
	record := make([]byte, recordBytes)
	for range count {
		added := &call{Task: &Task{Run: uid}, record: record}
		unsent.pushCall(added)
		calls = append(calls, added)
	}
	return calls
}

func TestUnsentQueue_ARecordWaitsForOneTurnOfAnotherRunsBacklog(t *testing.T) {
	var unsent unsentQueue
	pushCalls(&unsent, 1, 1000, turnBytes)
	for range 10 {
		small := pushCalls(&unsent, 2, 1, 100)[0]
		require.Contains(t, [...]bool{unsent.popCall() == small, unsent.popCall() == small}, true)
	}
}

func TestUnsentQueue_RunsWithBacklogsShareTheBytesEqually(t *testing.T) {
	var unsent unsentQueue
	for uid, recordBytes := range []int{1000, 50_000, 1 << 20} {
		pushCalls(&unsent, world.RunUID(uid), (100<<20)/recordBytes, recordBytes)
	}
	var sentBytes [3]int
	for sentBytes[0]+sentBytes[1]+sentBytes[2] < 90<<20 {
		sent := unsent.popCall()
		sentBytes[sent.Run] += len(sent.record)
	}
	require.InDeltaSlice(t, []int{30 << 20, 30 << 20, 30 << 20}, sentBytes[:], 1<<20)
}

func TestUnsentQueue_KeepsTheOrderOfEachRunThroughAReturn(t *testing.T) {
	var unsent unsentQueue
	expected := [][]*call{pushCalls(&unsent, 0, 9, 30_000), pushCalls(&unsent, 1, 2, 10)}
	var taken []*call
	for range 7 {
		taken = append(taken, unsent.popCall())
	}
	unsent.returnCalls(taken)
	for !unsent.isEmpty() {
		sent := unsent.popCall()
		require.Same(t, expected[sent.Run][0], sent)
		expected[sent.Run] = expected[sent.Run][1:]
	}
	require.Equal(t, [][]*call{{}, {}}, expected)
	require.Empty(t, unsent.byRun)
}
