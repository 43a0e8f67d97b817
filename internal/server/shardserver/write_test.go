package shardserver

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/replica"
	"outstep/internal/world"
)

func sendSteps(t *testing.T, client rpc.ShardServiceClient, lastStep world.Step) rpc.ShardService_SaveClient {
	stream, err := client.Save(t.Context())
	require.NoError(t, err)
	for step := range lastStep {
		require.NoError(t, stream.Send(&pb.SaveRequest{Batches: makeBatches(step + 1)}))
	}
	return stream
}

func receiveAcknowledgments(stream rpc.ShardService_SaveClient) (appliedCount uint64, err error) {
	for {
		response, err := stream.Recv()
		if err != nil {
			return appliedCount, err
		}
		appliedCount = response.GetAppliedRequestCount()
	}
}

// A reordered step would not be its agent's next, so the clock would stop.
func TestSaveKeepsOrderAndAcknowledgesEverythingBeforeEOF(t *testing.T) {
	client, group := startService(t)
	require.NoError(t, group.WaitReadBarrier(t.Context()))
	stream := sendSteps(t, client, 500)
	require.NoError(t, stream.CloseSend())
	for progress := new(pb.Progress); progress.GetMinStep() < 500; progress, _ = group.store.GetProgress(testUID) {
		group.finishEntry(<-group.proposed)
	}
	appliedCount, err := receiveAcknowledgments(stream)
	require.ErrorIs(t, err, io.EOF)
	require.EqualValues(t, 500, appliedCount)
}

func TestSaveGrantsLargeRequestsWithinItsBudgetDespiteAFrozenWorker(t *testing.T) {
	client, group := startService(t)
	require.NoError(t, group.WaitReadBarrier(t.Context()))
	waitForGrant := func() rpc.ShardService_SaveClient {
		stream := sendSteps(t, client, 0)
		require.NoError(t, stream.Send(&pb.SaveRequest{AnnouncedBytes: grantBudgetBytes}))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.True(t, response.GetGrant())
		return stream
	}
	startTime := time.Now()
	waitForGrant()
	stream := waitForGrant()
	require.GreaterOrEqual(t, time.Since(startTime), grantTimeout)

	require.NoError(t, stream.Send(&pb.SaveRequest{Batches: makeBatches(1)}))
	require.NoError(t, stream.CloseSend())
	group.finishEntry(<-group.proposed)
	appliedCount, err := receiveAcknowledgments(stream)
	require.ErrorIs(t, err, io.EOF)
	require.EqualValues(t, 1, appliedCount, "an announcement is no request")
}

func TestSaveAcknowledgesOnlyAppliedRequests(t *testing.T) {
	for name, interrupt := range map[string]func(*fakeGroup){
		"proposal fails":  func(group *fakeGroup) { (<-group.proposed).done(replica.ErrNotLeader) },
		"leadership ends": func(group *fakeGroup) { close(group.leadershipEnded) },
	} {
		client, group := startService(t)
		stream := sendSteps(t, client, 3)
		group.finishEntry(<-group.proposed)
		response, err := stream.Recv()
		require.NoError(t, err)
		require.EqualValues(t, 1, response.GetAppliedRequestCount())
		interrupt(group)
		require.Equal(t, codes.Unavailable, status.Code(getError(stream.Recv())), name)
	}
}

func TestRefusedWritesAreNotProposed(t *testing.T) {
	client, group := startService(t)
	getCode := func(request *pb.ProposeRequest) codes.Code {
		return status.Code(getError(client.Propose(t.Context(), request)))
	}
	stream := sendSteps(t, client, 0)
	require.NoError(t, stream.Send(&pb.SaveRequest{Batches: []*pb.RecordBatch{{Records: []byte{0xff}}}}))
	require.Equal(t, codes.InvalidArgument, status.Code(getError(stream.Recv())))
	require.Equal(t, codes.InvalidArgument, getCode(&pb.ProposeRequest{}))
	require.Equal(t, codes.Unavailable, getCode(&pb.ProposeRequest{Shard: -1, Command: makeSaveCommand(nil)}))
	close(group.leadershipEnded)
	require.Equal(t, codes.Unavailable, getCode(&pb.ProposeRequest{Command: makeSaveCommand(nil)}))
	require.Empty(t, group.proposed)
}

