package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
	"outstep/internal/world"
	"outstep/test/fixtures/virtualtime"
)

var errUnavailable = status.Error(codes.Unavailable, "not the leader")

func TestRun_RefusesInvalidConfig(t *testing.T) {
	require.ErrorContains(t, Run(t.Context(), Config{SlotCount: 1}), "server address")
	require.ErrorContains(t, Run(t.Context(), Config{Servers: startFakeCluster(t).addresses}), "slot count")
}

func TestTask_BecomesARequestAndARecord(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		input := newTestInput()
		input.Neighbors = []world.Neighbor{{Agent: 3, State: input.State}, {Agent: 0, State: input.State}}
		session.sendTask(&pb.Task{CallId: 26, Agent: 1, KeyVariant: 15, PreviousError: "too fast"}, input)

		call := receive(t, cluster.modelCalls)
		require.Equal(t, `{"run":"demo","seed":7,"step":5,`+
			`"agent":{"id":"b","x":10,"y":20,"public":"public","private":"private"},`+
			`"neighbors":[{"id":"a","x":10,"y":20,"public":"public"},{"id":"d","x":10,"y":20,"public":"public"}]}`,
			call.body)
		require.Regexp(t, "-abc-1-5-f$", call.header.Get("Idempotency-Key"))
		require.Equal(t, "1a", call.header.Get("Outstep-Attempt"))
		require.Equal(t, "too fast", call.header.Get("Outstep-Previous-Error"))
		time.Sleep(3 * time.Millisecond)
		call.response <- `{"x":12,"public":[1],"private":null,"output":"done","usage":{"tokens":3}}`

		require.Equal(t, map[string]float64{"tokens": 3}, session.requireReport(26, pb.Outcome_OUTCOME_SUCCEEDED).Usage)
		save := receive(t, cluster.saves)
		require.Equal(t, 1, save.shard)
		require.Equal(t, world.Record{
			AgentStep: world.AgentStep{Agent: 1, Step: 5}, Position: world.Position{X: 12, Y: 20},
			Public: world.Value{Step: 5, Bytes: []byte("[1]")}, Private: world.Value{Step: 5, Bytes: []byte("null")},
			Output: []byte(`"done"`), InputDigest: world.ComputeDigest([]byte(call.body)),
			Latency: 3 * time.Millisecond, Usage: []world.Usage{{Name: "tokens", Amount: 3}},
		}, save.record)
	})
}

func TestTask_UnchangedValuesKeepTheirStep(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		for index, response := range []string{`{}`, `{"public": "public", "private": "private"}`} {
			session.startCall(&pb.Task{CallId: uint64(index)}).response <- response
			record := receive(t, cluster.saves).record
			require.Equal(t, world.Value{Step: 2, Bytes: []byte(`"public"`)}, record.Public)
			require.Equal(t, world.Value{Step: 3}, record.Private)
		}
	})
}

func TestTask_InvalidResponseIsReportedAndNotRetried(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.startCall(&pb.Task{CallId: 1}).response <- `{"x":13}`
		report := session.requireReport(1, pb.Outcome_OUTCOME_INVALID)
		require.Contains(t, report.Error, "max_speed")
		require.Equal(t, `{"x":13}`, string(report.Response))
		requireNoEvent(t, cluster.saves)
		require.Empty(t, cluster.modelCalls)
	})
}

func TestTask_CancelAbortsTheRequest(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		_, session := startSession(t, calltable.Limits{})
		call := session.startCall(&pb.Task{CallId: 1})
		session.outgoing <- &pb.CoordinatorMessage{CanceledCallIds: []uint64{99, 1}}
		receive(t, call.aborted)
		session.requireReport(1, pb.Outcome_OUTCOME_CANCELED)
	})
}

func TestWaitingTask_StartsInOrderWhenACallEnds(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{SlotCount: 1})
		running := session.startCall(&pb.Task{CallId: 1})
		for callID := uint64(2); callID <= 4; callID++ {
			session.sendTask(&pb.Task{CallId: callID}, newTestInput())
		}
		session.outgoing <- &pb.CoordinatorMessage{CanceledCallIds: []uint64{3}}
		session.requireReport(3, pb.Outcome_OUTCOME_CANCELED)
		for _, expected := range []string{"2", "4"} {
			requireNoEvent(t, cluster.modelCalls)
			running.response <- "{}"
			running = receive(t, cluster.modelCalls)
			require.Equal(t, expected, running.header.Get("Outstep-Attempt"))
		}
	})
}

