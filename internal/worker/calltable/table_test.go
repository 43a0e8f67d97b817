package calltable

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

var testLimits = Limits{SlotCount: 100, RequestBytes: 6400, QueuedBytes: 1000, UnacknowledgedBytes: 1000}

// takeCallIDs returns the calls of the new actions of one kind.
func takeCallIDs(table *Table, kind ActionKind) (ids []uint64) {
	for _, action := range table.TakeActions(nil) {
		if action.Kind == kind {
			ids = append(ids, action.Task.CallID)
		}
	}
	return ids
}

// addTasks adds count copies of template, with consecutive call ids.
func addTasks(table *Table, count int, template Task) (tasks []*Task) {
	for range count {
		tasks = append(tasks, new(template))
		table.AddTask(tasks[len(tasks)-1])
		template.CallID++
	}
	return tasks
}

func sendRequest(t *testing.T, table *Table, task *Task) {
	table.FinishLoad(task, task.RequestBytes)
	require.True(t, table.BeginCall(task, 0))
	table.MarkSent(task)
}

func TestRequestBytes_LimitUnsentRequestsButNotRunningCalls(t *testing.T) {
	table := New(testLimits)
	tasks := addTasks(table, 100, Task{RequestBytes: 3000})
	require.Equal(t, []uint64{0, 1}, takeCallIDs(table, ActionLoad))
	for _, task := range tasks[:98] {
		sendRequest(t, table, task)
		require.Equal(t, []uint64{task.CallID + 2}, takeCallIDs(table, ActionLoad))
	}
}

func TestRequestBytes_ShrinkToTheFetchedSize(t *testing.T) {
	table := New(testLimits)
	tasks := addTasks(table, 3, Task{RequestBytes: 6000})
	require.Equal(t, []uint64{0}, takeCallIDs(table, ActionLoad))
	table.FinishLoad(tasks[0], 400)
	require.Equal(t, []uint64{1}, takeCallIDs(table, ActionLoad))
}

func TestRequestBytes_OversizedRequestBlocksOnlyTheCallsOfItsRun(t *testing.T) {
	table := New(testLimits)
	sendRequest(t, table, addTasks(table, 1, Task{CallID: 9})[0])
	table.EndSession()
	table.TakeActions(nil)

	addTasks(table, 2, Task{CallID: 1, RequestBytes: 1 << 30})
	addTasks(table, 3, Task{CallID: 3, Run: 2, RequestBytes: 10})
	addTasks(table, 1, Task{CallID: 9, Recheck: true, RequestBytes: 1 << 30})
	require.Equal(t, []uint64{1, 3, 4, 5, 9}, takeCallIDs(table, ActionLoad))
}

func TestQueuedBytes_ExcessTasksAreReturnedAsCapacityBecomesFree(t *testing.T) {
	table := New(testLimits)
	tasks := addTasks(table, 6, Task{RequestBytes: 6400, QueuedBytes: 500})
	require.Equal(t, []uint64{3, 4, 5}, takeCallIDs(table, ActionRelease))
	require.Empty(t, table.TakeMessage().Reports)

	for index, expectedCount := range []int{1, 2} {
		sendRequest(t, table, tasks[index])
		table.TakeActions(nil)
		reports := table.TakeMessage().Reports
		require.Len(t, reports, expectedCount)
		require.Equal(t, pb.Outcome_OUTCOME_CANCELED, reports[0].Outcome)
	}
	require.Equal(t, map[uint64]int64{0: 3}, table.BuildAnnouncement().CallCounts)
}

func TestBarrier_WaitsUntilEachRequestHasBegunToBeWritten(t *testing.T) {
	table := New(testLimits)
	task := addTasks(table, 1, Task{})[0]
	table.ApplyControls(&pb.CoordinatorMessage{Barrier: 7})
	table.FinishLoad(task, 0)
	require.True(t, table.BeginCall(task, 0))
	require.Zero(t, table.TakeMessage().Barrier)
	table.MarkStarted(task)
	require.EqualValues(t, 7, table.TakeMessage().Barrier)
	table.ExpireBarrier(7)
	require.Empty(t, takeCallIDs(table, ActionRelease))
}

