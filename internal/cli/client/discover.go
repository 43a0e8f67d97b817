package client

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
)

const (
	discoveryInterval = time.Second
	discoveryTimeout  = 2 * time.Second
)

// FollowServers keeps the client's servers current until stop is called or ctx ends.
// Without it, only the given addresses are used.
func (client *Client) FollowServers(ctx context.Context) (stop context.CancelFunc) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for ctx.Err() == nil {
			client.DiscoverServers(ctx)
			contexts.Sleep(ctx, discoveryInterval)
		}
	}()
	return stop
}

// DiscoverServers asks each known address once for the cluster's servers.
//
// A silent address costs a request 5 s or more. So requests use a learned address only while it answers here, and a
// given one that does not is tried last.
func (client *Client) DiscoverServers(ctx context.Context) {
	client.discoveryMutex.Lock()
	defer client.discoveryMutex.Unlock()
	addresses := slices.Concat(client.givenServers, client.directory.ListLearned())
	lists := make([]*api.ServerList, len(addresses))
	var requests sync.WaitGroup
	for index, address := range addresses {
		requests.Go(func() { lists[index] = fetchOnce[api.ServerList](ctx, client, address, "/v1/cluster/servers") })
	}
	requests.Wait()
	var answering, silent []string
	for index, address := range addresses {
		if lists[index] != nil && client.directory.AddList(address, lists[index]) {
			answering = append(answering, address)
		} else if index < len(client.givenServers) {
			client.directory.RecordFailure(address)
			silent = append(silent, address)
		}
	}
	client.servers.Store(new(append(answering, silent...)))
}

// fetchOnce returns the response of one server to a GET request, or nil.
func fetchOnce[Response any](ctx context.Context, client *Client, server, path string) *Response {
	response := new(Response)
	readBody := func(body io.Reader) error { return json.UnmarshalRead(body, response) }
	if client.sendAttempt(ctx, server, &request{path: path, readBody: readBody}, discoveryTimeout) != nil {
		return nil
	}
	return response
}

func (client *Client) getServers() []string { return *client.servers.Load() }

// listAttempts returns every server once, beginning with the first of preferred that is one.
func (client *Client) listAttempts(preferred ...string) []string {
	servers := client.getServers()
	for _, server := range preferred {
		if index := slices.Index(servers, server); index >= 0 {
			return slices.Concat([]string{server}, servers[:index], servers[index+1:])
		}
	}
	return slices.Clone(servers)
}
