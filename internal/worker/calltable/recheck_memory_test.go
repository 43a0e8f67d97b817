package calltable

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueuedBytes_LimitRechecksToo(t *testing.T) {
	table := New(testLimits)
	tasks := addTasks(table, 6, Task{})
	for _, task := range tasks {
		sendRequest(t, table, task)
	}
	table.EndSession()
	for _, task := range tasks {
		table.AddTask(&Task{CallID: task.CallID, Recheck: true, RequestBytes: 6400, QueuedBytes: 500})
	}
	require.LessOrEqual(t, table.queuedBytes, testLimits.QueuedBytes)
}
