package resolver

import (
	"bytes"
	"fmt"
	"slices"

	"outstep/internal/world"
)

// population resolves the stream of a run with births. The order of its indexes is not that of its ids, so it holds
// the whole records of one step, and visits them once the next step begins.
type population struct {
	visit           func(*world.Record) error
	firstStep, step world.Step
	// members has the agents of step. ordered lists those of the step before in id order, and added the others.
	members        map[world.AgentIndex]*member
	ordered, added []*member
	deltaBuffer    []byte
}

type member struct {
	// record is resolved. In a span, Idle.Path has the moves after Step, and IdleStepCount the steps from it on.
	record world.Record
}

func (population *population) addRecord(record *world.Record) error {
	if err := population.finishSteps(record.Step - 1); err != nil {
		return err
	}
	current, isFirst := population.members[record.Agent], record.IsBirth() || record.Step == population.firstStep
	if record.Step != population.step || isFirst != (current == nil) ||
		!isFirst && (current.record.GetLastStep()+1 != record.Step || !bytes.Equal(current.record.ID, record.ID)) {
		return fmt.Errorf("step %d of agent %q is repeated, out of order or without a predecessor", record.Step,
			record.ID)
	}
	if isFirst {
		current = &member{record: world.Record{Private: world.Value{Step: record.Private.Step}}}
		population.members[record.Agent], population.added = current, append(population.added, current)
	}
	previous, next := &current.record, *record
	if next.IsSpan() && !isFirst {
		if next.Public.Step != previous.Public.Step || next.Private.Step != previous.Private.Step {
			return fmt.Errorf("step %d of agent %q is idle, but does not keep its values", next.Step, next.ID)
		}
		next.Public, next.Attributes = previous.Public, previous.Attributes
	}
	values := agentValues{private: previous.Private}
	if err := values.resolvePrivate(&next, &population.deltaBuffer); err != nil {
		return err
	}
	next.Private.Bytes = nil
	current.record = next.Clone()
	current.record.Private.Bytes = values.private.Bytes // An unchanged value is not copied.
	return nil
}

// finishSteps visits the steps up to lastStep.
func (population *population) finishSteps(lastStep world.Step) error {
	for ; population.step <= lastStep; population.step++ {
		if len(population.added) > 0 {
			population.ordered, population.added = append(population.ordered, population.added...), nil
			slices.SortFunc(population.ordered, func(a, b *member) int {
				return bytes.Compare(a.record.ID, b.record.ID)
			})
		}
		for _, current := range population.ordered {
			if err := population.visitMember(current); err != nil {
				return err
			}
		}
		population.ordered = slices.DeleteFunc(population.ordered, func(current *member) bool {
			if current.record.IsRemoved {
				delete(population.members, current.record.Agent)
			}
			return current.record.IsRemoved
		})
	}
	return nil
}

func (population *population) visitMember(current *member) error {
	record := &current.record
	if record.GetLastStep() < population.step {
		return fmt.Errorf("step %d of agent %q is missing", population.step, record.ID)
	}
	if record.Step < population.step {
		record.Step, record.IdleStepCount = population.step, record.IdleStepCount-1
		record.Position, record.Idle.Path = record.Idle.Path.Follow(record.Position, 1)
	}
	visited := *record
	if visited.IsSpan() && (visited.Step > population.firstStep || visited.IdleStepCount > 1) {
		visited.IdleStepCount, visited.Idle.Path = 1, nil
	}
	return population.visit(&visited)
}
