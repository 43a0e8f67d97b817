package submission

import (
	"context"
	"errors"
	"maps"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/server/backup"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
)

const restoredReason = "restored from a backup"

// Restore creates a run from a backup, under a new UID, so that it shares no call or idempotency key with the original.
// receive returns io.EOF after the last request.
func Restore(
	ctx context.Context, catalog Catalog, receive func() (*pb.RestoreRequest, error),
) (*pb.SubmitResponse, error) {
	first, err := receive()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	uid := generateUID()
	catalog = groupCatalog{catalog, first.GetCallerGroup()}
	visible, err := restoreRun(ctx, catalog, uid, first, decodeBlocks(ctx, first, receive))
	switch {
	case errors.Is(err, backupfile.ErrInvalid):
		return nil, status.Error(codes.InvalidArgument, err.Error())
	case err != nil:
		return nil, err
	case visible.GetUid() == uid:
	case first.GetRestoreId() != 0 && first.GetRestoreId() == visible.GetRestoreId(): // An earlier response was lost.
	default:
		return nil, status.Errorf(codes.FailedPrecondition,
			"run %q already exists; restore the backup into another cluster or data directory", visible.GetName())
	}
	return &pb.SubmitResponse{Run: visible, Created: true}, openRestoredRun(ctx, catalog, visible)
}

// restoreRun returns the visible run with the backup's name, which has another UID if it existed before.
func restoreRun(
	ctx context.Context, catalog Catalog, uid uint64,
	request *pb.RestoreRequest, readBlock func() (*pb.BackupBlock, error),
) (*pb.Run, error) {
	reader, err := backup.NewReader(readBlock)
	if err != nil {
		return nil, err
	}
	original := reader.Header.GetRun()
	if original.GetName() != request.GetName() {
		return nil, status.Errorf(codes.InvalidArgument,
			"the backup of run %q cannot be restored as %.80q, because the id is part of every model request",
			original.GetName(), request.GetName())
	}
	defer catalog.AbandonRun(world.RunUID(uid))
	staging, err := catalog.PutRun(ctx, &pb.Run{
		Uid: uid, OriginalUid: original.GetSubmissionUID(), Name: original.GetName(),
		Spec: assignGroup(original.GetSpec(), request.GetCallerGroup()),
	}, nil)
	if err != nil || staging.IsVisible() {
		return staging, err
	}
	progress, err := stageHistory(ctx, catalog, staging, reader)
	if err != nil {
		return nil, err
	}
	trailer, err := reader.ReadTrailer()
	if err != nil {
		return nil, err
	}
	if err := reader.CheckDigest(func(visit func(*pb.Message)) error {
		return catalog.ScanCarriedMessages(ctx, staging, visit)
	}); err != nil {
		return nil, err
	}
	entry := buildRestoredEntry(trailer, progress)
	revertLaterChanges(entry, original, trailer.GetProgress(), progress)
	entry.OriginalUid, entry.Uid, entry.RestoreId = entry.GetSubmissionUID(), uid, request.GetRestoreId()
	entry.Spec = assignGroup(entry.GetSpec(), request.GetCallerGroup())
	return catalog.PutRun(ctx, entry, request.GetCondition())
}

// buildRestoredEntry never returns a running entry, so a restore spends nothing.
func buildRestoredEntry(trailer *pb.BackupTrailer, progress *pb.Progress) *pb.Run {
	entry := proto.CloneOf(trailer.GetRun())
	entry.RewindGeneration, entry.Ledger = 0, buildRestoredLedger(trailer, progress)
	entry.RecordFinalUsage(progress)
	catalog.CloseSteps(entry, trailer.GetProgress().GetMinStep())
	switch {
	case entry.GetState() == pb.RunState_RUN_STATE_CANCELED:
	case progress.GetMinStep() == entry.GetSpec().GetSteps():
		entry.State, entry.Reason, entry.RejectedResponse = pb.RunState_RUN_STATE_COMPLETED, "", nil
	case entry.GetState() != pb.RunState_RUN_STATE_PAUSED:
		entry.State, entry.Reason = pb.RunState_RUN_STATE_PAUSED, restoredReason
	case !strings.HasPrefix(entry.GetReason(), restoredReason):
		entry.Reason = restoredReason + "; before that: " + entry.GetReason()
	}
	return entry
}

// buildRestoredLedger keeps every budget as spent as it was in the original. The shards have totaled only the restored
// records, so each other call of the original becomes a paid call without a record. The original's reservation
// counts as spent, because its workers cannot be asked what they used.
func buildRestoredLedger(trailer *pb.BackupTrailer, restored *pb.Progress) *pb.Ledger {
	original, ledger := trailer.GetProgress(), trailer.GetRun().GetLedger()
	omittedCallCount := original.CountRecordedCalls() - restored.CountRecordedCalls()
	unsavedUsage := map[string]float64{}
	maps.Copy(unsavedUsage, ledger.GetUnsavedUsage())
	for name, total := range original.GetUsage() {
		unsavedUsage[name] += total - restored.GetUsage()[name]
	}
	input := ledger.GetKeptInput()
	if input.GetStep() > restored.GetMinStep()+1 { // It names values that the backup lacks.
		input = nil
	}
	return &pb.Ledger{
		KeptInput: input, ServedUrls: ledger.GetServedUrls(),
		Version: ledger.GetVersion(), Calls: trailer.GetRun().CountCalls(original), UnsavedUsage: unsavedUsage,
		MeasuredUnsavedCalls: ledger.GetMeasuredUnsavedCalls() + omittedCallCount,
		UnmeasuredSavedCalls: ledger.GetUnmeasuredSavedCalls(), CostSamples: ledger.GetCostSamples(),
	}
}
