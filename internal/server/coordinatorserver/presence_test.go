package coordinatorserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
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
