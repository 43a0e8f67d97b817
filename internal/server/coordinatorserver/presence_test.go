package coordinatorserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
)

func TestListCrashedWorkers_RequiresADepartureAndNoRemainingConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crashed, relayed, reconnected, reconnecting, unknown = 1, 2, 3, 4, 5
		first, second, restarted := newPresenceTable(), newPresenceTable(), newPresenceTable()
		for _, id := range []uint64{crashed, relayed, reconnected} {
			first.addStream(id)
			first.removeStream(id)
		}
		second.addStream(relayed)
		first.addStream(reconnected)
		first.addStream(reconnecting)
		time.Sleep(dispatch.MaxReconnectTimeout)
		first.removeStream(reconnecting)

		answers := map[uint64]*pb.WorkerPresence{}
		for index, table := range []*presenceTable{first, second, restarted} {
			answers[uint64(index)] = table.findWorkers([]uint64{crashed, relayed, reconnected, reconnecting, unknown})
		}
		require.Equal(t, []uint64{crashed}, listCrashedWorkers(answers))
	})
}

func TestPollAwaitedWorkers_ReportsNoWorkerThatIsLikelyAlive(t *testing.T) {
	const rosterSize = 4
	for name, test := range map[string]struct {
		// Server 1 has lost awaitedIDs. Server 2 has relayedIDs, and answers only the first query.
		awaitedIDs, relayedIDs         []uint64
		hasSlowServer, isCrashExpected bool
	}{
		"one worker has left":            {[]uint64{1}, nil, false, true},
		"most workers have left":         {[]uint64{1, 2, 3}, nil, false, false},
		"a relay misses some queries":    {[]uint64{1}, []uint64{1}, false, false},
		"a server never answers in time": {[]uint64{1}, nil, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), coordinator.SessionTimeout)
				defer cancel()
				queryCount, crashCount := 0, 0
				queryPresence := func(workerIDs []uint64) map[uint64]*pb.WorkerPresence {
					answers := map[uint64]*pb.WorkerPresence{1: {DisconnectedIds: workerIDs}}
					if queryCount == 0 {
						answers[2] = &pb.WorkerPresence{ConnectedIds: test.relayedIDs}
					}
					if test.hasSlowServer {
						answers[3] = nil
					}
					queryCount++
					return answers
				}
				pollAwaitedWorkers(ctx, rosterSize, func() []uint64 { return test.awaitedIDs }, queryPresence,
					func(workerIDs []uint64) { crashCount += len(workerIDs) })
				require.Equal(t, test.isCrashExpected, crashCount > 0)
			})
		})
	}
}
