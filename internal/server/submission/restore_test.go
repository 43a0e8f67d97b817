package submission

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
)

// The records of the test backup fill the stager's buffer three times.
const (
	backupAgentCount, backupStepCount = 16, 100
	backupOutputBytes                 = 16 << 10
)

// buildRestoreRequests returns a backup of run in which each step used 2 tokens. The original had 5 more steps.
func buildRestoreRequests(t *testing.T, run *pb.Run) ([]*pb.RestoreRequest, *pb.Progress) {
	ids := &pb.AgentIDs{}
	for agent := range backupAgentCount {
		ids.Ids = append(ids.Ids, fmt.Sprintf("%02d", agent))
	}
	blocks := []*pb.BackupBlock{
		{Kind: &pb.BackupBlock_Header{Header: &pb.BackupHeader{Run: run, MinStep: backupStepCount}}},
		{Kind: &pb.BackupBlock_Ids{Ids: ids}},
	}
	null := world.Value{Bytes: []byte("null")}
	record := world.Record{Public: null, Private: null, Output: make([]byte, backupOutputBytes)}
	for record.Step = range backupStepCount + 1 {
		var records []byte
		for record.Agent = range backupAgentCount {
			records = world.AppendRecord(records, &record)
		}
		blocks = append(blocks, &pb.BackupBlock{Kind: &pb.BackupBlock_Records{Records: records}})
		record.Usage = []world.Usage{{Name: "tokens", Amount: 2}}
	}
	const savedStepCount = backupAgentCount*backupStepCount + 5
	progress := &pb.Progress{
		SavedSteps: savedStepCount, RewoundSteps: 3, Usage: map[string]float64{"tokens": 2 * (savedStepCount + 3)},
	}
	trailer := &pb.BackupTrailer{Run: run, Progress: progress}

	var file bytes.Buffer
	writer, err := backupfile.NewWriter(&file)
	require.NoError(t, err)
	for _, block := range append(blocks, &pb.BackupBlock{Kind: &pb.BackupBlock_Trailer{Trailer: trailer}}) {
		require.NoError(t, writer.WriteBlock(block))
	}
	require.NoError(t, writer.Finish())
	reader, err := backupfile.NewReader(&file)
	require.NoError(t, err)
	var requests []*pb.RestoreRequest
	for payload, err := reader.ReadPayload(); err == nil; payload, err = reader.ReadPayload() {
		requests = append(requests, &pb.RestoreRequest{Name: run.GetName(), Payload: payload})
	}
	return requests, progress
}

func newOriginalRun(state pb.RunState, stepCount int32) *pb.Run {
	return &pb.Run{Uid: 1, Name: "town", State: state, Spec: newTestSpec(backupAgentCount, stepCount)}
}

func TestRestoreStagesEveryStepAndKeepsTheSpending(t *testing.T) {
	original := newOriginalRun(pb.RunState_RUN_STATE_RUNNING, backupStepCount+1)
	original.RewindGeneration, original.UnsavedUsage = 9, map[string]float64{"calls": 1, "tokens": 2}
	original.Ledger = &pb.Ledger{
		Calls: 1700, ReservedCalls: 50, WorkerIds: []uint64{4}, WorkerCalls: []int64{1700},
		UnsavedUsage: map[string]float64{"tokens": 14}, MeasuredUnsavedCalls: 7, UnmeasuredSavedCalls: 1,
	}
	requests, originalProgress := buildRestoreRequests(t, original)
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		response, err := Restore(t.Context(), catalog, streamRequests(requests...))
		require.NoError(t, err)
		restored := response.GetRun()
		require.Same(t, catalog.entry, restored)
		require.EqualValues(t, backupAgentCount*backupStepCount, catalog.progress.GetSavedSteps())
		require.Equal(t, pb.RunState_RUN_STATE_PAUSED, restored.GetState())
		require.NotEqual(t, original.GetUid(), restored.GetUid())
		require.Zero(t, restored.GetRewindGeneration())
		require.Zero(t, restored.GetLedger().GetReservedCalls())
		require.Empty(t, restored.GetLedger().GetWorkerIds())
		for _, name := range []string{"calls", "tokens"} {
			expected := original.ComputeSpending(name, originalProgress)
			require.Equal(t, expected, restored.ComputeSpending(name, catalog.progress))
		}
	})
}

