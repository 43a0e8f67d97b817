package shardserver

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
)

func getError[Response any](_ Response, err error) error { return err }

func receiveFirst[Response any](stream grpc.ServerStreamingClient[Response], err error) error {
	if err != nil {
		return err
	}
	return getError(stream.Recv())
}

// reads succeed once step 1 of the test run is saved.
var reads = map[string]func(context.Context, rpc.ShardServiceClient) error{
	"GetRun": func(ctx context.Context, client rpc.ShardServiceClient) error {
		return getError(client.GetRun(ctx, &pb.GetRunRequest{Name: "town"}))
	},
	"GetProgress": func(ctx context.Context, client rpc.ShardServiceClient) error {
		return getError(client.GetProgress(ctx, &pb.GetProgressRequest{Run: testRun}))
	},
	"GetRecord": func(ctx context.Context, client rpc.ShardServiceClient) error {
		return getError(client.GetRecord(ctx, &pb.GetRecordRequest{Run: testRun, Step: 1}))
	},
	"ListAgentIDs": func(ctx context.Context, client rpc.ShardServiceClient) error {
		return receiveFirst(client.ListAgentIDs(ctx, testRun))
	},
	"ScanRecords": func(ctx context.Context, client rpc.ShardServiceClient) error {
		return receiveFirst(client.ScanRecords(ctx, &pb.ScanRecordsRequest{Run: testRun, LastStep: 1}))
	},
	"FetchValues": func(ctx context.Context, client rpc.ShardServiceClient) error {
		request := &pb.FetchValuesRequest{Run: testRun, Keys: []*pb.ValueKey{{}, {Step: 1}}}
		return receiveFirst(client.FetchValues(ctx, request))
	},
	"Follow": func(ctx context.Context, client rpc.ShardServiceClient) error {
		return receiveFirst(client.Follow(ctx, &pb.FollowRequest{Run: testRun, FirstStep: 1}))
	},
}

func TestReadsAreRefusedOnlyAfterQuorumCheck(t *testing.T) {
	for name, read := range reads {
		t.Run(name, func(t *testing.T) {
			startLagging := func() (*fakeGroup, func() codes.Code) {
				client, group := startService(t)
				group.commitElsewhere(t, makeSaveCommand(makeBatches(1)))
				return group, func() codes.Code { return status.Code(read(t.Context(), client)) }
			}
			group, getCode := startLagging()
			require.Equal(t, codes.OK, getCode(), "lagging replica")
			group.commitElsewhere(t, &pb.Command{Kind: &pb.Command_DropRun{DropRun: testUID}})
			require.NoError(t, group.WaitReadBarrier(t.Context()))
			require.Equal(t, codes.NotFound, getCode(), "dropped run")

			group, getCode = startLagging()
			group.loseQuorum()
			require.Equal(t, codes.Unavailable, getCode(), "lagging replica without a quorum")

			group, getCode = startLagging()
			require.NoError(t, group.WaitReadBarrier(t.Context()))
			group.loseQuorum()
			isImmutable := name != "GetRun" && name != "GetProgress" && name != "Follow"
			require.Equal(t, isImmutable, getCode() == codes.OK, "only immutable data is served without a quorum")
		})
	}
}

func TestUnappliedStepIsNeverCalledUnsaved(t *testing.T) {
	for _, name := range []string{"GetRecord", "ScanRecords", "FetchValues", "Follow"} {
		client, group := startService(t)
		require.Equal(t, codes.FailedPrecondition, status.Code(reads[name](t.Context(), client)), name)
		group.commitElsewhere(t, makeSaveCommand(makeBatches(1)))
		require.NoError(t, reads[name](t.Context(), client), name)
	}
}

func TestWaitingReads(t *testing.T) {
	client, group := startService(t)
	hour, brief := durationpb.New(time.Hour), durationpb.New(50*time.Millisecond)
	var progress *pb.Progress
	var readers errgroup.Group
	readers.Go(func() error {
		return getError(client.GetRecord(t.Context(), &pb.GetRecordRequest{Run: testRun, Step: 1, Wait: hour}))
	})
	readers.Go(func() (err error) {
		request := &pb.GetProgressRequest{Run: testRun, WaitForStep: 1, Wait: hour}
		progress, err = client.GetProgress(t.Context(), request)
		return err
	})

	start := time.Now()
	_, err := client.GetRecord(t.Context(), &pb.GetRecordRequest{Run: testRun, Step: 1, Wait: brief})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	_, err = client.GetProgress(t.Context(), &pb.GetProgressRequest{Run: testRun, WaitForStep: 1, Wait: brief})
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), 2*brief.AsDuration())

	group.commitElsewhere(t, makeSaveCommand(makeBatches(1)))
	require.NoError(t, group.WaitReadBarrier(t.Context()))
	require.NoError(t, readers.Wait())
	require.EqualValues(t, 1, progress.GetMinStep())

	group.loseQuorum()
	_, err = client.GetRecord(t.Context(), &pb.GetRecordRequest{Run: testRun, Step: 2, Wait: hour})
	require.Equal(t, codes.Unavailable, status.Code(err), "an isolated replica must release its readers")
}

func TestReplicaInMidStagingServesTheWholeIDTable(t *testing.T) {
	const uid = testUID + 2
	expected, batch := []string{"ada", "bo", "cy"}, &pb.RecordBatch{RunUid: uid}
	for lagging := range expected {
		client, group := startService(t)
		group.commitElsewhere(t, makeCreate(uid, 3))
		for agent, id := range expected {
			if agent != lagging {
				group.commitElsewhere(t, makeStage(batch, int32(agent), id))
			}
		}
		require.NoError(t, group.WaitReadBarrier(t.Context()))
		group.commitElsewhere(t, makeStage(batch, int32(lagging), expected[lagging]))

		var ids []string
		stream, err := client.ListAgentIDs(t.Context(), &pb.ShardRun{RunUid: uid})
		for chunk := new(pb.AgentIDs); err == nil; chunk, err = stream.Recv() {
			ids = append(ids, chunk.GetIds()...)
		}
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, expected, ids)
	}
}

func TestProgressOmitsTheStepsAboveTheRequestedOne(t *testing.T) {
	client, group := startService(t)
	group.commitElsewhere(t, makeSaveCommand(makeBatches(1)))
	group.commitElsewhere(t, makeSaveCommand(makeBatches(2)))
	for highestStep, expected := range map[int32]int32{0: 2, 1: 1, 3: 2} {
		progress, err := client.GetProgress(t.Context(), &pb.GetProgressRequest{Run: testRun, HighestStep: highestStep})
		require.NoError(t, err)
		require.Equal(t, expected, progress.GetMaxStep())
	}
}

func TestFollowEndsWhenTheReplicaIsSuspended(t *testing.T) {
	client, group := startService(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	stream, err := client.Follow(ctx, &pb.FollowRequest{Run: testRun})
	require.NoError(t, receiveFirst(stream, err))
	group.isSuspended.Store(true)
	for err == nil {
		_, err = stream.Recv()
	}
	require.Equal(t, codes.Unavailable, status.Code(err))
}
