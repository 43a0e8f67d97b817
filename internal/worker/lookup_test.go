package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
	"outstep/test/fixtures/virtualtime"
)

func TestLookup_EndsWithItsCallAndDelaysNoBarrier(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		_, session := startSession(t, calltable.Limits{})
		// The fake servers have no LookupService, so the worker repeats the lookup without end.
		session.startCall(&pb.Task{CallId: 1}).response <- `{"follows":["b"]}`
		requireNoEvent(t, session.reports)
		session.outgoing <- &pb.CoordinatorMessage{CanceledCallIds: []uint64{1}, Barrier: 1}
		require.True(t, session.requireReport(1, pb.Outcome_OUTCOME_CANCELED).MayBeBilled())
		require.EqualValues(t, 1, receive(t, session.barriers))
	})
}
