package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/discovery"
	"outstep/internal/rpc/routing"
)

const (
	serverListPath = "/v1/cluster/servers"
	// clusterChoiceDelay is how long after the first answer a request waits for the other given addresses, which may
	// belong to another cluster.
	clusterChoiceDelay = 250 * time.Millisecond
	// listWait is how long a server holds a request for an unchanged list. It is below singleAttemptTimeout.
	listWait          = time.Second
	minListRetryDelay = 50 * time.Millisecond
)

// serverFollower long-polls the server list of each known address.
type serverFollower struct {
	client *Client
	// choice ends once requests may use the directory's cluster.
	choice    context.Context
	endChoice context.CancelFunc

	mutex     sync.Mutex
	directory *discovery.Directory
	isPolled  map[string]bool
}

// FollowServers keeps the client's servers current in the background, until ctx ends, and restricts its requests to
// one cluster. It must precede the first request. Without it, only the given addresses are used.
func (client *Client) FollowServers(ctx context.Context) {
	follower := &serverFollower{
		client: client, directory: discovery.NewDirectory(client.givenServers, client.security),
		isPolled: map[string]bool{},
	}
	follower.choice, follower.endChoice = context.WithCancel(ctx)
	client.follower = follower
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	follower.updateServers(ctx)
}

// waitForClusterID returns 0 if no server has named a cluster. Servers refuse that value, and the request is repeated.
func (follower *serverFollower) waitForClusterID(ctx context.Context) uint64 {
	contexts.Receive(ctx, follower.choice.Done())
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	return follower.directory.GetClusterID()
}

// discoverAddresses waits for the list of each given address, and returns every address that may be dialed. Unlike
// getServers, it includes those that have not answered yet.
func (client *Client) discoverAddresses(ctx context.Context) []string {
	follower := client.follower
	if follower == nil {
		return client.givenServers
	}
	lists := fetchFromEach[api.ServerList](ctx, client, client.givenServers, serverListPath)
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	for index, address := range client.givenServers {
		if lists[index] != nil {
			follower.directory.AddList(address, lists[index])
		} else {
			follower.directory.RecordFailure(address)
		}
	}
	return follower.listAddresses()
}

func (follower *serverFollower) listAddresses() []string {
	return slices.Concat(follower.client.givenServers, follower.directory.ListLearned())
}

// updateServers requires the mutex. An unresponsive address costs a request 5 s or more. So requests use a
// learned address only while it answers the poll, and a given one that does not is tried last.
func (follower *serverFollower) updateServers(ctx context.Context) {
	var usable, unresponsive []string
	for index, address := range follower.listAddresses() {
		if !follower.isPolled[address] {
			follower.isPolled[address] = true
			go follower.pollServer(ctx, address)
		}
		if follower.directory.IsRemoved(address) {
			continue
		}
		if follower.directory.IsUsable(address) {
			usable = append(usable, address)
		} else if index < len(follower.client.givenServers) {
			unresponsive = append(unresponsive, address)
		}
	}
	follower.client.servers.Store(new(append(usable, unresponsive...)))
}

func (follower *serverFollower) pollServer(ctx context.Context, address string) {
	for backoff, query := routing.NewBackoff(minListRetryDelay, listWait), ""; ctx.Err() == nil; backoff.Wait(ctx) {
		list := fetchOnce[api.ServerList](ctx, follower.client, address, serverListPath+query)
		if !follower.recordAnswer(ctx, address, list) {
			return
		}
		query = ""
		if list != nil && list.ClusterID != 0 { // A server can join a new cluster without a change of the version.
			query = fmt.Sprintf("?wait=%v&known_version=%d", listWait, list.MapVersion)
		}
	}
}

// recordAnswer takes a nil list for a failure.
func (follower *serverFollower) recordAnswer(ctx context.Context, address string, list *api.ServerList) (isKnown bool) {
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	previousID := follower.directory.GetClusterID()
	isKnown = slices.Contains(follower.listAddresses(), address)
	if list != nil && isKnown {
		follower.directory.AddList(address, list)
	} else {
		follower.directory.RecordFailure(address)
	}
	follower.isPolled[address] = isKnown
	follower.updateServers(ctx)
	if follower.directory.HasTriedAll() {
		follower.endChoice()
	} else if previousID == 0 && follower.directory.GetClusterID() != 0 {
		time.AfterFunc(clusterChoiceDelay, follower.endChoice)
	}
	return isKnown
}
