package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/rpc/transport"
	"outstep/internal/schedule/coordinator"
)

// A worker that has had no message for heartbeatDelay gets a heartbeat at the next check.
const (
	heartbeatDelay         = 400 * time.Millisecond
	heartbeatCheckInterval = 50 * time.Millisecond
)

var sessionCount = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "outstep_worker_sessions", Help: "Workers whose session is connected to this server.",
})

// These frames request a heartbeat while the coordinator is heard, and while it is not.
var heartbeatFrame, silenceFrame = &pb.CoordinatorFrame{}, &pb.CoordinatorFrame{}

// session is one Schedule stream.
type session struct {
	upstream     *upstream
	id, workerID uint64
	stream       rpc.CoordinatorService_ScheduleServer
	// end passes its cause to the coordinator.
	end context.CancelCauseFunc
	// frames has the messages of a coordinator on another server. It also takes heartbeatFrame and silenceFrame.
	frames *queue[*pb.CoordinatorFrame]

	startTime time.Time
	// lateTime is that of the worker's latest late heartbeat, or nil.
	lateTime atomic.Pointer[time.Time]
	// These have the time.Duration since startTime at which heartbeatFrame and silenceFrame are due.
	heartbeatTime, silenceTime atomic.Int64
	// sendMutex orders heartbeats with the messages of a coordinator in this process.
	sendMutex sync.Mutex

	// resultMutex guards the ids of the saves that the next message answers.
	resultMutex           sync.Mutex
	savedIDs, returnedIDs []uint64
	// pacedRuns has at most one element for each shard.
	pacedRuns []*pb.PacedRuns
}

func (upstream *upstream) serveSession(stream rpc.CoordinatorService_ScheduleServer, first *pb.WorkerMessage) error {
	sessionCount.Inc()
	defer sessionCount.Dec()
	ctx, end := context.WithCancelCause(upstream.sessionCtx)
	session := &session{
		upstream: upstream, id: upstream.lastSessionID.Add(1), stream: stream, end: end,
		frames: newQueue[*pb.CoordinatorFrame](), startTime: time.Now(),
		workerID: first.GetAnnouncement().GetWorkerId(),
	}
	lateTime, _ := upstream.lateTimes.Get(session.workerID)
	session.lateTime.Store(lateTime)
	session.postponeHeartbeat(session.startTime, false)
	upstream.sessions.Store(session.id, session)
	defer upstream.sessions.Delete(session.id)

	// Returning from the handler unblocks both goroutines.
	streamCtx, endStream := context.WithCancelCause(ctx)
	go func() { endStream(session.sendFrames(streamCtx)) }()
	// This blocks under overload. Without heartbeats meanwhile, the worker would queue an announcement every 2 s.
	deliver := upstream.openSession(ctx, session, first)
	go func() { endStream(session.receiveMessages(deliver)) }()
	<-streamCtx.Done()
	cause := context.Cause(streamCtx)
	// A crash closes the connection. A worker that only cancels the stream is moving to another server.
	if stream.Context().Err() != nil && transport.IsSocketOpen(stream.Context()) {
		session.expireAfterCancel()
	} else {
		end(cause)
	}
	if errors.Is(cause, ErrDrained) {
		return nil
	}
	return status.Errorf(codes.Unavailable, "session ended: %v", cause)
}

func (session *session) receiveMessages(deliver func(*pb.WorkerMessage)) error {
	normalTimers := []*inactivity.Timer{inactivity.NewTimer(coordinator.SessionTimeout, session.endAsSilent)}
	slowTimers := []*inactivity.Timer{
		inactivity.NewTimer(coordinator.SessionTimeout, session.endIfUnreachable),
		inactivity.NewTimer(slowSessionTimeout, session.endAsSilent),
	}
	for {
		timers, startTime := normalTimers, time.Now()
		if session.isSlow() {
			timers = slowTimers
		}
		for _, timer := range timers {
			timer.Reset()
		}
		message, err := session.stream.Recv()
		for _, timer := range timers {
			timer.Stop() // Waiting for the coordinator does not count toward the timeout.
		}
		if time.Since(startTime) >= lateHeartbeatGap {
			session.recordLateHeartbeat()
		}
		if err != nil {
			return err
		}
		if message.GetAnnouncement() != nil {
			return errors.New("only the first message may have an announcement")
		}
		for _, save := range message.GetSaves() {
			shard, shardCount := int(save.GetRequest().GetShard()), session.upstream.config.ShardCount
			if shard < 0 || shard >= shardCount {
				return fmt.Errorf("a save names shard %d of %d", shard, shardCount)
			}
			session.upstream.getForwarder(shard).addSave(saveOrigin{session, save.GetId()}, save.GetRequest())
		}
		message.Saves = nil
		if isHeartbeat := len(message.GetReports()) == 0 && proto.Size(message) == 0; !isHeartbeat {
			deliver(message)
		}
	}
}

