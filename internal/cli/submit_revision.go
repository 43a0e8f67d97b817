package cli

import (
	"context"
	"slices"

	"outstep/internal/cli/client"
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/api"
)

// loadScenario defers an error that only the adapter's latest revision raises, since the run may have an earlier one.
func (submission *submission) loadScenario(path string) (err error) {
	submission.Scenario, err = submission.flags.loadScenario(path)
	if !scenario.IsAmbiguousText(err) {
		return err
	}
	overrides := slices.Concat([]string{scenario.RevisionKey + "=0"}, submission.flags.overrides)
	earlier, earlierError := scenario.Load(path, overrides...)
	if earlierError != nil {
		return err
	}
	submission.Scenario, submission.latestRevisionError = earlier, err
	return nil
}

// inheritRevision gives a scenario of kind openai the revision of its existing run, or else of its origin.
func (submission *submission) inheritRevision(ctx context.Context, cluster *client.Client) error {
	if submission.Spec.GetModel().GetOpenai() == nil {
		return nil
	}
	saved, err := cluster.GetSpec(ctx, api.RunReference{ID: submission.runID})
	if client.HasCode(err, api.CodeNotFound) && submission.From != nil {
		saved, err = cluster.GetSpec(ctx, api.RunReference{ID: submission.From.Run})
	}
	if err != nil && !client.HasCode(err, api.CodeNotFound) {
		return err
	}
	submission.InheritRevision(saved)
	if options := saved.GetModel().GetOpenai(); options != nil && options.GetRevision() == 0 {
		return nil
	}
	return submission.latestRevisionError
}
