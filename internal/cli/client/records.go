package client

import (
	"context"
	"fmt"
	"io"
	"net/url"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// GetRecord returns the JSON record of one agent step.
func (client *Client) GetRecord(
	ctx context.Context, run api.RunReference, agentID string, step world.Step,
) ([]byte, error) {
	return client.GetBody(ctx, buildRunPath(run, fmt.Sprintf("/agents/%s/steps/%d", url.PathEscape(agentID), step)))
}

// DiscardSnapshot reads every agent's JSON record at step without keeping any, to time the read.
func (client *Client) DiscardSnapshot(ctx context.Context, run api.RunReference, step world.Step) error {
	path := buildRunPath(run, fmt.Sprintf("/snapshots/%d", step))
	return client.sendRequest(ctx, &request{path: path, readBody: func(body io.Reader) error {
		_, err := io.Copy(io.Discard, body)
		return err
	}})
}
