package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

func TestOutbox_HeartbeatsOvertakeAppendsUnlessThoseGoUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outbox := newOutbox(func() {})
		newMessage := func(kind raftpb.MessageType, entries ...[]byte) *pb.ReplicaMessage {
			return &pb.ReplicaMessage{Raft: &pb.RaftMessage{Type: int32(kind), EntryData: entries}}
		}
		entries, heartbeat := newMessage(raftpb.MsgApp, []byte("entry")), newMessage(raftpb.MsgHeartbeat)
		requireQueued := func(expectedAppends, expectedControl []*pb.ReplicaMessage) {
			outbox.enqueueMessage(entries)
			outbox.enqueueMessage(heartbeat)
			require.Equal(t, expectedAppends, outbox.appends.take(nil))
			require.Equal(t, expectedControl, outbox.control.take(nil))
		}
		requireQueued([]*pb.ReplicaMessage{entries}, []*pb.ReplicaMessage{heartbeat})
		time.Sleep(appendTimeout + 1)
		outbox.observeMessage(newMessage(raftpb.MsgHeartbeatResp))
		requireQueued([]*pb.ReplicaMessage{entries, heartbeat}, nil)
		outbox.observeMessage(newMessage(raftpb.MsgAppResp))
		requireQueued([]*pb.ReplicaMessage{entries}, []*pb.ReplicaMessage{heartbeat})
	})
}
