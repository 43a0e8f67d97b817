package client

import (
	"context"
	"github.com/go-json-experiment/json"
	"io"
	"net/http"

	"outstep/internal/rpc/api"
)

// SetGroup changes the weight or the budgets of the group with a valid name.
func (client *Client) SetGroup(ctx context.Context, name string, change api.GroupChange) error {
	_, err := requestJSON[struct{}](ctx, client, request{
		method: http.MethodPut, path: "/v1/groups/" + name,
		writeBody: func(output io.Writer) error { return json.MarshalWrite(output, change) },
	})
	return err
}

// ListGroups returns the settings and the spending of every group.
func (client *Client) ListGroups(ctx context.Context) (*api.GroupList, error) {
	return requestJSON[api.GroupList](ctx, client, request{path: "/v1/groups"})
}
