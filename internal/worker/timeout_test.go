package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
	"outstep/test/fixtures/virtualtime"
)

func TestAnExtensionRestartsTheTimeoutOfItsCallOnly(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const timeout = time.Minute
		_, session := startSession(t, calltable.Limits{})
		session.startCall(&pb.Task{CallId: 1, Agent: 1})
		session.startCall(&pb.Task{CallId: 2, Agent: 2})
		time.Sleep(timeout / 2)
		session.outgoing <- &pb.CoordinatorMessage{ExtendedCallIds: []uint64{1, 3}}
		extensionTime := time.Now()
		time.Sleep(timeout/2 - time.Second)
		session.requireReport(2, pb.Outcome_OUTCOME_FAILED)
		time.Sleep(timeout/2 - time.Second)
		require.Contains(t, session.requireReport(1, pb.Outcome_OUTCOME_FAILED).GetError(), "model.timeout")
		require.InDelta(t, timeout.Seconds(), time.Since(extensionTime).Seconds(), 1)
	})
}
