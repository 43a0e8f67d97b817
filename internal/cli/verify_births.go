package cli

import (
	"context"
	"time"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// verifyPopulation is verifyRecords for a run with births. It reads from the run's first step, because a response may
// name any earlier agent.
func (check *verification) verifyPopulation(ctx context.Context) error {
	run, firstCountedStep := check.run, check.firstStep
	check.config.FirstStep, check.recordCount = run.FirstStep, 0
	inheritedIDs, err := run.GetInheritedIDs(ctx, run.RunReference)
	if err == nil {
		check.config.InheritedIDs, err = inheritedIDs, check.readEarlierEffects(ctx)
	}
	if err != nil {
		return err
	}
	verifier, reportTime := lockstep.NewPopulationVerifier(check.config), time.Now()
	selection := api.Selection{FirstStep: run.FirstStep, LastStep: check.lastStep}
	err = run.ScanRecords(ctx, run.RunReference, selection, func(record *world.Record) error {
		if time.Since(reportTime) >= plainLineInterval {
			check.command.PrintErrf("Verifying step %d of %d.\n", record.Step, check.lastStep)
			reportTime = time.Now()
		}
		if record.Step >= firstCountedStep {
			check.recordCount++
		}
		return verifier.AddRecord(ctx, record)
	})
	if err != nil {
		return err
	}
	return verifier.Finish(ctx, check.lastStep)
}
