package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
)

// The records in the backup of a run with births are ordered by step. They keep the indexes of the original, which
// matter only at the first step.

// populationChecker checks that records are all steps of a run up to minStep, and continue those lives above it.
type populationChecker struct {
	rules              world.Rules
	firstStep, minStep world.Step
	lastStep           world.Step
	initialIDs         []string
	step               world.Step
	// agents has those that are living, or were removed at step.
	agents map[string]*checkedAgent
	// children has those of step, by the id of their parent.
	children map[string]map[string]world.Position
}

type checkedAgent struct {
	agentHistory
	clock world.Step
	// spawnStep is the step of the latest call that was not skipped, and spawnOrigin the position in its request.
	spawnStep   world.Step
	spawnOrigin world.Position
	isRemoved   bool
}

func newPopulationChecker(header *pb.BackupHeader) *populationChecker {
	spec := header.GetRun().GetSpec()
	firstStep := world.Step(spec.GetFirstStep())
	return &populationChecker{
		rules: spec.GetRules(), firstStep: firstStep, minStep: world.Step(header.GetMinStep()),
		lastStep: world.Step(spec.GetSteps()), step: firstStep, agents: map[string]*checkedAgent{},
		children: map[string]map[string]world.Position{},
	}
}

func (checker *populationChecker) addRecord(record *world.Record) error {
	if record.Step < checker.step || record.GetLastStep() > checker.lastStep {
		return fmt.Errorf("step %d of agent %q is out of order or outside the run", record.Step, record.ID)
	}
	if err := checker.advanceStep(record.Step); err != nil {
		return err
	}
	if err := cmp.Or(record.ValidateStored(checker.firstStep), checker.extendLife(record)); err != nil {
		return fmt.Errorf("step %d of agent %q: %w", record.Step, record.ID, err)
	}
	return nil
}

func (checker *populationChecker) extendLife(record *world.Record) error {
	id, isInitial := string(record.ID), record.Step == checker.firstStep
	agent, isFirst := checker.agents[id], isInitial || record.IsBirth()
	switch {
	case isInitial && (int(record.Agent) >= len(checker.initialIDs) || checker.initialIDs[record.Agent] != id):
		return errors.New("no initial agent has this id and index")
	case isFirst && agent != nil:
		return errors.New("another agent has this id")
	case isFirst:
		agent = new(checkedAgent)
		checker.agents[id] = agent
	case agent == nil || agent.isRemoved || record.Step != agent.clock+1:
		return errors.New("it is not the next step of a living agent")
	case !record.IsSpan() && !record.IsSkipped():
		agent.spawnStep, agent.spawnOrigin = record.Step, agent.position
	}
	if parentID := string(record.Parent); record.IsBirth() {
		if checker.children[parentID] == nil {
			checker.children[parentID] = map[string]world.Position{}
		}
		checker.children[parentID][id] = record.Position
	}
	agent.clock, agent.isRemoved = record.GetLastStep(), record.IsRemoved
	return agent.addRecord(&checker.rules, record, isFirst)
}

// advanceStep checks the steps below step.
func (checker *populationChecker) advanceStep(step world.Step) error {
	if step == checker.step {
		return nil
	}
	if checker.step == checker.firstStep && len(checker.agents) != len(checker.initialIDs) {
		return fmt.Errorf("found %d of %d initial states", len(checker.agents), len(checker.initialIDs))
	}
	for parentID, children := range checker.children {
		if !checker.couldSpawn(parentID, children) {
			return fmt.Errorf("step %d of agent %q cannot have spawned its children", checker.step, parentID)
		}
	}
	maps.DeleteFunc(checker.agents, func(_ string, agent *checkedAgent) bool { return agent.isRemoved })
	clear(checker.children)
	checker.step = step
	return checker.checkComplete(min(step-1, checker.minStep))
}

func (checker *populationChecker) checkComplete(step world.Step) error {
	for id, agent := range checker.agents {
		if agent.clock < step && !agent.isRemoved {
			return fmt.Errorf("step %d of agent %q is missing", agent.clock+1, id)
		}
	}
	return nil
}

func (checker *populationChecker) couldSpawn(parentID string, children map[string]world.Position) bool {
	parent, rules := checker.agents[parentID], &checker.rules
	if parent == nil || parent.spawnStep != checker.step || len(children) > world.MaxSpawnCount {
		return false
	}
	for index := range len(children) {
		position, exists := children[world.DeriveChildID(parentID, parent.spawnStep, index)]
		if !exists || !rules.Metric.IsWithin(parent.spawnOrigin, position, rules.MaxSpeed) {
			return false
		}
	}
	return true
}

func (checker *populationChecker) finish() error { return checker.advanceStep(checker.lastStep + 1) }

// writePopulation writes the inputs, the carried messages and the records of a run with births.
func writePopulation(
	ctx context.Context, source Source, header *pb.BackupHeader, progress *pb.Progress, ids []string,
	file *backupfile.Writer,
) (err error) {
	checker, block, run := newPopulationChecker(header), &pb.BackupBlock_Records{}, header.GetRun()
	checker.initialIDs = ids
	cut, carried := newPopulationCut(checker, world.Step(progress.GetMaxStep())), newCut(header, nil)
	if cut.listedCalls, err = listCalls(ctx, source, run, progress); err != nil {
		return err
	}
	if cut.wakes, err = writeInputs(ctx, source, header, progress, file); err != nil {
		return err
	}
	if err := writeCarriedMessages(ctx, source, run, carried, file); err != nil {
		return err
	}
	for due := range carried.dueMessages {
		cut.dueSteps[callKey{ids[due.Agent], due.Step}] = true
	}
	cut.emit = func(record *world.Record) error {
		if len(block.Records) >= backupfile.TargetBlockBytes {
			if err := file.WriteBlock(&pb.BackupBlock{Kind: block}); err != nil {
				return err
			}
			block.Records = block.Records[:0]
		}
		block.Records = world.AppendRecord(block.Records, record)
		return checker.addRecord(record)
	}
	offerRecord := func(record *world.Record, _ []byte) error { return cut.offerRecord(record) }
	if err := source.ScanStoredRecords(ctx, run, checker.firstStep, cut.lastStep, offerRecord); err != nil {
		return err
	}
	if err := cmp.Or(cut.finish(), checker.finish()); err != nil {
		return err
	}
	return file.WriteBlock(&pb.BackupBlock{Kind: block})
}

// readPopulation is ReadRecords for a run with births.
func (reader *Reader) readPopulation(visit func(record *world.Record, encoded []byte) error) error {
	checker, spec := newPopulationChecker(reader.Header), reader.Header.GetRun().GetSpec()
	checker.initialIDs = reader.ids
	for record := new(world.Record); len(reader.block.GetRecords()) > 0; {
		for batch := reader.block.GetRecords(); len(batch) > 0; {
			remaining, err := world.DecodeRecord(batch, record)
			if err == nil {
				err = cmp.Or(spec.ValidateSections(record), checker.addRecord(record))
			}
			if err != nil {
				return backupfile.NewInvalidError("%w", err)
			}
			if reader.digest != nil && record.Step == checker.firstStep {
				reader.digest.AddAgent(string(record.ID), record)
			}
			if err := visit(record, batch[:len(batch)-len(remaining)]); err != nil {
				return err
			}
			batch = remaining
		}
		if err := reader.advanceBlock(); err != nil {
			return err
		}
	}
	if err := checker.finish(); err != nil {
		return backupfile.NewInvalidError("%w", err)
	}
	return nil
}
