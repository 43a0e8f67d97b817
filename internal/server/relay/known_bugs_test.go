package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/schedule/coordinator"
	"outstep/test/fixtures/knownbug"
)

func TestSessionTimeout_IsNotLongerForALateWorkerThatFreezes(t *testing.T) {
	var sessionErr error
	runFixture(t, func(f *fixture) {
		f.requireTimeout(f.startSession(localNodeID), coordinator.SessionTimeout)
		frozen := f.startSession(localNodeID)
		frozen.worker.isBlocked.Store(true)
		time.Sleep(2 * coordinator.SessionTimeout)
		sessionErr = frozen.ctx.Err()
	})
	require.Error(knownbug.ExpectFailure(t), sessionErr)
}