func TestWaitingTask_IsReturnedAtABarrierADrainOrAFailure(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		for _, event := range []string{"barrier", "drain", "failure"} {
			cluster := startFakeCluster(t)
			drain, _ := cluster.startWorker(calltable.Limits{SlotCount: 1})
			session := receive(t, cluster.sessions)
			running := session.startCall(&pb.Task{CallId: 1})
			session.sendTask(&pb.Task{CallId: 2}, newTestInput())
			requireNoEvent(t, session.reports)
			switch event {
			case "barrier":
				session.outgoing <- &pb.CoordinatorMessage{Barrier: 1}
			case "drain":
				drain()
			case "failure":
				running.response <- "[]"
				session.requireReport(1, pb.Outcome_OUTCOME_INVALID)
			}
			session.requireReport(2, pb.Outcome_OUTCOME_CANCELED)
			require.Empty(t, cluster.modelCalls, event)
		}
	})
}

func TestWaitingTask_EndsWithItsSession(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, first := startSession(t, calltable.Limits{SlotCount: 1})
		running := first.startCall(&pb.Task{CallId: 1})
		first.sendTask(&pb.Task{CallId: 2}, newTestInput())
		requireNoEvent(t, first.reports)
		first.end <- errUnavailable

		second := receive(t, cluster.sessions)
		require.Equal(t, map[uint64]bool{1: false}, second.getAnnouncedCalls())
		running.response <- "{}"
		second.requireReport(1, pb.Outcome_OUTCOME_SUCCEEDED)
		second.completeCall(&pb.Task{CallId: 3})
	})
}

func TestSession_SurvivesAnUnknownLeaderAndASlowShard(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.completeCall(&pb.Task{CallId: 1})
		receive(t, cluster.saves)
		cluster.electLeader(0)
		time.Sleep(3 * time.Second) // longer than an unresponsive link lasts
		cluster.electLeader(1)
		requireNoEvent(t, session.ended)
		require.Empty(t, cluster.saves)
	})
}

func TestRelay_ReachesALeaderThatIsNotListed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.addresses = cluster.addresses[2:]
		cluster.startWorker(calltable.Limits{})
		session := receive(t, cluster.sessions)
		require.EqualValues(t, 1, session.id)
		session.completeCall(&pb.Task{CallId: 1})
		require.EqualValues(t, 1, receive(t, cluster.saves).nodeID)
	})
}

func TestRelay_ReachesALeaderThatBecameUnresponsive(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, first := startSession(t, calltable.Limits{})
		first.completeCall(&pb.Task{CallId: 1})
		unacknowledged := receive(t, cluster.saves)
		cluster.unresponsiveNode.Store(1)

		second := receive(t, cluster.sessions)
		require.EqualValues(t, 1, second.id)
		second.sendTask(&pb.Task{CallId: 1, Recheck: true}, newTestInput())
		require.Equal(t, unacknowledged.record, receive(t, cluster.saves).record)
		second.completeCall(&pb.Task{CallId: 2, Agent: 1})
	})
}

func TestSession_LeavesAnUnresponsivePathWithoutWaitingForItsTimeout(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, first := startSession(t, calltable.Limits{})
		first.startCall(&pb.Task{CallId: 1})
		cluster.unresponsiveNode.Store(1)
		failureTime := time.Now()
		require.Equal(t, map[uint64]bool{1: false}, receive(t, cluster.sessions).getAnnouncedCalls())
		// After a timeout, finding the relay would take a further 600 ms.
		require.Less(t, time.Since(failureTime), sessionTimeout+500*time.Millisecond)
	})
}

func TestSaver_FullQueueWithholdsTheSlot(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{UnacknowledgedBytes: 1})
		session.startCall(&pb.Task{CallId: 1}).response <- "{}"
		save := receive(t, cluster.saves)
		requireNoEvent(t, session.reports)
		save.acknowledge()
		session.requireReport(1, pb.Outcome_OUTCOME_SUCCEEDED)

		cluster.electLeader(2)
		require.Empty(t, receive(t, cluster.sessions).getAnnouncedCalls())
		requireNoEvent(t, cluster.saves)
	})
}

func TestPrediction_IsSavedOnlyOnceConfirmed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.completeCall(&pb.Task{CallId: 1, Agent: 1, Predicted: true})
		session.completeCall(&pb.Task{CallId: 2, Agent: 2, Predicted: true})
		running := session.startCall(&pb.Task{CallId: 3, Agent: 3, Predicted: true})
		session.outgoing <- &pb.CoordinatorMessage{CanceledCallIds: []uint64{1}}
		requireNoEvent(t, cluster.saves)

		session.outgoing <- &pb.CoordinatorMessage{ConfirmedCallIds: []uint64{2, 3}}
		require.EqualValues(t, 2, receive(t, cluster.saves).record.Agent)
		running.response <- "{}"
		require.EqualValues(t, 3, receive(t, cluster.saves).record.Agent)
		requireNoEvent(t, cluster.saves)
	})
}

