package shardserver

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/world"
)

const testGeneration, nextGeneration = 11, 12

func makeOpen(previous, generation uint64) *pb.Command {
	open := &pb.OpenRun{RunUid: testUID, PreviousGeneration: previous, Generation: &pb.Generation{Id: generation}}
	return &pb.Command{Kind: &pb.Command_OpenRun{OpenRun: open}}
}

func makeRequest(step world.Step, generation uint64) *pb.SaveRequest {
	request := &pb.SaveRequest{Batches: makeBatches(step)}
	request.Batches[0].Generation = generation
	return request
}

func (group *fakeGroup) applyCommands(t *testing.T, commands ...*pb.Command) {
	group.commitElsewhere(t, commands...)
	require.NoError(t, group.WaitReadBarrier(t.Context()))
}

func (group *fakeGroup) startTerm(t *testing.T) {
	group.electionCount.Add(1)
	group.applyCommands(t, nil)
}

func startOpenRun(t *testing.T) (rpc.ShardServiceClient, *fakeGroup) {
	client, group := startService(t)
	group.applyCommands(t, makeOpen(0, testGeneration))
	return client, group
}

func sendRequests(t *testing.T, client rpc.ShardServiceClient, all ...*pb.SaveRequest) rpc.ShardService_SaveClient {
	stream := sendSteps(t, client, 0)
	for _, request := range all {
		require.NoError(t, stream.Send(request))
	}
	require.NoError(t, stream.CloseSend())
	return stream
}

func requireAborted(t *testing.T, stream rpc.ShardService_SaveClient, expectedCount uint64, message string) {
	t.Helper()
	appliedCount, err := receiveAcknowledgments(stream)
	require.Equal(t, codes.Aborted, status.Code(err), err)
	require.ErrorContains(t, err, message)
	require.Equal(t, expectedCount, appliedCount)
}

func TestSaveEndsAtTheFirstRequestOfAnotherGeneration(t *testing.T) {
	for _, generation := range []uint64{0, nextGeneration} {
		client, group := startOpenRun(t)
		stream := sendRequests(t, client, makeRequest(1, testGeneration), makeRequest(2, generation))
		group.finishEntry(<-group.proposed)
		requireAborted(t, stream, 1, "generation")
		require.Empty(t, group.proposed)
	}
}

func TestSaveDoesNotAcknowledgeARequestThatANewGenerationOvertook(t *testing.T) {
	client, group := startOpenRun(t)
	stream := sendRequests(t, client, makeRequest(1, testGeneration))
	entry := <-group.proposed
	group.applyCommands(t, makeOpen(testGeneration, nextGeneration))
	group.finishEntry(entry)
	requireAborted(t, stream, 0, "generation")
}

func TestSaveWaitsBrieflyForASealedRun(t *testing.T) {
	client, group := startOpenRun(t)
	group.startTerm(t)
	startTime := time.Now()
	requireAborted(t, sendRequests(t, client, makeRequest(1, testGeneration)), 0, "sealed")
	require.GreaterOrEqual(t, time.Since(startTime), reopenTimeout)
	require.Empty(t, group.proposed)

	stream := sendRequests(t, client, makeRequest(1, testGeneration))
	group.applyCommands(t, makeOpen(testGeneration, testGeneration))
	group.finishEntry(<-group.proposed)
	appliedCount, err := receiveAcknowledgments(stream)
	require.ErrorIs(t, err, io.EOF)
	require.EqualValues(t, 1, appliedCount)

	for _, includeLineage := range []bool{false, true} {
		request := &pb.GetProgressRequest{Run: testRun, IncludeLineage: includeLineage}
		progress, err := client.GetProgress(t.Context(), request)
		require.NoError(t, err)
		require.EqualValues(t, 1, progress.GetSavedSteps())
		require.Equal(t, includeLineage, progress.GetLineage() != nil)
	}
}

func TestFetchValuesRefusesAnotherGenerationOnlyAfterQuorumCheck(t *testing.T) {
	client, group := startOpenRun(t)
	fetchValue := func(generation uint64) codes.Code {
		request := &pb.FetchValuesRequest{Run: testRun, Keys: []*pb.ValueKey{{}}, Generation: generation}
		return status.Code(receiveFirst(client.FetchValues(t.Context(), request)))
	}
	group.commitElsewhere(t, makeOpen(testGeneration, nextGeneration))
	require.Equal(t, codes.OK, fetchValue(nextGeneration))
	require.Equal(t, codes.FailedPrecondition, fetchValue(testGeneration))
	group.loseQuorum()
	require.Equal(t, codes.Unavailable, fetchValue(testGeneration))
}

func TestReplicaThatMissedARewindServesNoAbandonedRecord(t *testing.T) {
	client, group := startService(t)
	getRecord := func(step int32) codes.Code {
		run := &pb.ShardRun{RunUid: testUID, RewindGeneration: testGeneration}
		return status.Code(getError(client.GetRecord(t.Context(), &pb.GetRecordRequest{Run: run, Step: step})))
	}
	group.applyCommands(t, makeSaveCommand(makeBatches(1)))
	rewind := &pb.RewindRun{RunUid: testUID, Generation: &pb.Generation{Id: testGeneration}}
	group.commitElsewhere(t, &pb.Command{Kind: &pb.Command_RewindRun{RewindRun: rewind}})
	require.Equal(t, codes.FailedPrecondition, getRecord(1))
	group.loseQuorum()
	require.Equal(t, codes.OK, getRecord(0), "a replica that has applied the rewind needs no quorum")
}
