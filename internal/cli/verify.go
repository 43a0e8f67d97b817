package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/pb"
	"outstep/internal/worker"
	"outstep/internal/worker/model"
	"outstep/internal/world"
)

// maxRerunAttemptCount bounds the attempts at one step of verify --rerun.
const maxRerunAttemptCount = 6

func init() { registerCommand(newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify ID",
		Short: "Check a run's saved history against lockstep",
		Long: `Replay the saved history in lockstep, and check that each step was computed from exactly the lockstep input.

This calls no model, so it is free and works for nondeterministic models. Exit status 1 names the first difference.`,
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	isRerun := command.Flags().Bool("rerun", false, "also call the model for every step and compare every byte")
	slotCount := command.Flags().Int("slots", defaultWorkerSlotCount, "make `N` concurrent calls with --rerun")
	command.PreRunE = func(*cobra.Command, []string) error { return checkRange("slots", *slotCount, 1, worker.MaxSlotCount) }
	return bindRun(command, func(ctx context.Context, run openRun) error {
		spec, err := run.GetSpec(ctx, run.RunReference)
		if err != nil {
			return err
		}
		config, claim := buildLockstepConfig(run.ID, spec), "every step had the lockstep input"
		if *isRerun {
			if config, err = buildRerunConfig(run.ID, spec, *slotCount); err != nil {
				return err
			}
			claim += ", and the model repeated every result"
		}
		recordCount, err := verifyRecords(ctx, command, run, config)
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Verified %s records of steps %d to %d: %s.\n", formatCount(recordCount), run.FirstStep, run.MinStep, claim)
		}
		return err
	})
}

func verifyRecords(ctx context.Context, command *cobra.Command, run openRun, config lockstep.Config) (recordCount int64, err error) {
	ids, err := run.GetAgentIDs(ctx, run.RunReference)
	if err != nil {
		return 0, err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(lockstep.GCPercent))
	verifier, reportTime := lockstep.NewVerifier(config, ids), time.Now()
	err = run.ScanRecords(ctx, run.RunReference, run.FirstStep, run.MinStep, func(record *world.Record) error {
		if recordCount++; record.Agent == 0 && time.Since(reportTime) >= plainLineInterval {
			command.PrintErrf("Verifying step %d of %d.\n", record.Step, run.MinStep)
			reportTime = time.Now()
		}
		return verifier.AddRecord(ctx, record)
	})
	if err != nil {
		return 0, err
	}
	return recordCount, verifier.Finish(run.MinStep)
}

func buildLockstepConfig(runID string, spec *pb.RunSpec) lockstep.Config {
	return lockstep.Config{Run: runID, Seed: spec.GetSeed(), Rules: spec.GetRules(), FirstStep: world.Step(spec.GetFirstStep())}
}

// buildRerunConfig respects the run's call limits. The stub town is computed in
// this process, because its service may have ended with the run.
func buildRerunConfig(runID string, spec *pb.RunSpec, slotCount int) (lockstep.Config, error) {
	settings := spec.GetModel()
	if settings.GetKind() == pb.ModelKind_MODEL_KIND_STUB {
		return stub.NewReference(runID, spec)
	}
	caller, err := model.NewCaller(spec, model.Options{})
	rerun := rerunCaller{caller, world.RunUID(mathrand.Uint64()), rate.NewLimiter(cmp.Or(rate.Limit(settings.GetMaxCallsPerSecond()), rate.Inf), 1)}
	config := buildLockstepConfig(runID, spec)
	config.Model, config.Concurrency = rerun.callModel, min(slotCount, cmp.Or(int(settings.GetMaxConcurrentCalls()), slotCount))
	return config, err
}

type rerunCaller struct {
	caller *model.Caller
	// uid is not the run's, so that no cache answers with the saved response.
	uid     world.RunUID
	limiter *rate.Limiter
}

func (rerun rerunCaller) callModel(ctx context.Context, agent world.AgentIndex, request *world.Request) (lockstep.Result, error) {
	attempt, keyVariant := model.Attempt{Request: request}, uint64(0)
	result, err := backoff.Retry(ctx, func() (model.Result, error) {
		if err := rerun.limiter.Wait(ctx); err != nil {
			return model.Result{}, err
		}
		attempt.Token = rand.Text()
		attempt.IdempotencyKey = model.FormatIdempotencyKey(rerun.uid, world.AgentStep{Agent: agent, Step: request.Step}, keyVariant)
		result, err := rerun.caller.Call(ctx, attempt)
		if failure, ok := errors.AsType[*model.Error](err); ok && failure.Outcome == pb.Outcome_OUTCOME_INVALID {
			attempt.PreviousError, keyVariant = failure.Message, keyVariant+1
		} else if ok && failure.RetryAfter > 0 {
			err = fmt.Errorf("%w (%w)", err, &backoff.RetryAfterError{Duration: failure.RetryAfter})
		}
		return result, err
	}, backoff.WithMaxTries(maxRerunAttemptCount))
	// A nil value is null in a model.Result, but unchanged in a lockstep.Result.
	for _, value := range []*[]byte{&result.Public, &result.Private} {
		if *value == nil {
			*value = []byte("null")
		}
	}
	return lockstep.Result{Position: result.Position, Public: result.Public, Private: result.Private, Output: result.Output}, err
}
