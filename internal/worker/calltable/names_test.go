package calltable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// confirmNames requires the request for the coordinator's confirmation, and returns the check that follows it.
func confirmNames(t *testing.T, table *Table, task *Task) *NameCheck {
	require.Len(t, table.TakeMessage().GetUndecidedResults(), 1)
	table.TakeActions(nil)
	table.ApplyControls(&pb.CoordinatorMessage{ConfirmedCallIds: []uint64{task.CallID}})
	actions := table.TakeActions(nil)
	require.Len(t, actions, 1)
	require.Equal(t, ActionCheckNames, actions[0].Kind)
	require.Empty(t, table.TakeRecords(0, 100))
	return actions[0].Check
}

// A new generation may follow a rollback that has lost the named child. The request need not show that child, so the
// recheck passes, although lockstep would refuse the response.
func TestNameIsJudgedAgainInANewGeneration(t *testing.T) {
	for _, isEqual := range []bool{false, true} {
		table := New(testLimits)
		task := addTasks(table, 1, Task{Generation: 1})[0]
		sendRequest(t, table, task)
		table.SetNamedChildren(task, []world.NamedChild{{ID: world.DeriveChildID("ada", 1, 0), Exists: true}})
		table.FinishCall(task, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_SUCCEEDED}, []byte("record"))
		first := confirmNames(t, table, task)
		table.FinishNameCheck(first, true)
		require.Len(t, table.TakeRecords(0, 100), 1)

		table.EndSession()
		recheck := &Task{Generation: 2, Recheck: true}
		table.AddTask(recheck)
		table.FinishRecheck(recheck, 0)
		require.Empty(t, table.TakeRecords(0, 100))
		second := confirmNames(t, table, task)
		require.EqualValues(t, 2, second.Generation)
		table.FinishNameCheck(first, true)
		require.Empty(t, table.TakeRecords(0, 100), "the check belongs to the earlier generation")
		table.FinishNameCheck(second, isEqual)
		require.Equal(t, isEqual, len(table.TakeRecords(0, 100)) == 1)
		require.Equal(t, isEqual, len(table.TakeMessage().GetDiscardedCallIds()) == 0)
	}
}
