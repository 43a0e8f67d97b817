package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
	"outstep/test/fixtures/virtualtime"
)

func TestSkippedTask_HasTheRecordOfAnEmptyResponseAndMakesNoCall(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.completeCall(&pb.Task{CallId: 1})
		expected := receive(t, cluster.saves).record
		expected.Latency, expected.Error = 0, []byte("failed")

		session.sendTask(&pb.Task{CallId: 2, SkipError: "failed"}, newTestInput())
		require.False(t, session.requireReport(2, pb.Outcome_OUTCOME_SUCCEEDED).MayBeBilled())
		require.Equal(t, expected, receive(t, cluster.saves).record)
		require.Empty(t, cluster.modelCalls)
	})
}