func TestEveryShardHasAGenerationOfARestoredRunThatHasEnded(t *testing.T) {
	requests, _ := buildRestoreRequests(t, newOriginalRun(completed, backupStepCount))
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		_, err := Restore(t.Context(), catalog, streamRequests(requests...))
		require.NoError(t, err)
		require.NotContains(t, catalog.generations, uint64(0))
	})
}

func TestARestoredRunIsNeverRunning(t *testing.T) {
	for state, expectedByMinStep := range map[pb.RunState][2]pb.RunState{
		pb.RunState_RUN_STATE_RUNNING: {paused, completed}, paused: {paused, completed}, completed: {paused, completed},
		pb.RunState_RUN_STATE_CANCELED: {pb.RunState_RUN_STATE_CANCELED, pb.RunState_RUN_STATE_CANCELED},
	} {
		for minStep, expected := range expectedByMinStep {
			trailer := &pb.BackupTrailer{Run: newOriginalRun(state, 1)}
			entry := buildRestoredEntry(trailer, &pb.Progress{MinStep: int32(minStep)})
			require.Equal(t, expected, entry.GetState(), "%v with min_step %d", state, minStep)
		}
	}
}

func TestARestoreClosesEveryStepThatTheOriginalMayHaveSent(t *testing.T) {
	for _, testCase := range []struct{ lookahead, pauseStep, closedStep, expected int32 }{
		{expected: 18}, {lookahead: 3, expected: 13}, {pauseStep: 12, expected: 12}, {closedStep: 30, expected: 30},
	} {
		original := newOriginalRun(paused, 100)
		original.Spec.MaxSkew, original.Spec.Lookahead = 8, testCase.lookahead
		original.PauseStep, original.ClosedStep = testCase.pauseStep, testCase.closedStep
		// The original has advanced while its records were copied.
		trailer := &pb.BackupTrailer{Run: original, Progress: &pb.Progress{MinStep: 10}}
		entry := buildRestoredEntry(trailer, &pb.Progress{MinStep: 4})
		require.Equal(t, testCase.expected, entry.GetClosedStep(), "%+v", testCase)
	}
}

func TestOnlyARepeatedRestoreMayFindItsRun(t *testing.T) {
	requests, _ := buildRestoreRequests(t, newOriginalRun(pb.RunState_RUN_STATE_COMPLETED, backupStepCount))
	for ids, expected := range map[[2]uint64]codes.Code{
		{7, 7}: codes.OK, {7, 8}: codes.FailedPrecondition, {0, 0}: codes.FailedPrecondition,
	} {
		synctest.Test(t, func(t *testing.T) {
			catalog := &memoryCatalog{}
			requests[0].RestoreId = ids[0]
			first, err := Restore(t.Context(), catalog, streamRequests(requests...))
			require.NoError(t, err)
			requests[0].RestoreId = ids[1]
			_, err = Restore(t.Context(), catalog, streamRequests(requests...))
			require.Equal(t, expected, status.Code(err), err)
			require.Same(t, first.GetRun(), catalog.entry)
		})
	}
}

func TestAFailedRestoreLeavesNoRun(t *testing.T) {
	requests, _ := buildRestoreRequests(t, newOriginalRun(pb.RunState_RUN_STATE_COMPLETED, backupStepCount))
	for expected, failProposal := range map[string]func(context.Context) error{
		"not the coordinator": func(context.Context) error {
			return status.Error(codes.Unavailable, "not the coordinator")
		},
		"shard is down": func(ctx context.Context) error {
			<-ctx.Done()
			return status.Error(codes.Unavailable, "shard is down")
		},
		"the shards saved": func(context.Context) error { return nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			catalog := &memoryCatalog{intercept: func(ctx context.Context, proposalCount int) (bool, error) {
				if proposalCount == 10 {
					return false, failProposal(ctx)
				}
				return true, nil
			}}
			_, err := Restore(t.Context(), catalog, streamRequests(requests...))
			require.ErrorContains(t, err, expected)
			require.Equal(t, codes.Unavailable, status.Code(err))
			require.Nil(t, catalog.entry)
		})
	}
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		_, err := Restore(t.Context(), catalog, streamRequests(requests[:len(requests)-1]...))
		require.Equal(t, codes.InvalidArgument, status.Code(err), err)
		require.Nil(t, catalog.entry)
	})
}