func (session *session) sendFrames(ctx context.Context) error {
	for releasedBytes := 0; ; {
		select {
		case <-session.frames.ready:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		frames, size := session.frames.takeItems()
		for _, frame := range frames {
			if frame.GetEnd() != nil {
				return decodeEnd(frame.GetEnd())
			}
			message := &pb.CoordinatorMessage{
				IsHeartbeat:         frame == heartbeatFrame || frame == silenceFrame,
				IsCoordinatorSilent: frame == silenceFrame,
			}
			message.ProtoReflect().SetUnknown(frame.GetMessage()) // The tasks are copied without being decoded.
			session.sendMessage(message)
		}
		releasedBytes += size
		if releasedBytes >= sessionWindowBytes/4 {
			session.upstream.sendFrame(&pb.WorkerFrame{SessionId: session.id, ReleasedBytes: uint64(releasedBytes)})
			releasedBytes = 0
		}
	}
}

// sendMessage adds the results of saves to message. They only free the worker's memory, so they need no packet.
func (session *session) sendMessage(message *pb.CoordinatorMessage) {
	session.sendMutex.Lock()
	defer session.sendMutex.Unlock()
	session.resultMutex.Lock()
	message.SavedIds, message.ReturnedSaveIds = session.savedIDs, session.returnedIDs
	message.PacedRuns = session.pacedRuns
	session.savedIDs, session.returnedIDs, session.pacedRuns = nil, nil, nil
	session.postponeHeartbeat(time.Now(), message.GetIsCoordinatorSilent())
	session.resultMutex.Unlock()
	// Send marshals its argument before it returns. Only tracing or a stats handler, which are off, would retain it.
	// Its failure also fails Recv, which alone can tell a worker that moves from one that has crashed.
	_ = session.stream.Send(message)
}

// postponeHeartbeat follows each message. One that renews no lease does not postpone the next one that does.
func (session *session) postponeHeartbeat(now time.Time, isCoordinatorSilent bool) {
	dueTime := int64(now.Sub(session.startTime) + heartbeatDelay)
	session.silenceTime.Store(dueTime)
	if !isCoordinatorSilent {
		session.heartbeatTime.Store(dueTime)
	}
}

func (session *session) requestHeartbeat(now time.Time, isCoordinatorSilent bool) {
	frame, dueTime := heartbeatFrame, session.heartbeatTime.Load()
	if isCoordinatorSilent {
		frame, dueTime = silenceFrame, session.silenceTime.Load()
	}
	// A worker that does not read must not make the queue grow.
	if int64(now.Sub(session.startTime)) >= dueTime && session.frames.isEmpty() {
		session.frames.addItem(frame, 0)
	}
}

// saveOrigin identifies a pb.SessionSave.
type saveOrigin struct {
	session *session
	id      uint64
}

func (origin saveOrigin) reportPacedRuns(paced *pb.PacedRuns) {
	session := origin.session
	session.resultMutex.Lock()
	defer session.resultMutex.Unlock()
	isOutdated := func(earlier *pb.PacedRuns) bool { return earlier.GetShard() == paced.GetShard() }
	session.pacedRuns = append(slices.DeleteFunc(session.pacedRuns, isOutdated), paced)
}

func (origin saveOrigin) reportResult(isSaved bool) {
	session := origin.session
	session.resultMutex.Lock()
	defer session.resultMutex.Unlock()
	if isSaved {
		session.savedIDs = append(session.savedIDs, origin.id)
	} else {
		session.returnedIDs = append(session.returnedIDs, origin.id)
		session.heartbeatTime.Store(0) // Other steps wait for this one.
	}
}
