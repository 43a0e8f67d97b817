package worker

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/worker/calltable"
	"outstep/internal/world"
	"outstep/test/fixtures/virtualtime"
)

// failover is a worker's second session. It has announced the finished call 1 and the running call 2.
type failover struct {
	*fakeSession
	record  world.Record
	running *modelCall
}

func startFailover(t *testing.T) failover {
	cluster, first := startSession(t, calltable.Limits{SlotCount: 1})
	first.completeCall(&pb.Task{CallId: 1, Agent: 1})
	unacknowledged := receive(t, cluster.saves)
	require.Equal(t, first.generation, unacknowledged.generation)
	running := first.startCall(&pb.Task{CallId: 2, Agent: 2})

	cluster.electLeader(2)
	second := receive(t, cluster.sessions)
	require.Equal(t, first.announcement.WorkerId, second.announcement.WorkerId)
	require.Equal(t, map[uint64]bool{1: true, 2: false}, second.getAnnouncedCalls())
	return failover{second, unacknowledged.record, running}
}

func (session failover) sendRechecks(input inputcodec.Input) {
	session.sendTask(&pb.Task{CallId: 1, Agent: 1, Recheck: true}, input)
	session.sendTask(&pb.Task{CallId: 2, Agent: 2, Recheck: true}, input)
}

func TestRecheck_PrecedesEverySaveAfterAFailover(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		session := startFailover(t)
		session.running.response <- "{}"
		session.requireReport(2, pb.Outcome_OUTCOME_SUCCEEDED)
		requireNoEvent(t, session.saves)
	})
}

func TestRecheck_EqualInputKeepsTheCallAndNeedsNoSlot(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		session := startFailover(t)
		session.sendRechecks(newTestInput())
		resent := receive(t, session.saves)
		require.EqualValues(t, 2, resent.nodeID)
		require.Equal(t, session.generation, resent.generation)
		require.Equal(t, session.record, resent.record)

		session.running.response <- "{}"
		session.requireReport(2, pb.Outcome_OUTCOME_SUCCEEDED)
		require.Equal(t, session.generation, receive(t, session.saves).generation)
		require.Empty(t, session.modelCalls)
		require.Empty(t, session.discards)
	})
}

func changeModel(run *pb.Run, version string, maxStep int32) {
	change := &pb.ModelChange{MaxStep: maxStep, PreviousDigest: run.Spec.Model.ComputeAnswerDigest()}
	run.ModelChanges, run.Spec.Model.Version = append(run.ModelChanges, change), version
}

func TestRecheck_DiscardsCallsOfAnotherHistory(t *testing.T) {
	for name, change := range map[string]func(*pb.Run, *inputcodec.Input){
		"position":              func(_ *pb.Run, input *inputcodec.Input) { input.State.Position.X++ },
		"private":               func(_ *pb.Run, input *inputcodec.Input) { input.Private.Bytes = []byte("0") },
		"step of equal private": func(_ *pb.Run, input *inputcodec.Input) { input.Private.Step++ },
		"step of equal public":  func(_ *pb.Run, input *inputcodec.Input) { input.State.Public.Step++ },
		"neighbor": func(_ *pb.Run, input *inputcodec.Input) {
			input.Neighbors = []world.Neighbor{{Agent: 3, State: input.State}}
		},
		"model version": func(run *pb.Run, _ *inputcodec.Input) { run.Spec.Model.Version = "restored" },
		"prompt":        func(run *pb.Run, _ *inputcodec.Input) { run.Spec.Model.Openai = &pb.OpenAI{Prompt: "old"} },
		"model that the run never had": func(run *pb.Run, _ *inputcodec.Input) {
			run.Spec.Model.Version = "restored"
			changeModel(run, "next", testStep)
		},
		"model replaced before the step": func(run *pb.Run, _ *inputcodec.Input) { changeModel(run, "2", testStep-2) },
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				session := startFailover(t)
				run, input := session.newRun(), newTestInput()
				change(run, &input)
				session.outgoing <- &pb.CoordinatorMessage{Runs: []*pb.Run{run}}
				session.sendRechecks(input)
				discarded := []uint64{receive(t, session.discards), receive(t, session.discards)}
				require.ElementsMatch(t, []uint64{1, 2}, discarded)
				receive(t, session.running.aborted)
				session.requireReport(2, pb.Outcome_OUTCOME_CANCELED)
				requireNoEvent(t, session.saves)
			})
		})
	}
}

