package client

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"

	"outstep/internal/rpc/api"
)

const healthPath = "/v1/cluster/health"

// GetClusterHealth returns the view of one server. A partitioned server reports the cluster as unavailable, so after
// that status every server is asked, and the healthiest view is returned.
func (client *Client) GetClusterHealth(ctx context.Context) (*api.ClusterHealth, error) {
	first, err := requestJSON[api.ClusterHealth](ctx, client, request{path: healthPath})
	if err != nil || first.Status != api.HealthUnavailable {
		return first, err
	}
	servers := client.getServers()
	views := make([]*api.ClusterHealth, len(servers))
	var requests sync.WaitGroup
	for index, server := range servers {
		requests.Go(func() {
			views[index] = cmp.Or(fetchOnce[api.ClusterHealth](ctx, client, server, healthPath), first)
		})
	}
	requests.Wait()
	return slices.MaxFunc(views, func(a, b *api.ClusterHealth) int {
		return cmp.Or(a.ToleratedFailures-b.ToleratedFailures, cmp.Compare(a.MapVersion, b.MapVersion))
	}), nil
}

// ChangeMembership returns once the change is saved. Replicas move afterwards.
func (client *Client) ChangeMembership(
	ctx context.Context, change api.MembershipChange,
) (*api.MembershipResult, error) {
	return postJSON[api.MembershipResult](ctx, client, "/v1/cluster/membership", change)
}

// RecoverCluster removes lost servers without a quorum, or with dryRun only describes that.
func (client *Client) RecoverCluster(ctx context.Context, lostIDs []uint64, dryRun bool) (*api.Recovery, error) {
	body := api.RecoveryRequest{LostIDs: lostIDs, DryRun: &dryRun}
	return postJSON[api.Recovery](ctx, client, "/v1/cluster/recover", body)
}

// ScrubCluster starts a scrub, or returns its progress if the request is a repetition.
func (client *Client) ScrubCluster(ctx context.Context, request api.ScrubRequest) (*api.ScrubProgress, error) {
	return postJSON[api.ScrubProgress](ctx, client, "/v1/cluster/scrub", request)
}

func postJSON[Response any](ctx context.Context, client *Client, path string, body any) (*Response, error) {
	return requestJSON[Response](ctx, client, request{
		method: http.MethodPost, path: path,
		writeBody: func(output io.Writer) error { return json.MarshalWrite(output, body) },
	})
}