func TestExpireBarrier_InterruptsOnlyEarlierCallsWithoutAConnectionAndKeepsTheirResults(t *testing.T) {
	table := New(testLimits)
	tasks := addTasks(table, 2, Task{})
	for _, task := range tasks {
		table.FinishLoad(task, 0)
		require.True(t, table.BeginCall(task, 0))
	}
	table.MarkConnected(tasks[1])
	table.ApplyControls(&pb.CoordinatorMessage{Barrier: 1})
	addTasks(table, 1, Task{CallID: 2})
	table.ApplyControls(&pb.CoordinatorMessage{Barrier: 2})
	table.ExpireBarrier(1)
	require.Equal(t, []uint64{0}, takeCallIDs(table, ActionRelease))

	table.FinishCall(tasks[0], &pb.CallReport{}, []byte("record"))
	require.Len(t, table.TakeRecords(0, 1), 1)
}

func TestCallCounts_KeepOnlyTheLatestEndedRuns(t *testing.T) {
	table := New(testLimits)
	endRun := func(uid uint64) {
		addTasks(table, 1, Task{CallID: uid, Run: world.RunUID(uid)})
		table.ApplyControls(&pb.CoordinatorMessage{EndedRunUids: []uint64{uid}})
	}
	const restoredUID = 1000
	endRun(restoredUID)
	addTasks(table, 1, Task{CallID: 1001, Run: restoredUID})
	for uid := range uint64(pb.MaxEndedRunCount + 1) {
		endRun(uid)
	}
	counts := table.BuildAnnouncement().CallCounts
	require.Len(t, counts, pb.MaxEndedRunCount+1)
	require.Contains(t, counts, uint64(restoredUID))
}

func TestBuildBatches_SeparatesRunsAndGenerations(t *testing.T) {
	batches := BuildBatches([]Record{
		{Run: 1, Generation: 5, Bytes: []byte("a")}, {Run: 1, Generation: 5, Bytes: []byte("b")},
		{Run: 1, Generation: 6, Bytes: []byte("c")}, {Run: 2, Generation: 6, Bytes: []byte("d")},
	})
	require.Equal(t, []*pb.RecordBatch{
		{RunUid: 1, Generation: 5, Records: []byte("ab")},
		{RunUid: 1, Generation: 6, Records: []byte("c")},
		{RunUid: 2, Generation: 6, Records: []byte("d")},
	}, batches)
}

func TestRecord_WaitsOnlyForTheBatchedReportOfAShortCall(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasBatchedReport    bool
		latencyMicroseconds int64
		recordBytes         int
		isHeld              bool
	}{
		"short call":           {true, maxHeldLatencyMicroseconds - 1, 1, true},
		"long call":            {true, maxHeldLatencyMicroseconds, 1, false},
		"immediate report":     {false, 0, 1, false},
		"unacknowledged bytes": {true, 0, testLimits.UnacknowledgedBytes + 1, false},
	} {
		table := New(testLimits)
		takeSaveAction := func() bool {
			isSave := func(action Action) bool { return action.Kind == ActionSave }
			return slices.ContainsFunc(table.TakeActions(nil), isSave)
		}
		task := addTasks(table, 1, Task{HasBatchedReport: testCase.hasBatchedReport})[0]
		sendRequest(t, table, task)
		report := &pb.CallReport{LatencyMicroseconds: testCase.latencyMicroseconds}
		table.FinishCall(task, report, make([]byte, testCase.recordBytes))
		require.Equal(t, !testCase.isHeld, takeSaveAction(), name)
		table.TakeMessage()
		require.Equal(t, testCase.isHeld, takeSaveAction(), name)
		require.Equal(t, testCase.isHeld, table.TakeRecords(0, 1)[0].WasHeld, name)
	}
}

func TestUrgentTaskOvertakesTheOrdinaryTasksOfOtherRuns(t *testing.T) {
	limits := testLimits
	limits.SlotCount = 1
	table := New(limits)
	tasks := slices.Concat(addTasks(table, 1, Task{CallID: 0}), addTasks(table, 1, Task{CallID: 1, Run: 1}),
		addTasks(table, 2, Task{CallID: 2}), addTasks(table, 1, Task{CallID: 4, Run: 2, IsUrgent: true}),
		addTasks(table, 1, Task{CallID: 5, IsUrgent: true}))
	for _, task := range tasks {
		table.FinishLoad(task, 0)
	}
	for _, expectedID := range []uint64{0, 4, 1, 2, 3, 5} {
		require.Equal(t, []uint64{expectedID}, takeCallIDs(table, ActionCall))
		require.True(t, table.BeginCall(tasks[expectedID], 0))
		table.FinishCall(tasks[expectedID], &pb.CallReport{Outcome: pb.Outcome_OUTCOME_SUCCEEDED}, []byte{1})
	}
}
