// Package backup copies one run out of a cluster while it advances, and reads such a copy back. The copy does not
// depend on the cluster's layout. Package backupfile frames it, and package submission restores it.
package backup

import (
	"context"
	"io"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/server/query"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

const idsPerBlock = backupfile.TargetBlockBytes / world.MaxIDBytes

var errHistoryChanged = status.Error(codes.Unavailable,
	"the run was rewound, rolled back, extended, given its first input, or continued under another model "+
		"during the backup")

// Source is the part of query.Cluster that a backup reads.
type Source interface {
	GetRouting() *pb.Routing
	GetRun(ctx context.Context, name string) (*pb.Run, error)
	GetAgentIDs(ctx context.Context, uid world.RunUID) ([]string, error)
	GetInheritedIDs(ctx context.Context, uid world.RunUID, count int32) ([]string, error)
	GetShardLineage(ctx context.Context, shard int, uid world.RunUID) (*pb.Progress, error)
	CheckHistory(ctx context.Context, run *pb.Run, lastStep world.Step) error
	ScanUndeliveredMessages(ctx context.Context, run *pb.Run, step world.Step, visit func(*pb.Message) error) error
	ScanInputs(ctx context.Context, run *pb.Run, firstIndex int32, visit func([]*pb.ExternalInput) error) error
	ScanStoredRecords(
		ctx context.Context, run *pb.Run, firstStep, lastStep world.Step, visit func(*world.Record, []byte) error,
	) error
}

// WriteRun writes a backup that has at least every step that was saved before the call. After an error, which is a
// gRPC status unless output returned it, the output is truncated, so no reader accepts it.
func WriteRun(ctx context.Context, source Source, run *pb.Run, output io.Writer) error {
	// A restored run has no lineage, so it could not tell that its records come from different histories.
	if err := source.CheckHistory(ctx, run, world.MaxStep); err != nil {
		return err
	}
	shards, err := readShards(ctx, source, run)
	if err != nil {
		return err
	}
	ids, err := source.GetAgentIDs(ctx, world.RunUID(run.GetUid()))
	if err != nil {
		return err
	}
	var inheritedIDs []string
	if count := run.GetSpec().GetInheritedIdCount(); count > 0 {
		if inheritedIDs, err = source.GetInheritedIDs(ctx, world.RunUID(run.GetUid()), count); err != nil {
			return err
		}
	}
	file, err := backupfile.NewWriter(output)
	if err != nil {
		return err
	}
	progress := pb.SumProgress(shards)
	header := &pb.BackupHeader{Run: redactRun(run), MinStep: progress.GetMinStep()}
	if err := file.WriteBlock(&pb.BackupBlock{Kind: &pb.BackupBlock_Header{Header: header}}); err != nil {
		return err
	}
	chunks := slices.Collect(slices.Chunk(ids, idsPerBlock))
	for _, chunk := range slices.AppendSeq(chunks, slices.Chunk(inheritedIDs, idsPerBlock)) {
		block := &pb.BackupBlock{Kind: &pb.BackupBlock_Ids{Ids: &pb.AgentIDs{Ids: chunk}}}
		if err := file.WriteBlock(block); err != nil {
			return err
		}
	}
	tracked := &trackedSource{Source: source, minStep: world.Step(progress.GetMinStep())}
	if run.GetSpec().HasBirths() {
		err = writePopulation(ctx, tracked, header, progress, ids, file)
	} else {
		err = writeFixedPopulation(ctx, tracked, header, progress, ids, file)
	}
	if err != nil {
		return err
	}
	trailer, err := buildTrailer(ctx, tracked, run, shards)
	if err != nil {
		return err
	}
	if err := file.WriteBlock(&pb.BackupBlock{Kind: &pb.BackupBlock_Trailer{Trailer: trailer}}); err != nil {
		return err
	}
	return file.Finish()
}

// redactRun removes the credentials that the URLs of a run from the first release may hold.
func redactRun(run *pb.Run) *pb.Run {
	run = proto.CloneOf(run)
	run.ControlRequestIds = nil
	settings.RedactModel(run.GetSpec().GetModel())
	return run
}

// readShards returns each shard's progress and lineage.
func readShards(ctx context.Context, source Source, run *pb.Run) ([]*pb.Progress, error) {
	return query.ReadLineages(ctx, source, len(source.GetRouting().GetShards()), world.RunUID(run.GetUid()))
}

func writeFixedPopulation(
	ctx context.Context, source Source, header *pb.BackupHeader, progress *pb.Progress, ids []string,
	file *backupfile.Writer,
) error {
	source, err := limitClocks(ctx, source, header.GetRun(), progress)
	if err != nil {
		return err
	}
	wakes, err := writeInputs(ctx, source, header, progress, file)
	if err != nil {
		return err
	}
	cut := newCut(header, func(*world.Record) error { return nil })
	wakes.applyTo(cut, ids)
	return writeRecords(ctx, source, header, cut, world.Step(progress.GetMaxStep()), file)
}

func writeRecords(
	ctx context.Context, source Source, header *pb.BackupHeader, cut *cut, lastStep world.Step, file *backupfile.Writer,
) error {
	block := &pb.BackupBlock_Records{}
	if err := writeCarriedMessages(ctx, source, header.GetRun(), cut, file); err != nil {
		return err
	}
	addRecord := func(record *world.Record, encoded []byte) error {
		// An open span is written whole. The reader repeats the cut, and so finds where it ends.
		if verdict, err := cut.offerRecord(record); verdict == verdictExcluded {
			return err
		}
		if len(block.Records) >= backupfile.TargetBlockBytes {
			if err := file.WriteBlock(&pb.BackupBlock{Kind: block}); err != nil {
				return err
			}
			block.Records = block.Records[:0]
		}
		block.Records = append(block.Records, encoded...)
		return nil
	}
	if err := source.ScanStoredRecords(ctx, header.GetRun(), cut.firstStep, lastStep, addRecord); err != nil {
		return err
	}
	if err := cut.finish(); err != nil {
		return err
	}
	return file.WriteBlock(&pb.BackupBlock{Kind: block})
}

// buildTrailer reads the run again, and fails unless the records that were read meanwhile belong to one history.
func buildTrailer(
	ctx context.Context, source *trackedSource, earlierRun *pb.Run, earlierShards []*pb.Progress,
) (*pb.BackupTrailer, error) {
	earlier, wasRunning := pb.SumProgress(earlierShards), earlierRun.GetState() == pb.RunState_RUN_STATE_RUNNING
	for range maxAttemptCount {
		run, err := readSameRun(ctx, source, earlierRun)
		if err != nil {
			return nil, err
		}
		shards, err := readShards(ctx, source, run)
		if err != nil {
			return nil, err
		}
		wasRunning = wasRunning || run.GetState() == pb.RunState_RUN_STATE_RUNNING
		branchStep, isContinued := findBranchStep(earlierShards, shards, wasRunning)
		if !isContinued || mayLackInputs(earlier, pb.SumProgress(shards)) {
			break
		}
		if branchStep >= world.Step(earlier.GetMaxStep()) {
			return &pb.BackupTrailer{Run: redactRun(run), Progress: pb.SumProgress(shards)}, nil
		}
		if err := source.compareAbove(ctx, run, branchStep); err != nil {
			return nil, err
		}
		earlierShards = shards
	}
	return nil, errHistoryChanged
}

// readSameRun fails if the run has changed in a way that a backup cannot describe.
func readSameRun(ctx context.Context, source Source, earlier *pb.Run) (*pb.Run, error) {
	switch run, err := source.GetRun(ctx, earlier.GetName()); {
	case err != nil:
		return nil, err
	case run.GetUid() != earlier.GetUid():
		return nil, status.Errorf(codes.NotFound, "run %q was deleted during the backup", run.GetName())
	case run.GetRewindGeneration() != earlier.GetRewindGeneration(),
		run.GetSpec().GetSteps() != earlier.GetSpec().GetSteps(),
		run.GetSpec().GetRules() != earlier.GetSpec().GetRules(),
		len(run.ListAnswerChanges()) != len(earlier.ListAnswerChanges()):
		return nil, errHistoryChanged
	default:
		return run, nil
	}
}
