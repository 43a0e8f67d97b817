package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/placement"
)

func TestRecordRefusal_StopsOnlyAServerWithoutALeaderAndOnlyWhenRepeated(t *testing.T) {
	for leader, expected := range map[uint64]error{0: errRefusedByMajority, 5: nil} {
		state := &placement.State{
			Report: &pb.NodeReport{Map: &pb.ClusterMap{}}, Addresses: listAddresses(1, 2, 3, 4, 5),
			Routing: &pb.Routing{Shards: []*pb.ShardRoute{{Leader: leader}}},
		}
		links := &peerLinks{nodeID: 4, refusals: map[uint64]refusal{}}
		links.getState = func() *placement.State { return state }
		recordMajority := func() error {
			return errors.Join(links.recordRefusal(1, ""), links.recordRefusal(2, ""), links.recordRefusal(3, ""))
		}
		require.NoError(t, recordMajority())
		require.ErrorIs(t, recordMajority(), expected)
		state.Routing.Shards[0].Leader = 0
		require.ErrorIs(t, recordMajority(), expected, "during an election")
	}
}
