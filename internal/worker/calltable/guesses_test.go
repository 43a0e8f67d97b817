package calltable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestGuessesAreReturnedWhileTooManyBytesAreHeld(t *testing.T) {
	table := New(testLimits)
	isAccepted := func(id uint64) bool {
		table.AddTask(&Task{CallID: id, Guessed: true})
		return len(table.TakeMessage().GetReports()) == 0
	}
	held := addTasks(table, 1, Task{Generation: 1, Guessed: true})[0]
	sendRequest(t, table, held)
	record := make([]byte, guessedBytesFactor*testLimits.UnacknowledgedBytes+1)
	table.FinishCall(held, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_SUCCEEDED}, record)
	require.Len(t, table.TakeMessage().GetReports(), 1)
	require.Empty(t, table.TakeRecords(0, 1))
	require.False(t, isAccepted(100))

	table.ApplyControls(&pb.CoordinatorMessage{ConfirmedCallIds: []uint64{held.CallID}})
	table.MarkSaved(table.TakeRecords(0, 1))
	require.True(t, isAccepted(101))
}
