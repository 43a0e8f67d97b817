package cli

import (
	"context"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
)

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
	loadedRevision := submission.Spec.GetModel().GetOpenai().GetRevision()
	submission.InheritRevision(saved)
	if options := saved.GetModel().GetOpenai(); options != nil && options.GetRevision() <= loadedRevision {
		return nil
	}
	return submission.flags.latestRevisionError
}
