package lockstep

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"outstep/internal/world"
)

// PopulationVerifier is Verifier for a run with births. It holds the whole records of three steps.
type PopulationVerifier struct {
	config Config
	// population is nil until the records of Config.FirstStep are complete.
	population *Population
	// records has those of step so far.
	step    world.Step
	records []world.Record
}

// NewPopulationVerifier returns a verifier that expects the records of config.FirstStep, which must be the run's.
func NewPopulationVerifier(config Config) *PopulationVerifier {
	return &PopulationVerifier{config: config, step: config.FirstStep}
}

// AddRecord copies the next resolved record of the history, which is ordered by step and then id.
func (verifier *PopulationVerifier) AddRecord(ctx context.Context, record *world.Record) error {
	if err := verifier.Finish(ctx, record.Step-1); err != nil {
		return err
	}
	if count := len(verifier.records); record.Step < verifier.step ||
		count > 0 && bytes.Compare(verifier.records[count-1].ID, record.ID) >= 0 {
		return &Difference{string(record.ID), record.Step, "record is repeated or out of order"}
	}
	verifier.records = append(verifier.records, record.Clone())
	return nil
}

// Finish checks the steps up to lastStep, whose records must all have been added.
func (verifier *PopulationVerifier) Finish(ctx context.Context, lastStep world.Step) (err error) {
	for ; err == nil && verifier.step <= lastStep; verifier.step++ {
		switch {
		case verifier.population == nil:
			verifier.population = NewPopulation(verifier.config, verifier.records)
		case verifier.step <= verifier.config.LastTrustedStep:
			verifier.population.applyStep(verifier.step, verifier.records)
		default:
			err = verifier.population.verifyStep(ctx, verifier.records)
		}
		verifier.records = nil
	}
	return err
}

// savedStep indexes the saved records of one step by id.
type savedStep map[string]*world.Record

// verifyStep computes the next step from the saved responses, or from the model's, and compares the records.
func (population *Population) verifyStep(ctx context.Context, records []world.Record) error {
	config, current, saved := &population.config, population.current, savedStep{}
	for index := range records {
		saved[string(records[index].ID)] = &records[index]
	}
	callsModel := make([]bool, len(current.ids))
	for rank, id := range current.ids {
		if record := saved[id]; config.Model != nil && record != nil && !record.IsSpan() && record.Error == nil {
			callsModel[rank] = config.IsSelected == nil || config.IsSelected(population.callCount)
			population.callCount++
		}
	}
	expected, err := population.computeStep(func(rank world.AgentIndex, request *world.Request) (Result, error) {
		id, step := request.Agent.ID, request.Step
		record := saved[id]
		switch {
		case record == nil:
			return Result{}, &Difference{id, step, "record is missing"}
		case record.IsSpan():
			return Result{}, &Difference{id, step, "saved as idle, but no idle period covers it, or the agent wakes"}
		case record.ReusedFrom != nil:
			request.Run = string(record.ReusedFrom)
		}
		if cause := checkDigest(&Input{Request: *request}, record); cause != "" {
			return Result{}, &Difference{id, step, cause}
		}
		if record.Error != nil {
			return Result{Position: request.Agent.Position}, nil
		}
		if !callsModel[rank] {
			return saved.buildResult(record), nil
		}
		result, err := config.Model(ctx, rank, request)
		if err != nil {
			err = fmt.Errorf("agent %q step %d: model call failed: %w", id, step, err)
		}
		return result, err
	})
	if err = cmp.Or(err, compareSteps(records, expected), ctx.Err()); err == nil {
		population.applyStep(current.step+1, records)
	}
	return err
}

// buildResult returns the response from which a call's record and those of its children were built.
func (saved savedStep) buildResult(record *world.Record) Result {
	result := Result{
		Position: record.Position, Public: record.Public.Bytes, Private: record.Private.Bytes, Output: record.Output,
		Idle: record.Idle, Send: record.Send.ResolveIDs(nil), IsRemoved: record.IsRemoved,
		Attributes: cmp.Or(record.Attributes.ResolveIDs(nil), &world.NamedAttributes{}),
	}
	for {
		child := saved[world.DeriveChildID(string(record.ID), record.Step, len(result.Spawn))]
		if child == nil || !child.IsBirth() {
			return result
		}
		result.Spawn = append(result.Spawn, world.Agent{
			Position: child.Position, Public: child.Public.Bytes, Private: child.Private.Bytes,
			Attributes: child.Attributes.ResolveIDs(nil),
		})
	}
}

func compareSteps(saved, expected []world.Record) error {
	for index := range max(len(saved), len(expected)) {
		switch {
		case index == len(saved) || index < len(expected) && bytes.Compare(expected[index].ID, saved[index].ID) < 0:
			return &Difference{string(expected[index].ID), expected[index].Step, "record is missing"}
		case index == len(expected) || !bytes.Equal(expected[index].ID, saved[index].ID):
			return &Difference{string(saved[index].ID), saved[index].Step,
				"has a record, but does not exist at that step"}
		}
		if cause := compareRecords(&saved[index], &expected[index]); cause != "" {
			return &Difference{string(saved[index].ID), saved[index].Step, cause}
		}
	}
	return nil
}

func compareRecords(saved, expected *world.Record) string {
	switch {
	case saved.IsSpan() != expected.IsSpan():
		return "saved as a call, but its idle period covers it, and no message and no neighbor woke the agent"
	case saved.InboxBacklog != expected.InboxBacklog && !saved.IsSpan():
		return fmt.Sprintf("saved inbox backlog is %s, but in lockstep it is %s",
			describeBacklog(saved.InboxBacklog), describeBacklog(expected.InboxBacklog))
	case saved.Inputs != expected.Inputs && !saved.IsSpan():
		return compareReceipts(saved.Inputs, expected.Inputs)
	}
	expected.Error = saved.Error
	id := string(saved.ID)
	savedJSON, expectedJSON := world.AppendRecordJSON(nil, id, saved, nil),
		world.AppendRecordJSON(nil, id, expected, nil)
	if !slices.Equal(savedJSON, expectedJSON) {
		return compareValue("record", savedJSON, expectedJSON)
	}
	return comparePeriods(saved.Position, saved.Idle, expected.Idle)
}
