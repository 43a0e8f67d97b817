package relay

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/rpc/routing"
)

// failoverDelay is the time from the failure of a Relay stream to the end of its sessions. If the coordinator has
// crashed, the workers learn of its successor meanwhile, instead of announcing their calls to the old one again.
const failoverDelay = 300 * time.Millisecond

// upstream carries a relay's sessions to one coordinator, and ends them when it fails.
type upstream struct {
	ctx    context.Context
	config *Config
	// lateTimes is that of the Relay.
	lateTimes *lru.Cache[uint64, *time.Time]
	// local is nil if the coordinator is another server, which frames then leads to.
	local  Coordinator
	frames frameSender[*pb.WorkerFrame]
	// sessionCtx is the parent of each session's context.
	sessionCtx context.Context

	// wasHeard is set by each message of a coordinator on another server.
	wasHeard atomic.Bool
	// batchIntervalMicroseconds is that of the latest such message.
	batchIntervalMicroseconds atomic.Uint32

	lastSessionID atomic.Uint64
	// sessions maps a session id to a *session.
	sessions sync.Map
	// forwarders maps a shard to a *forwarder. A record of an old generation fails its Save stream, so the sessions
	// of two coordinators share none.
	forwarders sync.Map
}

func (relay *Relay) startUpstream(nodeID uint64, local Coordinator) *upstream {
	parent := relay.ctx
	upstream := &upstream{
		config: &relay.config, lateTimes: relay.lateTimes, local: local, frames: newFrameSender[*pb.WorkerFrame](),
	}
	if local != nil {
		upstream.ctx, upstream.sessionCtx = local.Context(), local.Context()
		go upstream.requestHeartbeats()
		return upstream
	}
	ctx, fail := context.WithCancelCause(parent)
	sessionCtx, endSessions := context.WithCancelCause(parent)
	upstream.ctx, upstream.sessionCtx = ctx, sessionCtx
	go upstream.requestHeartbeats()
	go func() {
		err := upstream.exchangeFrames(nodeID)
		slog.Info("stopped relaying sessions", "coordinator", nodeID, "cause", err)
		fail(err)
		contexts.Sleep(parent, failoverDelay)
		endSessions(err)
	}()
	return upstream
}

// exchangeFrames runs one Relay stream until it fails.
func (upstream *upstream) exchangeFrames(nodeID uint64) error {
	ctx, timer, cancel := inactivity.WithTimeout(upstream.ctx, relayTimeout)
	defer cancel()
	var stream rpc.CoordinatorService_RelayClient
	// Workers learn of a new leader slightly before it can serve. No frame is sent until it does.
	err := routing.Retry(ctx, "relay sessions", func() (err error) {
		stream, err = upstream.config.OpenRelay(ctx, nodeID)
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	})
	if err != nil {
		return err
	}
	go func() { // Recv reports a failure of the stream.
		_ = upstream.frames.sendBatches(ctx, upstream.getBatchInterval, func(frames []*pb.WorkerFrame) error {
			return stream.Send(&pb.RelayRequest{Frames: frames})
		})
	}()
	for {
		timer.Reset()
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, frame := range response.GetFrames() {
			switch receiver, isOpen := upstream.sessions.Load(frame.GetSessionId()); {
			case !isOpen:
			case frame.GetEnd() != nil && !frame.GetEnd().GetIsDrained(): // It must not wait behind tasks.
				receiver.(*session).end(decodeEnd(frame.GetEnd()))
			default:
				receiver.(*session).frames.addItem(frame, len(frame.GetMessage()))
			}
		}
		upstream.batchIntervalMicroseconds.Store(response.GetBatchIntervalMicroseconds())
		upstream.wasHeard.Store(true)
	}
}

func (upstream *upstream) getBatchInterval() time.Duration {
	return time.Duration(upstream.batchIntervalMicroseconds.Load()) * time.Microsecond
}

// requestHeartbeats runs for as long as the sessions last.
func (upstream *upstream) requestHeartbeats() {
	for silentCount := 0; contexts.Sleep(upstream.sessionCtx, heartbeatCheckInterval); {
		silentCount++
		if upstream.local != nil || upstream.wasHeard.Swap(false) {
			silentCount = 0
		}
		isSilent := time.Duration(silentCount)*heartbeatCheckInterval > 2*streamHeartbeatInterval
		if now := time.Now(); silentCount == 0 || isSilent {
			for _, open := range upstream.sessions.Range {
				open.(*session).requestHeartbeat(now, isSilent)
			}
		}
	}
}

// openSession announces a session to the coordinator, and tells it the cause when ctx ends.
func (upstream *upstream) openSession(
	ctx context.Context, session *session, first *pb.WorkerMessage,
) (deliver func(*pb.WorkerMessage)) {
	if upstream.local != nil {
		return upstream.local.OpenSession(ctx, session.end, first, func(message *pb.CoordinatorMessage) error {
			session.sendMessage(message)
			return nil
		})
	}
	deliver = func(message *pb.WorkerMessage) {
		upstream.sendFrame(&pb.WorkerFrame{SessionId: session.id, Message: message})
	}
	deliver(first)
	context.AfterFunc(ctx, func() {
		upstream.sendFrame(&pb.WorkerFrame{SessionId: session.id, End: encodeEnd(context.Cause(ctx))})
	})
	return deliver
}

func (upstream *upstream) sendFrame(frame *pb.WorkerFrame) {
	upstream.frames.addFrame(upstream.ctx, frame, proto.Size(frame))
}

// getForwarder starts the shard's forwarder on first use.
func (upstream *upstream) getForwarder(shard int) *forwarder {
	value, exists := upstream.forwarders.Load(shard)
	if !exists {
		created := newForwarder(shard, upstream.config.ShardCount, upstream.getBatchInterval)
		value, exists = upstream.forwarders.LoadOrStore(shard, created)
	}
	if !exists {
		go value.(*forwarder).forwardSaves(upstream.ctx, upstream.config)
	}
	return value.(*forwarder)
}
