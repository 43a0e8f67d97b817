package relay

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/schedule/coordinator"
)

const localNodeID, remoteNodeID = 1, 2

// pipeEnd is one end of an unbuffered stream.
type pipeEnd[In, Out any] struct {
	ctx      context.Context
	incoming <-chan []byte
	outgoing chan<- []byte
	// isBlocked drops what the end sends.
	isBlocked *atomic.Bool
}

func (end pipeEnd[In, Out]) Send(message *Out) error {
	encoded, err := proto.Marshal(any(message).(proto.Message))
	if end.isBlocked.Load() {
		return err
	}
	select {
	case end.outgoing <- encoded:
		return err
	case <-end.ctx.Done():
		return end.ctx.Err()
	}
}

func (end pipeEnd[In, Out]) Recv() (*In, error) {
	select {
	case encoded := <-end.incoming:
		message := new(In)
		return message, proto.Unmarshal(encoded, any(message).(proto.Message))
	case <-end.ctx.Done():
		return nil, end.ctx.Err()
	}
}

type clientEnd[In, Out any] struct {
	pipeEnd[In, Out]
	grpc.ClientStream
}

type serverEnd[In, Out any] struct {
	pipeEnd[In, Out]
	grpc.ServerStream
}

func (end serverEnd[In, Out]) Context() context.Context { return end.ctx }

func newPipe[Request, Response any](
	ctx context.Context, isBlocked *atomic.Bool,
) (clientEnd[Response, Request], serverEnd[Request, Response]) {
	requests, responses := make(chan []byte), make(chan []byte)
	return clientEnd[Response, Request]{pipeEnd: pipeEnd[Response, Request]{ctx, responses, requests, isBlocked}},
		serverEnd[Request, Response]{pipeEnd: pipeEnd[Request, Response]{ctx, requests, responses, isBlocked}}
}

// fixture is a relay. The test plays its workers, the coordinator and the shard's leader.
type fixture struct {
	*testing.T
	relay         *Relay
	isPartitioned atomic.Bool
	opened        chan *testSession
	saveStreams   chan SaveStream
	batchInterval time.Duration
	saveErrors    chan error
}

type testSession struct {
	// The coordinator's side.
	ctx       context.Context
	end       context.CancelCauseFunc
	send      func(*pb.CoordinatorMessage) error
	delivered chan *pb.WorkerMessage

	worker clientEnd[pb.CoordinatorMessage, pb.WorkerMessage]
	crash  context.CancelFunc
	result chan error
}

func (f *fixture) GetBatchInterval() time.Duration { return f.batchInterval }

func (f *fixture) OpenSession(
	ctx context.Context, end context.CancelCauseFunc, _ *pb.WorkerMessage, send func(*pb.CoordinatorMessage) error,
) func(*pb.WorkerMessage) {
	session := &testSession{ctx: ctx, end: end, send: send, delivered: make(chan *pb.WorkerMessage, 1000)}
	f.opened <- session
	return func(message *pb.WorkerMessage) { session.delivered <- message }
}

func runFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			T: t, opened: make(chan *testSession), saveStreams: make(chan SaveStream, 1), saveErrors: make(chan error),
		}
		f.relay = New(t.Context(), Config{
			NodeID: localNodeID, ShardCount: 1,
			GetCoordinator: func(context.Context) (Coordinator, error) { return f, nil },
			OpenRelay: func(ctx context.Context, _ uint64) (rpc.CoordinatorService_RelayClient, error) {
				client, server := newPipe[pb.RelayRequest, pb.RelayResponse](ctx, &f.isPartitioned)
				go func() { _ = Serve(server, f) }()
				return client, nil
			},
			Save: func(ctx context.Context, _ int, stream SaveStream) error {
				f.saveStreams <- stream
				select {
				case err := <-f.saveErrors:
					return err
				case <-ctx.Done():
					return ctx.Err()
				}
			},
		})
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(f)
	})
}

// startSession returns a session whose worker sends heartbeats.
func (f *fixture) startSession(nodeID uint64) *testSession {
	ctx, crash := context.WithCancel(f.Context())
	worker, server := newPipe[pb.WorkerMessage, pb.CoordinatorMessage](ctx, new(atomic.Bool))
	result := make(chan error, 1)
	go func() { result <- f.relay.ServeSession(server, nodeID) }()
	require.NoError(f, worker.Send(&pb.WorkerMessage{Announcement: &pb.Announcement{}}))
	go func() {
		for ctx.Err() == nil && worker.Send(&pb.WorkerMessage{}) == nil {
			time.Sleep(heartbeatDelay)
		}
	}()
	session := <-f.opened
	session.worker, session.crash, session.result = worker, crash, result
	return session
}

func (f *fixture) receiveMessage(session *testSession) *pb.CoordinatorMessage {
	message, err := session.worker.Recv()
	require.NoError(f, err)
	return message
}

