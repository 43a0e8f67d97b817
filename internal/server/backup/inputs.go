package backup

import (
	"context"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// A backup must have every input that was accepted before its newest record was saved, and its cut needs them before
// the first record. So the backup of a run with inputs first reads the clocks, then the inputs, and then only the
// records up to those clocks.

// clockLimitedSource omits the records above minStep that were saved after its clocks were read.
type clockLimitedSource struct {
	Source
	minStep world.Step
	clocks  map[world.AgentIndex]world.Step
}

func limitClocks(ctx context.Context, source Source, run *pb.Run, progress *pb.Progress) (Source, error) {
	limited := clockLimitedSource{source, world.Step(progress.GetMinStep()), map[world.AgentIndex]world.Step{}}
	lastStep := world.Step(progress.GetMaxStep())
	if progress.GetInputs().GetCount() == 0 || lastStep <= limited.minStep {
		return source, nil
	}
	return limited, source.ScanStoredRecords(ctx, run, limited.minStep+1, lastStep,
		func(record *world.Record, _ []byte) error {
			limited.clocks[record.Agent] = record.GetLastStep()
			return nil
		})
}

func (source clockLimitedSource) ScanStoredRecords(
	ctx context.Context, run *pb.Run, firstStep, lastStep world.Step, visit func(*world.Record, []byte) error,
) error {
	visitEarlier := func(record *world.Record, encoded []byte) error {
		if record.Step > max(source.minStep, source.clocks[record.Agent]) {
			return nil
		}
		return visit(record, encoded)
	}
	return source.Source.ScanStoredRecords(ctx, run, firstStep, lastStep, visitEarlier)
}

// mayLackInputs reports whether the run got its first input while records above its lowest clock were read.
func mayLackInputs(earlier, later *pb.Progress) bool {
	return earlier.GetInputs().GetCount() == 0 && later.GetInputs().GetCount() > 0 &&
		earlier.GetMaxStep() > earlier.GetMinStep()
}

// inputWakes collects the inputs that a cut needs: those of the steps that the skew limit allows above minStep.
type inputWakes struct {
	firstStep, minStep world.Step
	count              int32
	// recipients has ids, with "" for all agents.
	recipients map[world.Step]map[string]bool
}

func newInputWakes(header *pb.BackupHeader) *inputWakes {
	return &inputWakes{
		firstStep: world.Step(header.GetRun().GetSpec().GetFirstStep()), minStep: world.Step(header.GetMinStep()),
		recipients: map[world.Step]map[string]bool{},
	}
}

func (wakes *inputWakes) addInputs(inputs []*pb.ExternalInput) {
	wakes.count += int32(len(inputs))
	for _, input := range inputs {
		step := max(world.Step(input.GetStep()), wakes.firstStep+1)
		if step <= wakes.minStep || step > wakes.minStep+world.MaxSkew {
			continue
		}
		if wakes.recipients[step] == nil {
			wakes.recipients[step] = map[string]bool{}
		}
		wakes.recipients[step][input.GetAgent()] = true
	}
}

// applyTo must precede the cut's first record.
func (wakes *inputWakes) applyTo(cut *cut, ids []string) {
	for step, recipients := range wakes.recipients {
		for agent, id := range ids {
			if recipients[""] || recipients[id] {
				cut.addDueMessage(world.AgentStep{Agent: world.AgentIndex(agent), Step: step})
			}
		}
	}
}

func writeInputs(
	ctx context.Context, source Source, header *pb.BackupHeader, progress *pb.Progress, file *backupfile.Writer,
) (*inputWakes, error) {
	wakes := newInputWakes(header)
	if progress.GetInputs().GetCount() == 0 {
		return wakes, nil
	}
	return wakes, source.ScanInputs(ctx, header.GetRun(), 0, func(page []*pb.ExternalInput) error {
		wakes.addInputs(page)
		list := &pb.ExternalInputList{Inputs: page}
		return file.WriteBlock(&pb.BackupBlock{Kind: &pb.BackupBlock_Inputs{Inputs: list}})
	})
}

// ReadInputs passes the run's inputs to visit, in chunks.
func (reader *Reader) ReadInputs(visit func([]*pb.ExternalInput) error) error {
	wakes := newInputWakes(reader.Header)
	for reader.block.GetInputs() != nil {
		inputs := reader.block.GetInputs().GetInputs()
		for offset, input := range inputs {
			if index := wakes.count + int32(offset); input.GetIndex() != index {
				return backupfile.NewInvalidError("found input %d instead of input %d", input.GetIndex(), index)
			} else if err := settings.ValidateListedInput(reader.Header.GetRun().GetSpec(), input); err != nil {
				return backupfile.NewInvalidError("input %d: %w", index, err)
			}
		}
		wakes.addInputs(inputs)
		if err := visit(inputs); err != nil {
			return err
		}
		if err := reader.advanceBlock(); err != nil {
			return err
		}
	}
	wakes.applyTo(reader.cut, reader.ids)
	if reader.digest == nil && !reader.cut.rules.HasBirths {
		reader.ids = nil
	}
	return nil
}
