package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/cli/export"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/projection"
	"outstep/internal/world"
)

// maxScanBytes bounds the prefix of a run on which export and verify are timed.
const maxScanBytes = 1 << 30

// CheckRecords compares the initial records with the scenario, and every other
// record with the town's response to the lockstep input built from the step
// before it. By induction, the whole run then equals a lockstep run.
func CheckRecords(ctx context.Context, config Config) error {
	return visitCheckedRecords(ctx, config, func(*world.Record) {})
}

func (config Config) buildReference() (lockstep.Config, error) {
	reference, err := stub.NewReference(config.RunName, config.Scenario.Spec)
	reference.Inputs = config.Inputs
	return reference, err
}

func visitCheckedRecords(ctx context.Context, config Config, visit func(*world.Record)) error {
	reference, err := config.buildReference()
	if err != nil {
		return err
	}
	if config.Scenario.Spec.HasBirths() {
		return checkPopulation(ctx, config, reference, visit)
	}
	agents, lastStep := config.Scenario.Agents, world.Step(config.Scenario.Spec.Steps)
	ids := lockstep.ListIDs(agents)
	verifier := lockstep.NewVerifier(reference, ids)
	err = config.Target.ScanSteps(ctx, api.Selection{LastStep: lastStep}, func(record *world.Record) error {
		visit(record)
		if err := verifier.AddRecord(ctx, record); err != nil || record.Step > 0 {
			return err
		}
		agent := &agents[record.Agent]
		attributes, err := agent.Attributes.Encode(ids.FindIndex)
		if err != nil {
			return err
		}
		expected := world.AppendRecordJSON(nil, agent.ID, &world.Record{
			Position: agent.Position, Attributes: attributes,
			Public: world.Value{Bytes: agent.Public}, Private: world.Value{Bytes: agent.Private},
		}, ids)
		if !bytes.Equal(world.AppendRecordJSON(nil, agent.ID, record, ids), expected) || record.Idle.IsDeclared() {
			return &lockstep.Difference{AgentID: agent.ID, Cause: "initial record differs from the scenario"}
		}
		agent.Public, agent.Private = nil, nil // The verifier has its own copy, and the baselines need neither.
		return nil
	})
	if err != nil {
		return err
	}
	return verifier.Finish(lastStep)
}

// checkPopulation is visitCheckedRecords for a run with births. Step 1 is checked against the scenario's agents.
func checkPopulation(ctx context.Context, config Config, reference lockstep.Config, visit func(*world.Record)) error {
	status, err := config.Target.GetStatus(ctx)
	if err != nil {
		return err
	}
	verifier := lockstep.NewPopulationVerifier(reference)
	for _, record := range lockstep.BuildInitialRecords(0, config.Scenario.Agents) {
		if err := verifier.AddRecord(ctx, &record); err != nil {
			return err
		}
	}
	selection := api.Selection{FirstStep: 1, LastStep: status.MaxStep}
	err = config.Target.ScanRecords(ctx, selection, func(record *world.Record) error {
		visit(record)
		return verifier.AddRecord(ctx, record)
	})
	if err != nil {
		return err
	}
	return verifier.Finish(ctx, world.Step(config.Scenario.Spec.Steps))
}

// measureScans times CheckRecords, an export and a verification.
func measureScans(ctx context.Context, config Config, report *Report) error {
	startTime := time.Now()
	var idleStepCount int64
	err := visitCheckedRecords(ctx, config, func(record *world.Record) {
		idleStepCount += int64(record.IdleStepCount)
		report.slots.addLatency(record.Latency)
	})
	if err != nil {
		return err
	}
	if idleStepCount != report.IdleStepCount {
		return fmt.Errorf("%d records are idle, but the run status has idle_steps %d",
			idleStepCount, report.IdleStepCount)
	}
	report.CheckedRecordCount = report.countAgentSteps() + int64(max(report.AgentCount, report.IDCount))
	report.CheckSeconds = time.Since(startTime).Seconds()
	report.SlotTime, report.CallLatency = report.slots.computeSlotTime(), summarizeSamples(report.slots.latencies)
	reference, err := config.buildReference()
	if err != nil {
		return err
	}
	reference.Model = nil
	lastStep, err := measureExport(ctx, config, report)
	if err != nil || config.Scenario.Spec.HasBirths() {
		return err
	}
	return measureVerification(ctx, config, reference, lastStep, report)
}

var errPrefixComplete = errors.New("the export has reached maxScanBytes")

// measureExport times what `outstep export` does, and returns the last step that it exported.
func measureExport(ctx context.Context, config Config, report *Report) (lastStep world.Step, err error) {
	fields, err := projection.SelectFields(nil)
	if err != nil {
		return 0, err
	}
	var exportedBytes byteCounter
	var recordCount float64
	writer := export.NewJSONLinesWriter(&exportedBytes, lockstep.ListIDs(config.Scenario.Agents), fields)
	selection, startTime := api.Selection{LastStep: world.Step(report.StepCount)}, time.Now()
	err = config.Target.ScanRecords(ctx, selection, func(record *world.Record) error {
		if record.Step > max(1, lastStep) && exportedBytes >= maxScanBytes {
			return errPrefixComplete
		}
		lastStep = record.Step
		recordCount++
		return writer.WriteRecord(record)
	})
	if err != nil && !errors.Is(err, errPrefixComplete) {
		return 0, err
	}
	err = writer.Finish()
	report.ExportRecordsPerSecond = recordCount / time.Since(startTime).Seconds()
	report.RecordBytes = float64(exportedBytes) / recordCount
	return lastStep, err
}

// measureVerification times what `outstep verify` does, up to lastStep.
func measureVerification(
	ctx context.Context, config Config, reference lockstep.Config, lastStep world.Step, report *Report,
) error {
	omitted := api.Omission{Output: reference.Rules.Lookahead == 0}
	selection, startTime := api.Selection{LastStep: lastStep, Omitted: omitted}, time.Now()
	verifier := lockstep.NewVerifier(reference, lockstep.ListIDs(config.Scenario.Agents))
	addRecord := func(record *world.Record) error { return verifier.AddRecord(ctx, record) }
	if err := config.Target.ScanSteps(ctx, selection, addRecord); err != nil {
		return err
	}
	report.VerifyRecordsPerSecond = float64(report.AgentCount) * float64(lastStep+1) / time.Since(startTime).Seconds()
	return verifier.Finish(lastStep)
}

type byteCounter int64

func (counter *byteCounter) Write(content []byte) (int, error) {
	*counter += byteCounter(len(content))
	return len(content), nil
}
