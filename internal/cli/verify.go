package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/cli/rerun"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/worker"
	"outstep/internal/worker/model"
	"outstep/internal/world"
)

func init() { registerCommand(newVerifyCommand) }

// verification is one execution of `outstep verify`.
type verification struct {
	command               *cobra.Command
	steps                 stepRange
	isRerun               bool
	slotCount, sampleSize int

	run openRun
	ids world.AgentIDs
	// The records up to config.LastTrustedStep are trusted, and the later ones up to lastStep are checked.
	config              lockstep.Config
	firstStep, lastStep world.Step
	// recordCount is that of the steps from firstStep to lastStep.
	recordCount int64
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify ID",
		Short: "Check a run's saved history against lockstep",
		Long: `Replay the saved history in lockstep, and check that each step was computed from the lockstep input.

This calls no model, so it is free and works for nondeterministic models. Exit status 1 names the first difference.`,
		Example: `  outstep verify town
  outstep verify town --rerun --sample 100`,
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	check, flags := &verification{command: command}, command.Flags()
	steps := flags.String("steps", ":", "check the inclusive `RANGE` FIRST:LAST, FIRST:, :LAST, one step, or last")
	flags.BoolVar(&check.isRerun, "rerun", false,
		"also call the model, within the run's budgets and call limits, and compare every byte")
	flags.IntVar(&check.sampleSize, "sample", 0,
		"with --rerun, call the model for only `N` random steps that are not idle")
	flags.IntVar(&check.slotCount, "slots", defaultWorkerSlotCount, "make `N` concurrent calls with --rerun")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if !flags.Changed("sample") {
			check.sampleSize = math.MaxInt
		} else if !check.isRerun || check.sampleSize < 1 {
			return newInputError("--sample needs --rerun and a positive number")
		}
		check.steps, err = parseStepRange(*steps)
		return cmp.Or(err, checkRange("slots", check.slotCount, 1, worker.MaxSlotCount))
	}
	connection := new(connectionFlags)
	connection.bindRun(command, check.execute)
	connection.registerArchive(command)
	return command
}

func (check *verification) execute(ctx context.Context, run openRun) error {
	firstStep, lastStep, err := check.steps.resolveBounds(run.RunStatus)
	if err != nil {
		return err
	}
	if changeStep := getLastStepOfEarlierModels(run.RunStatus); check.isRerun &&
		len(run.ListAnswerChanges()) > 0 && firstStep <= changeStep {
		if lastStep <= changeStep {
			return newInputError("--rerun needs a step after %d, up to which the run may have used an earlier model",
				changeStep)
		}
		check.command.PrintErrf("Skipping the steps up to %d, which an earlier model may have computed.\n", changeStep)
		firstStep = changeStep + 1
	}
	spec, err := run.GetSpec(ctx, run.RunReference)
	if err != nil {
		return err
	}
	check.ids, err = run.GetInitialIDs(ctx, run.RunStatus)
	if err != nil {
		return err
	}
	check.run, check.config, check.lastStep = run, lockstep.NewConfig(run.ID, spec), lastStep
	check.firstStep, check.recordCount = firstStep, int64(lastStep-firstStep+1)*int64(run.AgentCount)
	check.config.FirstStep = max(firstStep-2, run.FirstStep)
	check.config.LastTrustedStep = max(firstStep-1, run.FirstStep)
	if err := check.checkCarriedMessages(ctx, spec); err != nil {
		return err
	}
	claim := "every step had the lockstep input"
	if check.isRerun {
		var callCount int64
		var meanUsage map[string]float64
		callCount, meanUsage, err = check.countCalls(ctx, spec.GetModel().GetBudget())
		if err != nil {
			return err
		}
		results := "every result"
		if sampleSize := int64(check.sampleSize); sampleSize < callCount {
			check.config.IsSelected = rerun.DrawSample(sampleSize, callCount)
			callCount, results = sampleSize, "a sample of "+formatCount(sampleSize)+" results"
		}
		claim += ", and the model repeated " + results
		err = check.rerunModel(ctx, spec, callCount, meanUsage)
	} else {
		err = check.verifyRecords(ctx)
	}
	if err == nil {
		_, err = fmt.Fprintf(check.command.OutOrStdout(), "Verified %s records of steps %d to %d: %s.\n",
			formatCount(check.recordCount), firstStep, lastStep, claim)
	}
	return err
}

