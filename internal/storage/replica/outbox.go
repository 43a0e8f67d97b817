package replica

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

const (
	// maxQueuedMessages bounds a queue for a stalled peer. Raft's flow control bounds its bytes.
	maxQueuedMessages = 4096
	// A request ends with the message that brings its entries to requestBytes.
	requestBytes = 256 << 10
	// appendTimeout is how long heartbeats may overtake entries that the peer does not acknowledge.
	appendTimeout = 5 * time.Second
	// socketCheckDelay is how long a peer may send other messages, but answer no append, before a check of the socket.
	socketCheckDelay = 500 * time.Millisecond
)

// outbox holds one shard's messages for one peer. It may drop and reorder them, as Raft permits.
//
// Appends have a stream of their own, so that heartbeats, votes and acknowledgments do not wait behind them. That
// alone would let a leader whose appends are all lost, as on a path that drops large packets, lead forever. So
// after appendTimeout without an answer, heartbeats queue behind the appends again.
type outbox struct {
	control, appends *messageQueue
	// checkAppendSocket is Connection.CheckSocket for the appends. A peer with a slow disk passes it.
	checkAppendSocket func()

	// The fields below belong to the goroutine of runCore.

	// unansweredSince is the time of the first append with entries since the peer's last answer, or zero.
	unansweredSince time.Time
	// uncheckedSince is the time of the first append of any size since the last answer or check, or zero.
	uncheckedSince time.Time
}

func newOutbox(checkAppendSocket func()) *outbox {
	return &outbox{control: newMessageQueue(), appends: newMessageQueue(), checkAppendSocket: checkAppendSocket}
}

func (o *outbox) enqueueMessage(message *pb.ReplicaMessage) {
	destination := o.control
	switch raftpb.MessageType(message.Raft.GetType()) {
	case raftpb.MsgApp:
		destination = o.appends
		if o.uncheckedSince.IsZero() {
			o.uncheckedSince = time.Now()
		}
		if o.unansweredSince.IsZero() && len(message.Raft.EntryData) > 0 {
			o.unansweredSince = time.Now()
		}
	case raftpb.MsgHeartbeat:
		if !o.unansweredSince.IsZero() && time.Since(o.unansweredSince) > appendTimeout {
			destination = o.appends
		}
	}
	if destination.getLength() < maxQueuedMessages {
		destination.push(message)
	}
}

// observeMessage is called with each message from the peer.
func (o *outbox) observeMessage(message *pb.ReplicaMessage) {
	switch raftpb.MessageType(message.Raft.GetType()) {
	case raftpb.MsgAppResp, raftpb.MsgVoteResp: // The appends of an earlier term need no answer.
		o.unansweredSince, o.uncheckedSince = time.Time{}, time.Time{}
	default:
		if !o.uncheckedSince.IsZero() && time.Since(o.uncheckedSince) > socketCheckDelay {
			o.uncheckedSince = time.Time{}
			o.checkAppendSocket()
		}
	}
}

type messageQueue struct{ *queue[*pb.ReplicaMessage] }

func newMessageQueue() *messageQueue { return &messageQueue{newQueue[*pb.ReplicaMessage]()} }

// sendMessages is a streamSource.
func (q *messageQueue) sendMessages(ctx context.Context, send sendFunc) error {
	q.take(nil) // What queued without a connection is stale.
	return q.consume(ctx, func(messages []*pb.ReplicaMessage) error {
		first, size := 0, 0
		for i, message := range messages {
			for _, data := range message.Raft.GetEntryData() {
				size += len(data)
			}
			if size >= requestBytes || i+1 == len(messages) {
				if err := send(&pb.DeliverRequest{Messages: messages[first : i+1]}); err != nil {
					return err
				}
				first, size = i+1, 0
			}
		}
		return nil
	})
}
