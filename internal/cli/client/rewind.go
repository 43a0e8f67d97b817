package client

import (
	"context"
	"net/http"

	"outstep/internal/rpc/api"
)

// RewindRun returns an inconsistent run to a step on which its shards agree, or with dryRun only describes that.
// If the response to a rewind is lost, the repeated request finds the run consistent.
func (client *Client) RewindRun(ctx context.Context, run api.RunReference, dryRun bool) (*api.Rewind, error) {
	path := buildRunPath(run, "/rewind", "dry_run", dryRun)
	return requestJSON[api.Rewind](ctx, client,
		request{method: http.MethodPost, path: path, control: newControl(run.ID)})
}
