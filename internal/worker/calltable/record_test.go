package calltable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func finishCalls(t *testing.T, table *Table, uid world.RunUID, count, recordBytes int) {
	for _, task := range addTasks(table, count, Task{CallID: 100 * uint64(uid), Run: uid}) {
		sendRequest(t, table, task)
		table.FinishCall(task, &pb.CallReport{CallId: task.CallID}, make([]byte, recordBytes))
	}
}

func TestWithheldReports_AreReleasedAtThePaceOfTheAcknowledgments(t *testing.T) {
	table := New(testLimits)
	finishCalls(t, table, 1, 30, testLimits.UnacknowledgedBytes/10)
	require.Len(t, table.TakeMessage().Reports, 10)
	for range 20 {
		table.MarkSaved(table.TakeRecords(0, 1))
		require.Len(t, table.TakeMessage().Reports, 1)
	}
}

func TestPacedRun_DelaysNeitherTheRecordsNorTheReportsOfAnother(t *testing.T) {
	table := New(testLimits)
	table.SetPacedRuns(0, []uint64{1})
	finishCalls(t, table, 1, 30, testLimits.UnacknowledgedBytes/10)
	require.Len(t, table.TakeMessage().Reports, 10)
	finishCalls(t, table, 2, 1, 10)
	require.Len(t, table.TakeMessage().Reports, 1)
	require.Len(t, table.TakeRecords(0, 1<<20), 1)

	table.SetPacedRuns(0, nil)
	table.ResendRecords(table.TakePacedRecords(0, 1<<20))
	require.Len(t, table.TakePacedRecords(0, 1<<20), 30, "records stay in their queue when the pacing ends")
}