func TestPrediction_EndsWithItsSession(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, first := startSession(t, calltable.Limits{})
		first.completeCall(&pb.Task{CallId: 1, Predicted: true})
		running := first.startCall(&pb.Task{CallId: 2, Agent: 1, Predicted: true})
		first.end <- errUnavailable

		second := receive(t, cluster.sessions)
		receive(t, running.aborted)
		require.Empty(t, second.getAnnouncedCalls())
		second.outgoing <- &pb.CoordinatorMessage{ConfirmedCallIds: []uint64{1}}
		requireNoEvent(t, second.reports)
		require.Empty(t, cluster.saves)
	})
}

func TestSession_UnsentTaskDoesNotOutliveIt(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, first := startSession(t, calltable.Limits{})
		sendTaskWithReferences(first, 1)
		fetch := receive(t, cluster.fetches)
		first.end <- errUnavailable
		second := receive(t, cluster.sessions)
		fetch.result <- nil
		require.Empty(t, second.getAnnouncedCalls())
		requireNoEvent(t, cluster.modelCalls)
	})
}

func TestDrain_FinishesRunningCallsAndRefusesNewOnes(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		drain, result := cluster.startWorker(calltable.Limits{})
		session := receive(t, cluster.sessions)
		running := session.startCall(&pb.Task{CallId: 1})
		drain()
		receive(t, session.draining)
		session.sendTask(&pb.Task{CallId: 2, Agent: 1}, newTestInput())
		session.requireReport(2, pb.Outcome_OUTCOME_CANCELED)

		running.response <- "{}"
		session.requireReport(1, pb.Outcome_OUTCOME_SUCCEEDED)
		receive(t, cluster.saves)
		requireNoEvent(t, result)
		session.end <- nil
		require.NoError(t, receive(t, result))
		require.Empty(t, cluster.modelCalls)
	})
}

func TestDrain_SavesARecordAfterAnOutage(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		drain, result := cluster.startWorker(calltable.Limits{})
		first := receive(t, cluster.sessions)
		running := first.startCall(&pb.Task{CallId: 1})
		cluster.refusesSessions.Store(true)
		first.end <- errUnavailable
		requireNoEvent(t, cluster.sessions)
		drain()
		running.response <- "{}"
		time.Sleep(drainConfirmationTimeout)
		requireNoEvent(t, result)

		cluster.refusesSessions.Store(false)
		second := receive(t, cluster.sessions)
		second.sendTask(&pb.Task{CallId: 1, Recheck: true}, newTestInput())
		require.Equal(t, second.generation, receive(t, cluster.saves).generation)
		second.end <- nil
		require.NoError(t, receive(t, result))
	})
}

func TestBarrier_WaitsNeitherForAFetchNorForAResponse(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		running := session.startCall(&pb.Task{CallId: 1, Agent: 1})
		sendTaskWithReferences(session, 2)
		fetch := receive(t, cluster.fetches)
		session.outgoing <- &pb.CoordinatorMessage{Barrier: 1}
		require.EqualValues(t, 1, receive(t, session.barriers))
		require.Len(t, session.reports, 1, "the report must not follow the echo")
		require.Empty(t, session.requireReport(2, pb.Outcome_OUTCOME_CANCELED).Error)

		fetch.result <- nil
		requireNoEvent(t, cluster.modelCalls)
		running.response <- "{}"
		session.requireReport(1, pb.Outcome_OUTCOME_SUCCEEDED)
	})
}

func TestBarrier_FollowsTheReportsOfAnEndedRun(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		_, session := startSession(t, calltable.Limits{})
		session.startCall(&pb.Task{CallId: 1})
		session.outgoing <- &pb.CoordinatorMessage{EndedRunUids: []uint64{testUID}, Barrier: 1}
		receive(t, session.barriers)
		require.Len(t, session.reports, 1)
		session.requireReport(1, pb.Outcome_OUTCOME_CANCELED)
	})
}

func TestRequestBytes_DelayFetchesButLeaveNoSlotIdle(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const taskCount = 4
		cluster, session := startSession(t, calltable.Limits{SlotCount: taskCount, RequestBytes: world.MaxPrivateBytes})
		for index := range taskCount {
			input := newTestInput()
			input.Private = world.Value{Step: world.Step(index)}
			session.sendTask(&pb.Task{CallId: uint64(index)}, input)
		}
		requireNoEvent(t, cluster.modelCalls)
		for range taskCount {
			fetch := receive(t, cluster.fetches)
			require.Len(t, fetch.request.Keys, 1)
			fetch.result <- nil
			receive(t, cluster.modelCalls)
		}
	})
}
