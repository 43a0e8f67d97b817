package client

import (
	"cmp"
	"context"
	"fmt"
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
	views := append(client.fetchHealthViews(ctx, client.getServers()), first)
	return slices.MaxFunc(views, func(a, b *api.ClusterHealth) int {
		return cmp.Or(a.ToleratedFailures-b.ToleratedFailures, cmp.Compare(a.MapVersion, b.MapVersion))
	}), nil
}

// fetchHealthViews returns the view of each of servers that answers.
func (client *Client) fetchHealthViews(ctx context.Context, servers []string) []*api.ClusterHealth {
	views := fetchFromEach[api.ClusterHealth](ctx, client, servers, healthPath)
	return slices.DeleteFunc(views, func(view *api.ClusterHealth) bool { return view == nil })
}

// fetchFromEach calls fetchOnce for all servers concurrently.
func fetchFromEach[Response any](ctx context.Context, client *Client, servers []string, path string) []*Response {
	responses := make([]*Response, len(servers))
	var requests sync.WaitGroup
	for index, server := range servers {
		requests.Go(func() { responses[index] = fetchOnce[Response](ctx, client, server, path) })
	}
	requests.Wait()
	return responses
}

// InitCluster creates a cluster unless the servers belong to one.
func (client *Client) InitCluster(ctx context.Context) (*api.InitResult, error) {
	return requestJSON[api.InitResult](ctx, client, request{method: http.MethodPost, path: "/v1/cluster/init"})
}

// ChangeMembership returns once the change is saved. Replicas move afterwards.
func (client *Client) ChangeMembership(
	ctx context.Context, change api.MembershipChange,
) (*api.MembershipResult, error) {
	return postJSON[api.MembershipResult](ctx, client, "/v1/cluster/membership", change)
}

// RecoverCluster continues without a majority, or with dryRun only describes that. It is refused if this
// client reaches a server that the recovery would leave out, which a partition can hide from the other servers.
func (client *Client) RecoverCluster(ctx context.Context, lostIDs []uint64, dryRun bool) (*api.Recovery, error) {
	recovery, err := client.requestRecovery(ctx, lostIDs, true)
	if err != nil || len(recovery.Shards) == 0 {
		return recovery, err
	}
	if err := client.checkExcludedServers(ctx, lostIDs); err != nil {
		return nil, err
	}
	if dryRun {
		return recovery, nil
	}
	return client.requestRecovery(ctx, lostIDs, false)
}

// checkExcludedServers asks every known address, and refuses if a lost server answers, or one that the map lacks.
func (client *Client) checkExcludedServers(ctx context.Context, lostIDs []uint64) error {
	view, err := requestJSON[api.ClusterHealth](ctx, client, request{path: healthPath})
	if err != nil {
		return err
	}
	states := map[uint64]string{}
	for _, server := range view.Servers {
		states[server.ID] = server.State
	}
	for _, other := range client.fetchHealthViews(ctx, client.discoverAddresses(ctx)) {
		state := states[other.ServerID]
		if state == "" || state != api.ServerRemoved && slices.Contains(lostIDs, other.ServerID) {
			return &api.Error{Code: api.CodeInvalidArgument, Message: fmt.Sprintf(
				"server %d is up and may hold later steps, but server %d does not hear it; "+
					"repair the network between them", other.ServerID, view.ServerID)}
		}
	}
	return nil
}

func (client *Client) requestRecovery(ctx context.Context, lostIDs []uint64, dryRun bool) (*api.Recovery, error) {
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