// countCalls returns the number of checked steps that have a response, and their mean usage of each name in budget.
func (check *verification) countCalls(
	ctx context.Context, budget map[string]float64,
) (callCount int64, meanUsage map[string]float64, err error) {
	run, firstStep := check.run, check.config.LastTrustedStep+1
	selection := api.Selection{FirstStep: firstStep, LastStep: check.lastStep, Omitted: api.AllButPositions}
	for name := range budget {
		selection.Omitted.Costs = selection.Omitted.Costs && name == pb.CallsUsage
	}
	if run.IdleSteps+run.SkippedSteps == 0 && selection.Omitted.Costs && !run.HasBirths() ||
		firstStep > check.lastStep {
		return int64(check.lastStep-firstStep+1) * int64(run.AgentCount), nil, nil
	}
	meanUsage = map[string]float64{}
	err = run.ScanStoredRecords(ctx, run.RunReference, selection, func(record *world.Record) error {
		if !record.IsSpan() && !record.IsSkipped() && !record.IsBirth() {
			callCount++
		}
		for _, usage := range record.Usage {
			if usage.Name != pb.CallsUsage && budget[usage.Name] > 0 {
				meanUsage[usage.Name] += usage.Amount
			}
		}
		return nil
	})
	for name := range meanUsage {
		meanUsage[name] /= float64(callCount)
	}
	return callCount, meanUsage, err
}

// rerunModel is verifyRecords with callCount model calls, whose cost it reserves before the first one.
func (check *verification) rerunModel(
	ctx context.Context, spec *pb.RunSpec, callCount int64, meanUsage map[string]float64,
) error {
	run, settings := check.run, spec.GetModel()
	if callCount == 0 {
		return check.verifyRecords(ctx)
	}
	if settings.GetKind() == pb.ModelKind_MODEL_KIND_STUB {
		// The stub town is computed in this process, at no cost, because its service may have ended with the run.
		reference, err := stub.NewReference(run.ID, spec)
		if err != nil {
			return err
		}
		check.config.Model = reference.Model
		return check.verifyRecords(ctx)
	}
	allowPlaintext, _ := check.command.Flags().GetBool("allow-plaintext")
	modelCaller, err := model.NewCaller(spec, model.Options{AllowPlaintext: allowPlaintext})
	if err != nil {
		return newInputError("--rerun calls the model itself, so it needs a worker's environment and flags: %w", err)
	}
	expectedUsage := map[string]float64{}
	for name, mean := range meanUsage {
		expectedUsage[name] = mean * float64(callCount)
	}
	// An interrupted request could leave a reservation that is never released.
	rerunID, reservation, err := run.ReserveRerun(
		getAbortContext(ctx), run.RunReference, callCount, callCount*rerun.MaxAttemptCount, expectedUsage)
	if err != nil {
		return err
	}
	caller := rerun.NewCaller(modelCaller, check.ids, settings, reservation)
	var extensionID uint64
	caller.SetReserveFunc(func(attemptCount int64) *pb.Reservation {
		id, extension, err := run.ReserveRerun(
			getAbortContext(ctx), run.RunReference, 1, callCount*attemptCount, meanUsage)
		extensionID = id // A failed request may still have reserved.
		if err != nil {
			return nil
		}
		return extension
	})
	check.config.Model = caller.CallModel
	check.config.Concurrency = min(check.slotCount, cmp.Or(int(settings.GetMaxConcurrentCalls()), check.slotCount))
	err = check.verifyRecords(ctx)
	settleErr := run.SettleRerun(getAbortContext(ctx), run.RunReference, rerunID, caller.GetSpending())
	if settleErr == nil && extensionID != 0 {
		settleErr = run.SettleRerun(getAbortContext(ctx), run.RunReference, extensionID, nil)
	}
	if settleErr != nil {
		settleErr = fmt.Errorf("the rerun's unused reservation still counts against the budget: %w", settleErr)
	}
	return errors.Join(err, settleErr)
}

func (check *verification) verifyRecords(ctx context.Context) error {
	run := check.run
	if run.HasBirths() {
		return check.verifyPopulation(ctx)
	}
	if check.config.Rules.Lookahead > 0 {
		store, closeStore := createBodyStore()
		defer closeStore()
		check.config.Bodies = store
	}
	if err := check.readEarlierEffects(ctx); err != nil {
		return err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(lockstep.GCPercent))
	verifier, reportTime := lockstep.NewVerifier(check.config, check.ids), time.Now()
	addRecord := func(record *world.Record) error {
		if record.Agent == 0 && time.Since(reportTime) >= plainLineInterval {
			check.command.PrintErrf("Verifying step %d of %d.\n", record.Step, check.lastStep)
			reportTime = time.Now()
		}
		return verifier.AddRecord(ctx, record)
	}
	selection := api.Selection{FirstStep: check.config.FirstStep, LastStep: check.lastStep}
	// Outputs are no part of any request, but omitting them also omits the messages.
	selection.Omitted.Output = !check.isRerun && check.config.Rules.Lookahead == 0
	if err := run.ScanSteps(ctx, run.RunReference, selection, addRecord); err != nil {
		return cmp.Or(verifier.WaitForChecks(), err)
	}
	return verifier.Finish(check.lastStep)
}
