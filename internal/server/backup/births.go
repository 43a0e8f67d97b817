package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
)

// The backup of a run with births ends at its min_step, so it needs no scoreboard. Its records keep the indexes of the
// original, which only order those of one step.

// populationChecker checks that records, ordered by step and then index, are all steps of a run up to minStep.
type populationChecker struct {
	rules              world.Rules
	firstStep, minStep world.Step
	// initialIDs is needed only until the first step is complete.
	initialIDs []string
	next       world.AgentStep
	// agents has those that exist at next.Step, or did at the step before.
	agents map[string]*checkedAgent
	// children has those of next.Step, by the id of their parent.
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
		next: world.AgentStep{Step: firstStep}, agents: map[string]*checkedAgent{},
		children: map[string]map[string]world.Position{},
	}
}

func (checker *populationChecker) addRecord(record *world.Record) error {
	if record.Compare(checker.next) < 0 || record.GetLastStep() > checker.minStep {
		return fmt.Errorf("step %d of agent %q is out of order or above min_step", record.Step, record.ID)
	}
	if err := checker.advanceStep(record.Step); err != nil {
		return err
	}
	checker.next.Agent = record.Agent + 1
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

// advanceStep checks that the steps below step are complete.
func (checker *populationChecker) advanceStep(step world.Step) error {
	if step == checker.next.Step {
		return nil
	}
	if checker.next.Step == checker.firstStep && len(checker.agents) != len(checker.initialIDs) {
		return fmt.Errorf("found %d of %d initial states", len(checker.agents), len(checker.initialIDs))
	}
	for parentID, children := range checker.children {
		if !checker.couldSpawn(parentID, children) {
			return fmt.Errorf("step %d of agent %q cannot have spawned its children", checker.next.Step, parentID)
		}
	}
	for id, agent := range checker.agents {
		if agent.isRemoved {
			delete(checker.agents, id)
		} else if agent.clock < step-1 {
			return fmt.Errorf("step %d of agent %q is missing", agent.clock+1, id)
		}
	}
	clear(checker.children)
	checker.next, checker.initialIDs = world.AgentStep{Step: step}, nil
	return nil
}

func (checker *populationChecker) couldSpawn(parentID string, children map[string]world.Position) bool {
	parent, rules := checker.agents[parentID], &checker.rules
	if parent == nil || parent.spawnStep != checker.next.Step || len(children) > world.MaxSpawnCount {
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

func (checker *populationChecker) finish() error { return checker.advanceStep(checker.minStep + 1) }

// writePopulation is writeRecords for a run with births.
func writePopulation(
	ctx context.Context, source Source, header *pb.BackupHeader, ids []string, file *backupfile.Writer,
) error {
	checker, block := newPopulationChecker(header), &pb.BackupBlock_Records{}
	checker.initialIDs = ids
	if err := writeCarriedMessages(ctx, source, header.GetRun(), newCut(header, nil), file); err != nil {
		return err
	}
	addRecord := func(record *world.Record, _ []byte) error {
		if len(block.Records) >= backupfile.TargetBlockBytes {
			if err := file.WriteBlock(&pb.BackupBlock{Kind: block}); err != nil {
				return err
			}
			block.Records = block.Records[:0]
		}
		if record.GetLastStep() > checker.minStep {
			record.ClipSpan(record.Step, checker.minStep)
		}
		block.Records = world.AppendRecord(block.Records, record)
		return checker.addRecord(record)
	}
	if err := source.ScanStoredRecords(ctx, header.GetRun(), checker.firstStep, checker.minStep,
		addRecord); err != nil {
		return err
	}
	if err := checker.finish(); err != nil {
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