func countRecordBytes(command *pb.Command) (count int) {
	for _, batch := range command.GetSaveRecords().GetBatches() {
		count += len(batch.GetRecords())
	}
	return count
}

func TestCommitterMergesOnlyConsecutiveSavesOfOneTerm(t *testing.T) {
	group := newFakeGroup(t)
	committer := newCommitter(group, proposalBudgetBytes)
	submitCommands := func(term uint64, command *pb.Command, count int) {
		for range count {
			require.NoError(t, committer.submitCommand(t.Context(), term, command, 0, func(error) {}))
		}
	}
	save := makeSaveCommand(makeBatches(1))
	submitCommands(1, save, maxPartialEntries+10)
	submitCommands(2, save, 5)
	submitCommands(2, &pb.Command{Kind: &pb.Command_DropRun{}}, 1)
	submitCommands(2, save, 3)
	require.Len(t, group.proposed, maxPartialEntries)
	for range maxPartialEntries {
		(<-group.proposed).done(nil)
	}
	recordBytes := countRecordBytes(save)
	for _, expected := range [][2]int{{1, 10}, {2, 5}, {2, 0}, {2, 3}} {
		entry, command := <-group.proposed, new(pb.Command)
		require.NoError(t, proto.Unmarshal(entry.data, command))
		require.Equal(t, expected, [2]int{int(entry.term), countRecordBytes(command) / recordBytes})
		entry.done(nil)
	}
}

func TestCommitterBlocksWhileBudgetIsExhausted(t *testing.T) {
	group := newFakeGroup(t)
	committer := newCommitter(group, 1)
	submitCommand := func(ctx context.Context) error {
		return committer.submitCommand(ctx, testTerm, makeSaveCommand(makeBatches(1)), 0, func(error) {})
	}
	require.NoError(t, submitCommand(t.Context()), "a command above the whole budget is accepted alone")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, submitCommand(ctx), context.DeadlineExceeded)
	(<-group.proposed).done(replica.ErrNotLeader)
	require.NoError(t, submitCommand(t.Context()))
}

func TestCommitterBudgetFollowsTheNumberOfLocalReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{proposed: make(chan proposedEntry, 12)}
		committer := newCommitter(group, 12*proposalOverheadBytes)
		for _, replicaCount := range []int64{3, 6, 1} {
			group.otherReplicaCount.Store(replicaCount - 1)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			var acceptedCount int64
			for committer.submitCommand(ctx, testTerm, &pb.Command{}, 0, func(error) {}) == nil {
				acceptedCount++
			}
			cancel()
			require.Equal(t, 12/replicaCount, acceptedCount)
			for range acceptedCount {
				(<-group.proposed).done(nil)
			}
		}
	})
}

func TestCommitterProposesAtTheEarliestDeadlineOfItsCommands(t *testing.T) {
	const ms = time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{proposed: make(chan proposedEntry, 10)}
		committer := newCommitter(group, proposalBudgetBytes)
		for _, test := range []struct {
			maxDelays     []time.Duration
			recordBytes   int
			expectedDelay time.Duration
		}{
			{[]time.Duration{9 * ms, 4 * ms, 7 * ms}, 1, 4 * ms},
			{[]time.Duration{9 * ms, 0}, 1, 0},
			{[]time.Duration{time.Hour}, 1, maxCommandDelay},
			{[]time.Duration{9 * ms, 9 * ms}, targetEntryBytes / 2, 0},
		} {
			startTime := time.Now()
			for _, maxDelay := range test.maxDelays {
				save := makeSaveCommand([]*pb.RecordBatch{{Records: make([]byte, test.recordBytes)}})
				require.NoError(t, committer.submitCommand(t.Context(), testTerm, save, maxDelay, func(error) {}))
			}
			entry, command := <-group.proposed, new(pb.Command)
			require.Equal(t, test.expectedDelay, time.Since(startTime))
			require.NoError(t, proto.Unmarshal(entry.data, command))
			require.Equal(t, len(test.maxDelays)*test.recordBytes, countRecordBytes(command))
			entry.done(nil)
			synctest.Wait()
		}
	})
}