func (f *fixture) sendSave(session *testSession, id uint64, size int) {
	request := &pb.SaveRequest{Batches: []*pb.RecordBatch{{Records: make([]byte, size)}}}
	require.NoError(f, session.worker.Send(&pb.WorkerMessage{Saves: []*pb.SessionSave{{Id: id, Request: request}}}))
	synctest.Wait()
}

func TestSession_KeepsTheOrderOfMessagesAndTheCauseOfItsEnd(t *testing.T) {
	for _, nodeID := range []uint64{localNodeID, remoteNodeID} {
		runFixture(t, func(f *fixture) {
			drained, crashed, frozen := f.startSession(nodeID), f.startSession(nodeID), f.startSession(nodeID)
			go func() {
				for barrier := range uint64(100) {
					_ = drained.send(&pb.CoordinatorMessage{Barrier: barrier + 1})
					_ = drained.worker.Send(&pb.WorkerMessage{Barrier: barrier + 1})
				}
			}()
			for barrier := range uint64(100) {
				require.Equal(f, barrier+1, f.receiveMessage(drained).Barrier)
				require.Equal(f, barrier+1, (<-drained.delivered).Barrier)
			}
			drained.end(ErrDrained)
			require.NoError(f, <-drained.result)

			crashed.crash()
			frozen.worker.isBlocked.Store(true)
			time.Sleep(2 * minBatchInterval)
			require.Error(f, crashed.ctx.Err())
			require.NotErrorIs(f, context.Cause(crashed.ctx), ErrSilent)
			require.NoError(f, frozen.ctx.Err())
			time.Sleep(coordinator.SessionTimeout)
			require.ErrorIs(f, context.Cause(frozen.ctx), ErrSilent)
		})
	}
}

func TestRelay_CollectsFramesForTheCoordinatorsBatchInterval(t *testing.T) {
	for _, test := range []struct{ requested, expected time.Duration }{
		{0, minBatchInterval}, {5 * time.Millisecond, 5 * time.Millisecond}, {time.Hour, maxBatchInterval},
	} {
		runFixture(t, func(f *fixture) {
			f.batchInterval = test.requested
			session := f.startSession(remoteNodeID)
			time.Sleep(streamHeartbeatInterval * 3 / 2)
			startTime := time.Now()
			for barrier := range uint64(2) {
				require.NoError(f, session.worker.Send(&pb.WorkerMessage{Barrier: barrier + 1}))
				<-session.delivered
			}
			require.Equal(f, test.expected, time.Since(startTime))
		})
	}
}

func TestPartitionedRelay_RenewsNoLeaseAndLeavesItsWorkersTimeToMove(t *testing.T) {
	runFixture(t, func(f *fixture) {
		session := f.startSession(remoteNodeID)
		heartbeat := f.receiveMessage(session)
		require.True(f, heartbeat.IsHeartbeat && !heartbeat.IsCoordinatorSilent)
		f.isPartitioned.Store(true)
		partitionTime := time.Now()
		for time.Since(partitionTime) < relayTimeout-heartbeatDelay {
			require.True(f, f.receiveMessage(session).IsCoordinatorSilent)
		}
		require.Error(f, <-session.result)
		<-session.ctx.Done()
		require.InDelta(f, relayTimeout+coordinator.SessionTimeout, time.Since(partitionTime),
			float64(streamHeartbeatInterval))
	})
}

func TestSlowWorker_HoldsOneWindowAndDelaysNoOther(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const messageCount, messagesPerWindow = 100, 8
		slow, other := f.startSession(remoteNodeID), f.startSession(remoteNodeID)
		input := &pb.Input{States: make([]byte, sessionWindowBytes/messagesPerWindow)}
		var sentCount atomic.Int64
		go func() {
			for range messageCount {
				sentCount.Add(1)
				_ = slow.send(&pb.CoordinatorMessage{Tasks: []*pb.Task{{Input: input}}})
			}
		}()
		time.Sleep(streamHeartbeatInterval)
		require.EqualValues(f, messagesPerWindow, sentCount.Load())
		require.NoError(f, other.send(&pb.CoordinatorMessage{Barrier: 1}))
		require.EqualValues(f, 1, f.receiveMessage(other).Barrier)
		for range messageCount {
			require.Len(f, f.receiveMessage(slow).Tasks, 1)
		}
	})
}

func TestSaves_AreMergedAndAcknowledgedOnlyOnceApplied(t *testing.T) {
	runFixture(t, func(f *fixture) {
		first, second := f.startSession(remoteNodeID), f.startSession(remoteNodeID)
		f.sendSave(first, 1, 100)
		f.sendSave(second, 7, 100)
		stream := <-f.saveStreams
		request, err := stream.TakeRequest(f.Context())
		require.NoError(f, err)
		require.Len(f, request.Batches, 2)
		f.sendSave(first, 2, 100)
		_, err = stream.TakeRequest(f.Context())
		require.NoError(f, err)
		f.sendSave(first, 3, maxUnsentBytes/2)
		f.sendSave(first, 4, maxUnsentBytes/2)
		message := f.receiveMessage(first)
		require.Empty(f, message.SavedIds)
		require.Equal(f, []uint64{4}, message.ReturnedSaveIds, "the queue is full")

		require.Error(f, stream.HandleResponse(&pb.SaveResponse{AppliedRequestCount: 3}))
		require.NoError(f, stream.HandleResponse(&pb.SaveResponse{AppliedRequestCount: 1}))
		f.saveErrors <- errors.New("the shard has a new leader")
		message = f.receiveMessage(first)
		require.Equal(f, []uint64{1}, message.SavedIds)
		require.Equal(f, []uint64{2, 3}, message.ReturnedSaveIds)
		require.Equal(f, []uint64{7}, f.receiveMessage(second).SavedIds)
	})
}

