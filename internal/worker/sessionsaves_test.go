package worker

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
	"outstep/test/fixtures/virtualtime"
)

func TestSessionSave_IsSentToTheLeaderOnceReturned(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.completeCall(&pb.Task{CallId: 1})
		first := receive(t, cluster.saves)
		require.NotNil(t, first.returnSave, "a small record travels in the session")
		first.returnSave()
		second := receive(t, cluster.saves)
		require.Nil(t, second.returnSave)
		require.Equal(t, first.record, second.record)
	})
}

func TestSessionSave_ExcludesALargeRecord(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		incompressible := make([]byte, maxSessionSaveBytes)
		_, _ = rand.Read(incompressible) // It never fails.
		response := fmt.Sprintf(`{"output":"%x"}`, incompressible)
		session.startCall(&pb.Task{CallId: 1}).response <- response
		require.Nil(t, receive(t, cluster.saves).returnSave)
	})
}

func TestSessionSave_IsSentToTheLeaderIfItGetsNoAnswer(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.completeCall(&pb.Task{CallId: 1})
		first := receive(t, cluster.saves)
		require.Eventually(t, func() bool { return len(cluster.saves) > 0 }, time.Minute, 10*time.Millisecond)
		second := <-cluster.saves
		require.NotNil(t, first.returnSave)
		require.Nil(t, second.returnSave)
		require.Equal(t, first.record, second.record)
		require.Empty(t, cluster.modelCalls)
	})
}

func TestSessionSave_ExcludesAPacedRun(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.outgoing <- &pb.CoordinatorMessage{PacedRuns: []*pb.PacedRuns{{RunUids: []uint64{testUID}}}}
		session.completeCall(&pb.Task{CallId: 1})
		require.Nil(t, receive(t, cluster.saves).returnSave)
	})
}
