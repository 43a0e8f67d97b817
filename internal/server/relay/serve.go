package relay

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/schedule/coordinator"
)

const (
	// A coordinator ends the stream of a relay that is silent for relayTimeout. Its heartbeats would otherwise renew
	// the leases of workers whose reports cannot arrive.
	relayTimeout = coordinator.SessionTimeout
	// A session sends no message while its relay holds sessionWindowBytes for it. So a relay never waits for a slow
	// worker, and the tasks of that worker stay at the coordinator, where they share their values.
	sessionWindowBytes = 512 << 10
)

// servedRelay is the coordinator's end of a Relay stream.
type servedRelay struct {
	// ctx ends with the stream.
	ctx         context.Context
	coordinator Coordinator
	frames      frameSender[pooledFrame]
	// sessions maps a session id to a *servedSession.
	sessions sync.Map
}

type servedSession struct {
	deliver func(*pb.WorkerMessage)
	end     context.CancelCauseFunc
	// heldBytes is the size of the messages that the relay has not released.
	heldBytes atomic.Int64
	released  contexts.Signal
}

// pooledFrame has a message in a buffer of gRPC's pool, unless buffer is nil. Tasks would otherwise
// be most of the coordinator's garbage.
type pooledFrame struct {
	*pb.CoordinatorFrame
	buffer *[]byte
}

func (relay *servedRelay) sendFrames(stream rpc.CoordinatorService_RelayServer, frames []pooledFrame) error {
	response := &pb.RelayResponse{
		Frames:                    make([]*pb.CoordinatorFrame, len(frames)),
		BatchIntervalMicroseconds: uint32(relay.coordinator.GetBatchInterval().Microseconds()),
	}
	for index, frame := range frames {
		response.Frames[index] = frame.CoordinatorFrame
	}
	err := stream.Send(response) // It copies the messages before it returns.
	for _, frame := range frames {
		if frame.buffer != nil {
			mem.DefaultBufferPool().Put(frame.buffer)
		}
	}
	return err
}

// Serve passes the sessions of another server to local, until the stream fails or local stops.
func Serve(stream rpc.CoordinatorService_RelayServer, local Coordinator) error {
	ctx, stop := context.WithCancelCause(local.Context())
	defer stop(nil)
	relay := &servedRelay{ctx: ctx, coordinator: local, frames: newFrameSender[pooledFrame]()}
	// Returning from the handler unblocks both goroutines.
	go func() {
		stop(relay.frames.sendBatches(ctx, local.GetBatchInterval, func(frames []pooledFrame) error {
			return relay.sendFrames(stream, frames)
		}))
	}()
	go func() {
		timer := inactivity.NewTimer(relayTimeout, func() { stop(fmt.Errorf("no message for %s", relayTimeout)) })
		stop(relay.receiveBatches(stream, timer))
		for _, session := range relay.sessions.Range {
			expireUnlessReplaced(session.(*servedSession).end)
		}
	}()
	<-ctx.Done()
	return status.Errorf(codes.Unavailable, "the coordinator ended the relay's stream: %v", context.Cause(ctx))
}

// expireUnlessReplaced gives the worker of a session without a stream the time of a silent one to open another.
func expireUnlessReplaced(end context.CancelCauseFunc) {
	time.AfterFunc(coordinator.SessionTimeout, func() { end(ErrSilent) })
}

func (relay *servedRelay) receiveBatches(stream rpc.CoordinatorService_RelayServer, timer *inactivity.Timer) error {
	for {
		timer.Reset()
		request, err := stream.Recv()
		timer.Stop() // Waiting for the coordinator does not count toward the timeout.
		if err != nil {
			return err
		}
		for _, frame := range request.GetFrames() {
			relay.handleFrame(frame)
		}
	}
}

func (relay *servedRelay) handleFrame(frame *pb.WorkerFrame) {
	value, isOpen := relay.sessions.Load(frame.GetSessionId())
	switch session, _ := value.(*servedSession); {
	case !isOpen && frame.GetMessage().GetAnnouncement() != nil:
		relay.openSession(frame.GetSessionId(), frame.GetMessage())
	case !isOpen:
	case frame.GetEnd() != nil:
		session.end(decodeEnd(frame.GetEnd()))
	case frame.GetMessage() != nil:
		session.deliver(frame.GetMessage())
	default:
		session.heldBytes.Add(-int64(frame.GetReleasedBytes()))
		session.released.Notify()
	}
}

func (relay *servedRelay) openSession(id uint64, first *pb.WorkerMessage) {
	ctx, end := context.WithCancelCause(relay.coordinator.Context())
	session := &servedSession{end: end, released: contexts.NewSignal()}
	session.deliver = relay.coordinator.OpenSession(ctx, end, first, func(message *pb.CoordinatorMessage) error {
		buffer := mem.DefaultBufferPool().Get(proto.Size(message))
		encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], message)
		if err != nil {
			return err
		}
		session.heldBytes.Add(int64(len(encoded)))
		frame := pooledFrame{&pb.CoordinatorFrame{SessionId: id, Message: encoded}, buffer}
		relay.frames.addFrame(relay.ctx, frame, len(encoded))
		for session.heldBytes.Load() >= sessionWindowBytes {
			if !contexts.Receive(ctx, session.released) {
				return context.Cause(ctx)
			}
		}
		return nil
	})
	relay.sessions.Store(id, session)
	context.AfterFunc(ctx, func() {
		relay.sessions.Delete(id)
		frame := &pb.CoordinatorFrame{SessionId: id, End: encodeEnd(context.Cause(ctx))}
		relay.frames.addFrame(relay.ctx, pooledFrame{CoordinatorFrame: frame}, 0)
	})
}
