package coordinatorserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/schedule/coordinator"
)

func TestSendToSessions_SkipsASessionThatClosedInTheSameBatch(t *testing.T) {
	const closedID, openID = 1, 2
	open := &session{outbox: newOutbox(func() bool { return false })}
	driver := &driver{sessions: map[coordinator.SessionID]*session{openID: open}}
	calls := []coordinator.SessionCall{{Session: closedID, Call: 7}, {Session: openID, Call: 8}}
	driver.sendToSessions(&coordinator.Output{
		Tasks: []coordinator.Task{{Session: closedID}, {Session: openID}}, Confirms: calls, Cancels: calls,
		EndedSessions: []coordinator.EndedSession{{Session: closedID}},
	})
	require.Len(t, open.outbox.queued.tasks, 1)
	require.Equal(t, []uint64{8}, open.outbox.controls.ConfirmedCallIds)
	require.Equal(t, []uint64{8}, open.outbox.controls.CanceledCallIds)
}
