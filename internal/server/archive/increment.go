package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/schedule/catalog"
	"outstep/internal/server/backup"
	"outstep/internal/server/query"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

const (
	// maxIncrementBytes of records end an increment at the next complete step. That bounds what a failure
	// repeats, and lets other runs have their turn.
	maxIncrementBytes = 256 << 20
	idsPerBlock       = targetBlockBytes / world.MaxIDBytes
	messagesPerBlock  = 1000
)

var (
	errIncrementFull = errors.New("the increment has reached its size")
	errRunChanged    = errors.New("the run was rewound, extended, paused or given another model during the increment")
)

// Cluster is the part of query.Cluster that an archiver reads.
type Cluster interface {
	backup.Source
	GetHistoryID(context.Context, *pb.Run, api.Selection) (*query.HistoryID, error)
	ConfirmHistoryID(context.Context, *pb.Run, *query.HistoryID) error
	ScanHistory(context.Context, *pb.Run, *api.ScanRequest, *query.HistoryID, world.RecordVisitor) error
}

// increment is one attempt to extend a chain.
type increment struct {
	cluster Cluster
	layout  layout
	// identity is that of the archive which has the chain.
	identity string
	maxBytes int64
	// run and progress were read before any record.
	run      *pb.Run
	progress *pb.Progress
	next     *pb.ArchiveManifest
	// deletion is nil unless the run is deleted. run is then its last visible entry.
	deletion *pb.PendingDeletion
}

// extendChain returns previous itself if the archive lacks nothing.
func (increment *increment) extendChain(ctx context.Context, previous *chain) (_ *chain, err error) {
	startTime, head := time.Now().UnixMilli(), previous.head
	// A restored run has no lineage, so it could not tell that its records come from different histories.
	if err := increment.cluster.CheckHistory(ctx, increment.run, world.MaxStep); err != nil {
		return nil, err
	}
	if increment.progress, err = increment.readProgress(ctx); err != nil {
		return nil, err
	}
	// Every check and read below lies between this id and its confirmation.
	lastStep := increment.getLastStep()
	id, err := increment.cluster.GetHistoryID(ctx, increment.run, api.Selection{LastStep: lastStep})
	if err != nil {
		return nil, err
	}
	isCurrent, err := increment.isHeadCurrent(ctx, head)
	if err != nil {
		return nil, err
	}
	parent, discardsTail := head, !isCurrent || previous.clocks == nil
	if discardsTail {
		if parent, err = increment.findParent(ctx, head); err != nil {
			return nil, err
		}
	}
	if isCurrent && parent == head && increment.isCoveredBy(previous) {
		return previous, nil
	}
	increment.startManifest(parent, startTime)
	increment.next.DiscardsTail, increment.next.LastHistoryId = discardsTail, id.Header
	if parent == nil {
		if err := increment.writeInitialObjects(ctx); err != nil {
			return nil, err
		}
	}
	var clocks *clockTable
	if discardsTail {
		clocks = newClockTable(increment.run.GetSpec(), world.Step(increment.next.Progress.MinStep))
	} else {
		clocks = previous.clocks.clone()
	}
	if err := increment.writeRecords(ctx, id, lastStep, clocks); err != nil {
		return nil, err
	}
	// In this order, the archive has every input and every model change that a record can reflect.
	if err := increment.writeInputs(ctx); err != nil {
		return nil, err
	}
	run, err := increment.finishManifest(ctx, previous)
	if err != nil {
		return nil, err
	}
	if err := increment.cluster.ConfirmHistoryID(ctx, increment.run, id); err != nil {
		return nil, err
	}
	increment.next.LongerHistory = increment.findLongerHistory(head, parent)
	// With the time in its sequence number, the late manifest of a former leader does not hide its successor's.
	extended := &chain{run: run, clocks: clocks, sequence: max(previous.sequence+1, startTime)}
	extended.head, err = increment.commitManifest(ctx, extended.sequence)
	return extended, err
}

func (increment *increment) readProgress(ctx context.Context) (*pb.Progress, error) {
	shardCount := len(increment.cluster.GetRouting().GetShards())
	shards, err := query.ReadLineages(ctx, increment.cluster, shardCount, world.RunUID(increment.run.GetUid()))
	return pb.SumProgress(shards), err
}

// getLastStep returns the end of a block of spans, so that the scan cuts none. A run without living agents has
// its lowest clock above the highest.
func (increment *increment) getLastStep() world.Step {
	spec, progress := increment.run.GetSpec(), increment.progress
	highestStep := world.Step(max(progress.GetMinStep(), progress.GetMaxStep()))
	return min(highestStep.GetBlockStart()+world.SpanBlockSteps-1, world.Step(spec.GetSteps()))
}

