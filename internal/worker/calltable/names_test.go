package calltable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

// A new generation may follow a rollback that has lost the named child. The request need not show that child, so the
// recheck passes, and the record is saved although lockstep would refuse the response.
func TestNameIsJudgedAgainInANewGeneration(t *testing.T) {
	table := New(testLimits)
	task := addTasks(table, 1, Task{Generation: 1})[0]
	sendRequest(t, table, task)
	table.HoldRecord(task)
	table.FinishCall(task, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_SUCCEEDED}, []byte("record"))
	table.TakeMessage()
	require.Empty(t, table.TakeRecords(0, 100))
	table.DecideNames(task, true)
	require.Len(t, table.TakeRecords(0, 100), 1)

	table.EndSession()
	recheck := &Task{Generation: 2, Recheck: true}
	table.AddTask(recheck)
	table.FinishRecheck(recheck, 0)
	require.Empty(knownbug.ExpectFailure(t), table.TakeRecords(0, 100))
}
