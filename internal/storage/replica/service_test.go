package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/consensus"
)

// The bubble's clock stops while the machine or its disk stalls, so only the closed streams can cause an election.
func TestService_ClosedEntryStreamsCauseNoElection(t *testing.T) {
	runInVirtualTime(t, checkClosedEntryStreams)
}

func checkClosedEntryStreams(t *testing.T) {
	c := createCluster(t, 3, 1)
	c.isInMemory = true
	c.startAll()
	c.requireConverged()
	c.write(0, 1)
	leader, term := c.waitForLeader(0)
	host := c.nodes[leader].host
	for range 100 {
		for id := range c.nodes {
			if id == leader {
				continue
			}
			stream, err := rpc.NewReplicationServiceClient(host.config.GetConnection(id)).DeliverEntries(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(&pb.DeliverRequest{Header: &pb.StreamHeader{
				ProtocolVersion: streamHeaderVersion, From: leader, To: id,
			}}))
			require.NoError(t, stream.CloseSend())
			require.ErrorContains(t, stream.RecvMsg(&emptypb.Empty{}), "EOF", "the follower must accept the header")
		}
		time.Sleep(consensus.TickInterval / 2)
	}
	_, finalTerm := c.waitForLeader(0)
	require.Equal(t, term, finalTerm)
}

func TestControlStreamCounts_EntryStreamDisconnectsOnlyWithoutAControlStream(t *testing.T) {
	counts := controlStreamCounts{1: 1, 2: 2}
	require.False(t, counts.closeStream(1, false))
	require.True(t, counts.closeStream(1, true))
	require.True(t, counts.closeStream(1, false), "an append may have followed the end of the control stream")
	require.True(t, counts.closeStream(2, true))
	require.False(t, counts.closeStream(2, false), "peer 2 has reconnected")
}
