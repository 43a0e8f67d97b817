package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/cli/export"
	"outstep/internal/world"
)

// maxScanBytes bounds the prefix of a run on which export and verify are timed.
const maxScanBytes = 1 << 30

// checkRecords compares the initial records with the scenario, and every other
// record with the town's response to the lockstep input built from the step
// before it. By induction, the whole run then equals a lockstep run. It ends with measureScans.
func checkRecords(ctx context.Context, config Config, report *Report) error {
	reference, err := stub.NewReference(config.RunName, config.Scenario.Spec)
	if err != nil {
		return err
	}
	agents, lastStep, startTime := config.Scenario.Agents, world.Step(report.StepCount), time.Now()
	verifier, snapshotBytes := lockstep.NewVerifier(reference, getAgentIDs(agents)), 0
	var idleStepCount int64
	err = config.Target.ScanRecords(ctx, lastStep, func(record *world.Record) error {
		idleStepCount += int64(record.IdleStepCount)
		if err := verifier.AddRecord(ctx, record); err != nil || record.Step > 0 {
			return err
		}
		agent := &agents[record.Agent]
		expected := world.AppendRecordJSON(nil, agent.ID, &world.Record{
			Position: agent.Position,
			Public:   world.Value{Bytes: agent.Public}, Private: world.Value{Bytes: agent.Private},
		})
		if !bytes.Equal(world.AppendRecordJSON(nil, agent.ID, record), expected) {
			return &lockstep.Difference{AgentID: agent.ID, Cause: "initial record differs from the scenario"}
		}
		snapshotBytes += len(expected)
		agent.Public, agent.Private = nil, nil // The verifier has its own copy, and the baselines need neither.
		return nil
	})
	if err != nil {
		return err
	}
	if err := verifier.Finish(lastStep); err != nil {
		return err
	}
	if idleStepCount != report.IdleStepCount {
		return fmt.Errorf("%d records are idle, but the run status has idle_steps %d",
			idleStepCount, report.IdleStepCount)
	}
	report.CheckedRecordCount = int64(report.AgentCount * (report.StepCount + 1))
	report.CheckSeconds = time.Since(startTime).Seconds()
	reference.Model = nil
	return measureScans(ctx, config, reference, min(lastStep, world.Step(max(1, maxScanBytes/snapshotBytes))), report)
}

// measureScans times what `outstep export` and `outstep verify` do, up to lastStep.
func measureScans(
	ctx context.Context, config Config, reference lockstep.Config, lastStep world.Step, report *Report,
) error {
	fields, err := export.SelectFields(nil)
	if err != nil {
		return err
	}
	ids, recordCount := getAgentIDs(config.Scenario.Agents), float64(report.AgentCount)*float64(lastStep+1)
	var exportedBytes byteCounter
	writer, startTime := export.NewJSONLinesWriter(&exportedBytes, ids, fields), time.Now()
	if err := cmp.Or(config.Target.ScanRecords(ctx, lastStep, writer.WriteRecord), writer.Finish()); err != nil {
		return err
	}
	report.ExportRecordsPerSecond = recordCount / time.Since(startTime).Seconds()
	report.RecordBytes = float64(exportedBytes) / recordCount

	startTime = time.Now()
	verifier := lockstep.NewVerifier(reference, ids)
	addRecord := func(record *world.Record) error { return verifier.AddRecord(ctx, record) }
	if err := config.Target.ScanRecords(ctx, lastStep, addRecord); err != nil {
		return err
	}
	report.VerifyRecordsPerSecond = recordCount / time.Since(startTime).Seconds()
	return verifier.Finish(lastStep)
}

type byteCounter int64

func (counter *byteCounter) Write(content []byte) (int, error) {
	*counter += byteCounter(len(content))
	return len(content), nil
}

func getAgentIDs(agents []world.Agent) []string {
	ids := make([]string, len(agents))
	for index := range agents {
		ids[index] = agents[index].ID
	}
	return ids
}