// isCoveredBy requires that the head of previous is current.
func (increment *increment) isCoveredBy(previous *chain) bool {
	archived := previous.head.GetProgress()
	return previous.head.GetCoveredSteps() == increment.progress.GetSavedSteps() &&
		archived.GetInputs().GetCount() == increment.progress.GetInputs().GetCount() &&
		proto.Equal(previous.run, buildArchivedRun(increment.run, increment.progress, archived))
}

func (increment *increment) startManifest(parent *manifest, startTime int64) {
	increment.next = &pb.ArchiveManifest{
		CreationTime: startTime, IsCatchingUp: true, CoveredSteps: increment.progress.GetSavedSteps(),
		Progress: &pb.Progress{MinStep: increment.run.GetSpec().GetFirstStep() - 1, Inputs: new(pb.InputProgress)},
	}
	if increment.deletion != nil { // A later run with its name may have reached the archive first.
		increment.next.CreationTime = min(startTime, increment.deletion.GetRequestTime())
	}
	if next := increment.next; parent != nil {
		next.ParentKey, next.CreationTime, next.IsCatchingUp = parent.key, parent.CreationTime, parent.IsCatchingUp
		next.Progress.MinStep, next.InputsDigest = parent.GetProgress().GetMinStep(), parent.GetInputsDigest()
		next.HighestStep = parent.GetHighestStep()
		next.Progress.Inputs.Count = parent.GetProgress().GetInputs().GetCount()
	}
}

func (increment *increment) writeInitialObjects(ctx context.Context) error {
	run, next, uid := increment.run, increment.next, world.RunUID(increment.run.GetUid())
	writeIDs := func(ids []string, err error) ([]string, error) {
		writer := newObjectWriter(ctx, increment.layout, run, "ids")
		for chunk := range slices.Chunk(ids, idsPerBlock) {
			if err == nil {
				err = writer.writeBlock(&pb.BackupBlock{Kind: &pb.BackupBlock_Ids{Ids: &pb.AgentIDs{Ids: chunk}}})
			}
		}
		return writer.close(err)
	}
	var err error
	if next.IdKeys, err = writeIDs(increment.cluster.GetAgentIDs(ctx, uid)); err != nil {
		return err
	}
	next.InheritedIdKeys, err = writeIDs(increment.cluster.GetInheritedIDs(ctx, uid, run.Spec.GetInheritedIdCount()))
	if err != nil || !run.GetSpec().CanCarryMessages() {
		return err
	}
	writer, list := newObjectWriter(ctx, increment.layout, run, "messages"), new(pb.MessageList)
	block := &pb.BackupBlock{Kind: &pb.BackupBlock_CarriedMessages{CarriedMessages: list}}
	addMessage := func(message *pb.Message) (err error) {
		if list.Messages = append(list.Messages, message); len(list.Messages) == messagesPerBlock {
			err, list.Messages = writer.writeBlock(block), nil
		}
		return err
	}
	err = increment.cluster.ScanUndeliveredMessages(ctx, run, world.Step(run.GetSpec().GetFirstStep()), addMessage)
	if err == nil && len(list.Messages) > 0 {
		err = writer.writeBlock(block)
	}
	next.MessageKeys, err = writer.close(err)
	return err
}

// scanRecords visits the records from step + 1 to lastStep, and of a span that covers step the rest.
func (increment *increment) scanRecords(
	ctx context.Context, id *query.HistoryID, step, lastStep world.Step, visit world.RecordVisitor,
) error {
	if step >= lastStep {
		return nil
	}
	// A scan resolves the references of its first step, so it begins one earlier and skips that.
	firstStep := max(step, world.Step(increment.run.GetSpec().GetFirstStep()))
	return increment.cluster.ScanHistory(ctx, increment.run, &api.ScanRequest{
		Selection:  api.Selection{FirstStep: firstStep, LastStep: lastStep, AllowUnsaved: true, KeepsFrames: true},
		ResumeStep: step + 1,
	}, id, visit)
}

