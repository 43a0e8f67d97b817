package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/discovery"
	"outstep/internal/rpc/routing"
)

const (
	// listWait is how long a server holds a request for an unchanged list. It is below singleAttemptTimeout.
	listWait          = time.Second
	minListRetryDelay = 50 * time.Millisecond
)

// serverFollower long-polls the server list of each known address.
type serverFollower struct {
	client *Client

	mutex     sync.Mutex
	directory *discovery.Directory
	// isUsable has an entry for each address that is being polled.
	isUsable map[string]bool
}

// FollowServers keeps the client's servers current in the background, until ctx ends.
// Without it, only the given addresses are used.
func (client *Client) FollowServers(ctx context.Context) {
	follower := &serverFollower{
		client: client, directory: discovery.NewDirectory(client.givenServers, client.security),
		isUsable: map[string]bool{},
	}
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	follower.updateServers(ctx)
}

func (follower *serverFollower) listAddresses() []string {
	return slices.Concat(follower.client.givenServers, follower.directory.ListLearned())
}

// updateServers requires the mutex. A silent address costs a request 5 s or more. So requests use a learned address
// only while it answers the poll, and a given one that does not is tried last.
func (follower *serverFollower) updateServers(ctx context.Context) {
	var usable, silent []string
	for index, address := range follower.listAddresses() {
		isUsable, isPolled := follower.isUsable[address]
		if !isPolled {
			follower.isUsable[address] = false
			go follower.pollServer(ctx, address)
		}
		if isUsable {
			usable = append(usable, address)
		} else if index < len(follower.client.givenServers) {
			silent = append(silent, address)
		}
	}
	follower.client.servers.Store(new(append(usable, silent...)))
}

func (follower *serverFollower) pollServer(ctx context.Context, address string) {
	for backoff, query := routing.NewBackoff(minListRetryDelay, listWait), ""; ctx.Err() == nil; backoff.Wait(ctx) {
		list := fetchOnce[api.ServerList](ctx, follower.client, address, "/v1/cluster/servers"+query)
		if !follower.recordAnswer(ctx, address, list) {
			return
		}
		if query = ""; list != nil {
			query = fmt.Sprintf("?wait=%v&known_version=%d", listWait, list.MapVersion)
		}
	}
}

// recordAnswer takes a nil list for a failure.
func (follower *serverFollower) recordAnswer(ctx context.Context, address string, list *api.ServerList) (isKnown bool) {
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	if list == nil {
		follower.directory.RecordFailure(address)
	}
	follower.isUsable[address] = list != nil && follower.directory.AddList(address, list)
	follower.updateServers(ctx)
	if isKnown = slices.Contains(follower.listAddresses(), address); !isKnown {
		delete(follower.isUsable, address)
	}
	return isKnown
}
