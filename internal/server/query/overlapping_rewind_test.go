package query

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/test/fixtures/fakeshards"
)

// rewindingNode applies a rewind to every shard just after it has served data. Until then, shard 1 has a generation
// that the others lack.
type rewindingNode struct {
	*fakeshards.Node
	isRewound atomic.Bool
	// failsStaleReads leaves the lineages to the quorums.
	failsStaleReads bool
}

const testRewind = 77

func (node *rewindingNode) GetProgress(ctx context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	progress, err := node.Node.GetProgress(ctx, request)
	if node.isRewound.Load() {
		if node.failsStaleReads && request.GetAllowStale() {
			return nil, errNoQuorum
		}
		progress.Generation, progress.RewindGeneration = testRewind, testRewind
		progress.Lineage.Generations = append(progress.Lineage.Generations,
			&pb.Generation{Id: testRewind, MinStep: fakeshards.BranchStep})
	}
	return progress, err
}

func (node *rewindingNode) GetRecord(ctx context.Context, request *pb.GetRecordRequest) (*pb.RecordBatch, error) {
	defer node.isRewound.Store(true)
	return node.Node.GetRecord(ctx, request)
}

func (node *rewindingNode) ScanRecords(
	request *pb.ScanRecordsRequest, stream rpc.ShardService_ScanRecordsServer,
) error {
	node.isRewound.Store(true)
	return node.Node.ScanRecords(request, stream)
}

func (node *rewindingNode) ReadMessages(_ context.Context, request *pb.ReadMessagesRequest) (*pb.MessageList, error) {
	node.isRewound.Store(true)
	return &pb.MessageList{Generation: node.State.Generations[request.GetRun().GetShard()].Load()}, nil
}

func TestNoReadReturnsWhatAnOverlappingRewindDiscards(t *testing.T) {
	ignoreRecord := func(*world.Record, []byte) error { return nil }
	for name, read := range map[string]func(context.Context, *fixture) error{
		"record": func(ctx context.Context, f *fixture) error {
			_, err := f.GetRecord(ctx, f.run, world.AgentStep{Agent: 1, Step: testClock}, 0)
			return err
		},
		"outputs": func(ctx context.Context, f *fixture) error {
			selection := api.Selection{FirstStep: testClock, LastStep: testClock, Agents: api.BuildAgentRanges(1)}
			return f.ScanSelection(ctx, f.run, &api.ScanRequest{Selection: selection}, ignoreRecord)
		},
		"snapshot": func(ctx context.Context, f *fixture) error {
			return f.ScanRecords(ctx, f.run, testClock, testClock, api.Omission{}, ignoreRecord)
		},
		"messages": func(ctx context.Context, f *fixture) error {
			_, err := f.ReadMessages(ctx, f.run, testClock, &pb.MailboxKey{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, failsStaleReads := range []bool{false, true} {
				runInVirtualTime(t, func(t *testing.T, f *fixture) {
					f.state.Generations[1].Store(9)
					require.ErrorContains(t, f.CheckHistory(t.Context(), f.run, testClock), rewindAdvice)
					node := &rewindingNode{Node: &f.local, failsStaleReads: failsStaleReads}
					for nodeID := range uint64(3) {
						f.readers.Store(nodeID+1, node)
					}
					err := read(t.Context(), f)
					require.Equal(t, codes.Unavailable, status.Code(err), err)
					if !failsStaleReads {
						require.ErrorIs(t, err, errRewound)
					}
				})
			}
		})
	}
}
