package bench

import (
	"bytes"
	"cmp"
	"context"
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
// before it. By induction, the whole run then equals a lockstep run.
func checkRecords(ctx context.Context, config Config, report *Report) error {
	reference, err := stub.NewReference(config.RunName, config.Scenario.Spec)
	if err != nil {
		return err
	}
	startTime := time.Now()
	err = verifyRecords(ctx, config, reference, world.Step(report.StepCount))
	report.CheckedRecordCount, report.CheckSeconds = int64(report.AgentCount*(report.StepCount+1)), time.Since(startTime).Seconds()
	return err
}

func verifyRecords(ctx context.Context, config Config, reference lockstep.Config, lastStep world.Step) error {
	agents := config.Scenario.Agents
	verifier := lockstep.NewVerifier(reference, getAgentIDs(agents))
	err := config.Target.ScanRecords(ctx, lastStep, func(record *world.Record) error {
		if err := verifier.AddRecord(ctx, record); err != nil || record.Step > 0 {
			return err
		}
		agent := agents[record.Agent]
		expected := world.Record{Position: agent.Position, Public: world.Value{Bytes: agent.Public}, Private: world.Value{Bytes: agent.Private}}
		if !bytes.Equal(world.AppendRecordJSON(nil, "", record), world.AppendRecordJSON(nil, "", &expected)) {
			return &lockstep.Difference{AgentID: agent.ID, Cause: "initial record differs from the scenario"}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return verifier.Finish(lastStep)
}

// measureScans times what `outstep export` and `outstep verify` do.
func measureScans(ctx context.Context, config Config, report *Report) error {
	spec, firstAgent := config.Scenario.Spec, config.Scenario.Agents[0]
	const otherFieldBytes = 100
	stepBytes := report.AgentCount * (otherFieldBytes + len(firstAgent.Public) + len(firstAgent.Private))
	lastStep := min(report.StepCount, max(1, maxScanBytes/stepBytes))
	recordCount := float64(report.AgentCount * (lastStep + 1))

	fields, err := export.SelectFields(nil)
	if err != nil {
		return err
	}
	var exportedBytes byteCounter
	writer := export.NewJSONLinesWriter(&exportedBytes, getAgentIDs(config.Scenario.Agents), fields)
	startTime := time.Now()
	if err := cmp.Or(config.Target.ScanRecords(ctx, world.Step(lastStep), writer.WriteRecord), writer.Finish()); err != nil {
		return err
	}
	report.ExportRecordsPerSecond, report.RecordBytes = recordCount/time.Since(startTime).Seconds(), float64(exportedBytes)/recordCount

	startTime = time.Now()
	err = verifyRecords(ctx, config, lockstep.Config{Run: config.RunName, Seed: spec.Seed, Rules: spec.GetRules()}, world.Step(lastStep))
	report.VerifyRecordsPerSecond = recordCount / time.Since(startTime).Seconds()
	return err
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
