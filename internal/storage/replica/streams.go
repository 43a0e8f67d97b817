package replica

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/consensus"
)

// maxIdleTicks without a message mean that the core has ended its session with a node.
const maxIdleTicks = int(time.Second / consensus.TickInterval)

// peerStreams is an outbox with the two streams that send its messages.
type peerStreams struct {
	*outbox
	close     context.CancelFunc
	idleTicks int
}

func (g *Group[M]) sendMessage(message *pb.ReplicaMessage, start startFunc) {
	streams := g.streams[message.To]
	if streams == nil {
		streams = g.openStreams(message.To, start)
		g.streams[message.To] = streams
	}
	streams.idleTicks = 0
	streams.enqueueMessage(message)
}

func (g *Group[M]) openStreams(nodeID uint64, start startFunc) *peerStreams {
	lifetime, closeStreams := context.WithCancel(context.Background())
	startStream := func(method deliverMethod, messages *messageQueue) {
		start(func(ctx context.Context) error {
			defer context.AfterFunc(ctx, closeStreams)()
			return g.host.links.maintainStream(lifetime, nodeID, g.shard, method, messages.sendMessages)
		})
	}
	outbox := newOutbox(func() {
		g.host.config.GetConnection(nodeID).CheckSocket(rpc.ReplicationService_DeliverEntries_FullMethodName)
	})
	startStream(deliver, outbox.control)
	startStream(deliverEntries, outbox.appends)
	return &peerStreams{outbox: outbox, close: closeStreams}
}

// closeIdleStreams is called at each tick.
func (g *Group[M]) closeIdleStreams() {
	for nodeID, streams := range g.streams {
		streams.idleTicks++
		if streams.idleTicks > maxIdleTicks {
			streams.close()
			delete(g.streams, nodeID)
		}
	}
}

// controlStreamCounts has the number of open incoming control streams of each peer.
type controlStreamCounts map[uint64]int

// closeStream reports whether the end of a stream is a disconnect.
//
// Beside an open control stream, an entry stream's end is not a disconnect: a live leader replaces stalled sockets,
// and followers that all forgot it would elect another. Otherwise it is, because the last appends of a dead leader can
// arrive after the end of its control stream, and make it known again.
func (counts controlStreamCounts) closeStream(peerID uint64, isControl bool) bool {
	if isControl {
		counts[peerID]--
	}
	return isControl || counts[peerID] == 0
}

// receiveMessages ends when the group has stopped, so that the sender reaches any group that replaces it.
func (g *Group[M]) receiveMessages(peerID uint64, stream rpc.ReplicationService_DeliverServer, isControl bool) error {
	if isControl {
		g.events.push(func(*consensus.Core) { g.controlStreams[peerID]++ })
	}
	defer g.events.push(func(core *consensus.Core) {
		if g.controlStreams.closeStream(peerID, isControl) {
			core.HandleDisconnect(peerID)
		}
	})
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if !g.events.push(func(core *consensus.Core) {
			for _, message := range request.Messages {
				if streams := g.streams[peerID]; streams != nil {
					streams.observeMessage(message)
				}
				core.HandleMessage(message)
			}
		}) {
			return status.Errorf(codes.Unavailable, "the replica of shard %d has stopped", g.shard)
		}
	}
}
