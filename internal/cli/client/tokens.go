package client

import (
	"context"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"

	"outstep/internal/rpc/api"
)

// CreateToken returns a new access token with its text.
func (client *Client) CreateToken(ctx context.Context, body api.TokenRequest) (*api.Token, error) {
	return requestJSON[api.Token](ctx, client, request{
		method: http.MethodPost, path: "/v1/tokens",
		writeBody: func(output io.Writer) error { return json.MarshalWrite(output, body) },
	})
}

// ListTokens returns the access tokens that are not revoked, without their texts.
func (client *Client) ListTokens(ctx context.Context) (*api.TokenList, error) {
	return requestJSON[api.TokenList](ctx, client, request{path: "/v1/tokens"})
}

// RevokeToken also succeeds if the token is revoked already.
func (client *Client) RevokeToken(ctx context.Context, id uint64) error {
	_, err := requestJSON[struct{}](ctx, client,
		request{method: http.MethodPost, path: "/v1/tokens/" + api.FormatTokenID(id) + "/revoke"})
	return err
}