func TestRecheck_KeepsCallsThatWereInFlightAtAModelChange(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		session := startFailover(t)
		run := session.newRun()
		changeModel(run, "2", testStep-1)
		changeModel(run, "3", testStep-1)
		run.Spec.Model.MaxConcurrentCalls = 7
		session.outgoing <- &pb.CoordinatorMessage{Runs: []*pb.Run{run}}
		session.sendRechecks(newTestInput())
		require.Equal(t, session.record, receive(t, session.saves).record)
	})
}

func TestRecheck_FetchesValuesAgainAndOutlastsARefusal(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, first := startSession(t, calltable.Limits{})
		sendTaskWithReferences(first, 1)
		receive(t, cluster.fetches).result <- nil
		receive(t, cluster.modelCalls).response <- "{}"
		receive(t, cluster.saves)
		first.end <- errUnavailable

		second := receive(t, cluster.sessions)
		second.sendTask(&pb.Task{CallId: 1, Recheck: true}, newInputWithReferences())
		refusal := status.Error(codes.FailedPrecondition, "the generation is not open yet")
		var keyCounts []int
		// The requests have both values, then each alone, and then the refused one again.
		for _, result := range []error{refusal, nil, refusal, nil} {
			fetch := receive(t, cluster.fetches)
			require.Equal(t, second.generation, fetch.request.Generation)
			keyCounts = append(keyCounts, len(fetch.request.Keys))
			fetch.result <- result
		}
		require.Equal(t, []int{2, 1, 1, 1}, keyCounts)
		require.Equal(t, second.generation, receive(t, cluster.saves).generation)
	})
}

func TestAnnouncedRecord_IsDroppedWhenItsCallOrRunEnds(t *testing.T) {
	for name, message := range map[string]*pb.CoordinatorMessage{
		"canceled": {CanceledCallIds: []uint64{1, 2}}, "run ended": {EndedRunUids: []uint64{testUID}},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				session := startFailover(t)
				session.outgoing <- message
				session.requireReport(2, pb.Outcome_OUTCOME_CANCELED)
				session.end <- errUnavailable
				require.Empty(t, receive(t, session.sessions).getAnnouncedCalls())
				require.Empty(t, session.saves)
			})
		})
	}
}

func TestRevocation_KeepsAResultUntilItIsSavedInTheNextGeneration(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.completeCall(&pb.Task{CallId: 1, Agent: 1})
		stale, running := receive(t, cluster.saves), session.startCall(&pb.Task{CallId: 2, Agent: 2})
		session.outgoing <- &pb.CoordinatorMessage{RevokedRunUids: []uint64{testUID}, Barrier: 1}
		receive(t, session.barriers)
		running.response <- "{}"
		session.requireReport(2, pb.Outcome_OUTCOME_SUCCEEDED)
		stale.acknowledge() // A shard in another generation has ignored it.
		requireNoEvent(t, cluster.saves)

		session.generation, session.encoder = session.generation+1, inputcodec.NewEncoder()
		for id := range 2 {
			session.sendTask(&pb.Task{CallId: uint64(1 + id), Agent: int32(1 + id), Recheck: true}, newTestInput())
			resent := receive(t, cluster.saves)
			require.Equal(t, session.generation, resent.generation)
			require.EqualValues(t, 1+id, resent.record.Agent)
		}
		require.Empty(t, cluster.sessions)
		require.Empty(t, session.modelCalls)
	})
}

func TestWorker_JoinsAReplacedClusterWithOtherShardsAndLowerTerms(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.changeRouting(func() { cluster.route.Term = 9 })
		cluster.startWorker(calltable.Limits{})
		session := receive(t, cluster.sessions)
		session.completeCall(&pb.Task{CallId: 1, Agent: 3})
		require.Equal(t, 1, receive(t, cluster.saves).shard)

		for _, shardCount := range []int{4, 1} {
			route := &pb.ShardRoute{Leader: session.id + 1, Term: uint64(shardCount)}
			cluster.changeRouting(func() { cluster.route, cluster.shardCount = route, shardCount })
			for session.id != route.Leader {
				session.end <- errUnavailable
				session = receive(t, cluster.sessions)
			}
			session.sendTask(&pb.Task{CallId: 1, Agent: 3, Recheck: true}, newTestInput())
			require.Equal(t, 3%shardCount, receive(t, cluster.saves).shard)
		}
	})
}
