package client

import (
	"context"
	"net/http"

	"outstep/internal/rpc/api"
)

// SetPauseStep makes every agent stop at a step, which is given as for api.ParsePauseStep.
func (client *Client) SetPauseStep(ctx context.Context, run api.RunReference, stepText string) error {
	path := buildRunPath(run, "/pause", "at_step", stepText)
	_, err := requestJSON[struct{}](ctx, client,
		request{method: http.MethodPost, path: path, control: newControl(run.ID)})
	return err
}
