package client

import "context"

type groupKey struct{}

// WithGroup limits the requests of ctx to group, unless that is empty. It needs the cluster's own token.
func WithGroup(ctx context.Context, group string) context.Context {
	return context.WithValue(ctx, groupKey{}, group)
}