func TestSaves_TellTheirWorkerWhichRunsArePaced(t *testing.T) {
	runFixture(t, func(f *fixture) {
		session := f.startSession(remoteNodeID)
		f.sendSave(session, 1, 100)
		stream := <-f.saveStreams
		_, err := stream.TakeRequest(f.Context())
		require.NoError(f, err)
		require.NoError(f, stream.HandleResponse(&pb.SaveResponse{AppliedRequestCount: 1, PacedRunUids: []uint64{5}}))
		paced := f.receiveMessage(session).PacedRuns
		require.Len(f, paced, 1)
		require.Equal(f, []uint64{5}, paced[0].RunUids)
		require.Empty(f, f.receiveMessage(session).PacedRuns)
	})
}

func TestSaves_OfABacklogAreDividedIntoBoundedRequests(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const requestCount, savesPerRequest = 8, 16
		session := f.startSession(remoteNodeID)
		for id := range uint64(requestCount * savesPerRequest) {
			f.sendSave(session, id, requestTargetBytes/savesPerRequest)
		}
		stream := <-f.saveStreams
		for range requestCount {
			request, err := stream.TakeRequest(f.Context())
			require.NoError(f, err)
			require.Len(f, request.Batches, savesPerRequest)
		}
		require.Empty(f, f.receiveMessage(session).ReturnedSaveIds)
	})
}

func TestInvalidMessage_EndsOnlyItsSession(t *testing.T) {
	runFixture(t, func(f *fixture) {
		other := f.startSession(remoteNodeID)
		for expected, message := range map[string]*pb.WorkerMessage{
			"names shard 1 of 1":     {Saves: []*pb.SessionSave{{Request: &pb.SaveRequest{Shard: 1}}}},
			"only the first message": {Announcement: &pb.Announcement{}},
		} {
			session := f.startSession(remoteNodeID)
			require.NoError(f, session.worker.Send(message))
			require.ErrorContains(f, <-session.result, expected)
		}
		require.True(f, f.receiveMessage(other).IsHeartbeat)
	})
}

func TestSaves_AreReturnedWhileTheStreamToTheLeaderDoesNotOpen(t *testing.T) {
	runFixture(t, func(f *fixture) {
		session := f.startSession(remoteNodeID)
		receiveReturnedIDs := func(duration time.Duration) (ids []uint64) {
			for startTime := time.Now(); time.Since(startTime) < duration; {
				ids = append(ids, f.receiveMessage(session).ReturnedSaveIds...)
			}
			return ids
		}
		f.sendSave(session, 1, 100)
		require.Equal(f, []uint64{1}, receiveReturnedIDs(2*time.Second))
		f.sendSave(session, 2, 100)
		require.Equal(f, []uint64{2}, receiveReturnedIDs(heartbeatDelay))

		stream := <-f.saveStreams
		go func() { _, _ = stream.TakeRequest(f.Context()) }()
		synctest.Wait()
		f.sendSave(session, 3, 100)
		f.sendSave(session, 4, 100)
		require.Empty(f, receiveReturnedIDs(time.Minute), "the leader is only slow")
	})
}

func TestSession_EndsWithoutWaitingForASlowWorkerToReadItsTasks(t *testing.T) {
	runFixture(t, func(f *fixture) {
		session := f.startSession(remoteNodeID)
		require.NoError(f, session.send(&pb.CoordinatorMessage{Tasks: []*pb.Task{{}}}))
		session.end(errors.New("no echo"))
		time.Sleep(streamHeartbeatInterval)
		require.Len(f, session.result, 1)
	})
}

func TestSession_GetsHeartbeatsWhileItsAnnouncementWaitsForTheCoordinator(t *testing.T) {
	runFixture(t, func(f *fixture) {
		ctx, crash := context.WithCancel(f.Context())
		defer crash()
		worker, server := newPipe[pb.WorkerMessage, pb.CoordinatorMessage](ctx, new(atomic.Bool))
		go func() { _ = f.relay.ServeSession(server, localNodeID) }()
		require.NoError(f, worker.Send(&pb.WorkerMessage{Announcement: &pb.Announcement{}}))
		defer func() { <-f.opened }()
		for range 20 {
			leaseTimer := time.AfterFunc(coordinator.SessionTimeout/2, crash)
			require.True(f, f.receiveMessage(&testSession{worker: worker}).GetIsHeartbeat())
			leaseTimer.Stop()
		}
	})
}