// writeRecords writes those that follow clocks, and advances clocks.
func (increment *increment) writeRecords(
	ctx context.Context, id *query.HistoryID, lastStep world.Step, clocks *clockTable,
) (err error) {
	next, previousStep := increment.next, world.Step(increment.next.Progress.MinStep)
	completeStep := min(world.Step(increment.progress.GetMinStep()), lastStep)
	saved, hasBirths := savedClocks{}, increment.run.GetSpec().HasBirths()
	if hasBirths {
		if err := increment.scanRecords(ctx, id, completeStep, lastStep, saved.addRecord); err != nil {
			return err
		}
	}
	writer := &recordWriter{objects: newObjectWriter(ctx, increment.layout, increment.run, "records")}
	err = increment.scanRecords(ctx, id, previousStep, lastStep, func(record *world.Record, encoded []byte) error {
		// It must first replace the tail that it discards, or the archive would have less than before.
		canEnd := record.Step > previousStep && (!next.DiscardsTail || int32(record.Step) > next.HighestStep)
		if canEnd && record.Step <= completeStep && writer.byteCount >= increment.maxBytes {
			completeStep = record.Step - 1
			return errIncrementFull
		}
		previousStep = record.Step
		if hasBirths && record.Step > completeStep && !saved.hasFamily(record) || !clocks.acceptRecord(record) {
			return nil
		}
		next.HighestStep = max(next.HighestStep, int32(record.Step))
		return writer.writeRecord(record.AgentStep, encoded)
	})
	if errors.Is(err, errIncrementFull) {
		next.CoveredSteps, err = -1, nil
	} else {
		next.IsCatchingUp = false
	}
	if err == nil && !clocks.raiseMinStep(completeStep) {
		err = fmt.Errorf("the shards have omitted a record, although all agents have saved step %d", completeStep)
	}
	next.Progress.MinStep, next.LastStep = int32(completeStep), int32(lastStep)
	next.Records, err = writer.close(err)
	return err
}

func (increment *increment) scanInputs(ctx context.Context, first int32, visit func([]*pb.ExternalInput) error) error {
	return increment.cluster.ScanInputs(ctx, increment.run, first, visit)
}

func (increment *increment) writeInputs(ctx context.Context) (err error) {
	next, writer := increment.next, newObjectWriter(ctx, increment.layout, increment.run, "inputs")
	next.InputKeys, err = writer.close(
		increment.scanInputs(ctx, next.Progress.Inputs.Count, func(inputs []*pb.ExternalInput) error {
			for _, input := range inputs {
				next.InputsDigest = addInputDigest(next.InputsDigest, input)
			}
			next.Progress.Inputs.Count += int32(len(inputs))
			list := &pb.ExternalInputList{Inputs: inputs}
			return writer.writeBlock(&pb.BackupBlock{Kind: &pb.BackupBlock_Inputs{Inputs: list}})
		}))
	return err
}

// finishManifest reads the catalog entry and the totals again, and returns the entry as it is archived.
func (increment *increment) finishManifest(ctx context.Context, previous *chain) (run *pb.Run, err error) {
	earlier, next := increment.run, increment.next
	if run = earlier; increment.deletion == nil {
		if run, err = increment.cluster.GetRun(ctx, earlier.GetName()); err != nil {
			return nil, err
		}
	}
	if run.GetUid() != earlier.GetUid() || run.GetRewindGeneration() != earlier.GetRewindGeneration() ||
		run.GetSpec().GetSteps() != earlier.GetSpec().GetSteps() || run.GetPauseStep() != earlier.GetPauseStep() ||
		len(run.ListAnswerChanges()) != len(earlier.ListAnswerChanges()) {
		return nil, errRunChanged
	}
	totals, err := increment.readProgress(ctx)
	if err != nil {
		return nil, err
	}
	run = buildArchivedRun(run, totals, next.Progress)
	totals.MinStep, totals.Inputs = next.Progress.MinStep, next.Progress.Inputs
	next.Progress, next.Run = totals, proto.CloneOf(run)
	next.Run.Spec = nil
	prefix := formatObjectPrefix(run, "spec")
	if previous.head != nil && proto.Equal(previous.run.GetSpec(), run.GetSpec()) {
		next.SpecKey = previous.head.GetSpecKey()
	} else if next.SpecKey, err = increment.layout.putMessage(ctx, prefix, run.Spec); err != nil {
		return nil, err
	}
	next.MinHistoryId, err = increment.getHistoryID(ctx, world.Step(totals.MinStep))
	return run, err
}

// buildArchivedRun returns the entry of a run with progress, for a restore that has only the archived clocks.
func buildArchivedRun(run *pb.Run, progress, archived *pb.Progress) *pb.Run {
	run = proto.CloneOf(run)
	run.ControlRequestIds = nil
	settings.RedactModel(run.GetSpec().GetModel())
	catalog.CloseSteps(run, progress.GetMinStep())
	for _, change := range run.GetModelChanges() {
		change.MinStep = min(change.MinStep, archived.GetMinStep())
	}
	return run
}

// commitManifest fails if the bucket was replaced meanwhile, as by a mount, since it may then lack the objects.
func (increment *increment) commitManifest(ctx context.Context, sequence int64) (*manifest, error) {
	if identity, err := increment.layout.getIdentity(ctx); err != nil {
		return nil, err
	} else if identity != increment.identity {
		return nil, bucketError{identityKey, errors.New("another archive has replaced this one")}
	}
	prefix := formatSequencePrefix(formatManifestDirectory(increment.run.GetUid()), sequence)
	key, err := increment.layout.putMessage(ctx, prefix, increment.next)
	return &manifest{increment.next, key}, err
}
