// Package discovery decides which cluster a worker or client works for, and which addresses it dials besides those
// that its user gave.
//
// A given address may be a proxy, a NAT mapping or the only name on a certificate, so it wins for the server that it
// reaches. Every other server is dialed at the address in the cluster map, which is then a learned address.
package discovery

import (
	"cmp"
	"log/slog"
	"maps"
	"net"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
)

// Directory merges the lists that servers send. It is not safe for concurrent use.
type Directory struct {
	security transport.Security
	// given maps each given address to the server that last answered there, with the address that this server listed
	// for itself. The entry is nil until the first answer or failure.
	given map[string]*api.ServerAddress
	// lists has the latest answer from each address, unless a later attempt has failed.
	lists map[string]*api.ServerList

	// The other fields describe the chosen cluster.
	clusterID     uint64
	hasSeenLeader bool
	// newest is the list with the highest map version.
	newest    *api.ServerList
	addresses map[uint64]string
	// isPermitted has every address that was ever listed, and whether security permits dialing it.
	isPermitted map[string]bool
	// sharesLoopback is true once the cluster's loopback addresses are known to be those of this machine.
	sharesLoopback bool
}

// NewDirectory returns a directory that has learned nothing.
func NewDirectory(givenAddresses []string, security transport.Security) *Directory {
	directory := &Directory{
		security: security, given: map[string]*api.ServerAddress{}, lists: map[string]*api.ServerList{},
	}
	for _, address := range givenAddresses {
		directory.given[address] = nil
	}
	return directory
}

// BuildServerList extracts the list from a routing table.
func BuildServerList(table *pb.Routing) *api.ServerList {
	list := &api.ServerList{
		ServerID: table.GetNodeId(), ClusterID: table.GetClusterId(), MapVersion: table.GetMapVersion(),
		LoopbackID: table.GetLoopbackId(), FormerAddresses: table.GetFormerAddresses(),
		HasLeader: slices.ContainsFunc(table.GetShards(), (*pb.ShardRoute).HasLeader),
	}
	for _, server := range table.GetServers() {
		list.Servers = append(list.Servers, api.ServerAddress{ID: server.GetId(), Address: server.GetAddress()})
	}
	return list
}

// RecordFailure notes that address did not answer, or is no longer dialed.
func (directory *Directory) RecordFailure(address string) {
	isInitial := !directory.HasTriedAll()
	delete(directory.lists, address)
	if server, isGiven := directory.given[address]; isGiven && server == nil {
		directory.given[address] = &api.ServerAddress{}
	}
	directory.chooseCluster(isInitial)
}

// AddList takes in the list that arrived from address.
func (directory *Directory) AddList(address string, list *api.ServerList) {
	isInitial := !directory.HasTriedAll()
	directory.lists[address] = list
	if _, isGiven := directory.given[address]; isGiven {
		directory.given[address] = &api.ServerAddress{ID: list.ServerID, Address: findAddress(list, list.ServerID)}
	}
	directory.chooseCluster(isInitial)
	directory.mergeList(address)
}

// mergeList adds the servers that address has listed, if they are those of the chosen cluster.
func (directory *Directory) mergeList(address string) {
	list := directory.lists[address]
	if list.ClusterID == 0 || list.ClusterID != directory.clusterID || directory.IsRemoved(address) {
		return
	}
	directory.hasSeenLeader = directory.hasSeenLeader || list.HasLeader
	if len(list.Servers) == 0 {
		return
	}
	// Through a tunnel, the cluster's loopback addresses would name unrelated processes, which would get the token.
	// A user who goes through a local proxy, at another port, does not expect direct connections either.
	isSameInterface := list.LoopbackID != 0 && list.LoopbackID == transport.GetLoopbackID()
	port := getLocalPort(address)
	if isSameInterface && port != "" && port == getLocalPort(findAddress(list, list.ServerID)) {
		directory.sharesLoopback = true
	}
	// An older list comes from a server that lags or from a restored cluster. It must neither remove a new server nor
	// add a removed one, but a restored cluster may have added servers. So it contributes only unseen addresses.
	isNewest := list.MapVersion >= directory.newest.MapVersion
	if isNewest {
		directory.newest = list
		clear(directory.addresses)
	}
	for _, server := range list.Servers {
		_, wasSeen := directory.isPermitted[server.Address]
		if !wasSeen {
			_, err := directory.security.GetClientTLS(server.Address)
			directory.isPermitted[server.Address] = err == nil
			if err != nil {
				slog.Debug("ignoring the address of a server", "id", server.ID, "reason", err)
			}
		}
		if isNewest || !wasSeen {
			directory.addresses[server.ID] = server.Address
		}
	}
}

// ListServerIDs returns the servers of the chosen cluster's newest list.
func (directory *Directory) ListServerIDs() (ids []uint64) {
	if directory.newest != nil {
		for _, server := range directory.newest.Servers {
			ids = append(ids, server.ID)
		}
	}
	return ids
}

// ListFormerAddresses returns the addresses of the removed servers in the chosen cluster's newest list.
func (directory *Directory) ListFormerAddresses() []string {
	if directory.newest == nil {
		return nil
	}
	return directory.newest.FormerAddresses
}

// getLocalPort returns "" unless address names the machine of whoever dials it.
func getLocalPort(address string) string {
	host, port, _ := net.SplitHostPort(address) // port is empty after an error
	if host == "" || net.ParseIP(host).IsUnspecified() || transport.IsLoopback(host) {
		return port
	}
	return ""
}

// ListLearned returns the learned addresses, in id order. There are none while a given address has neither answered
// nor failed, since it may reach any server.
func (directory *Directory) ListLearned() (learned []string) {
	unreached := maps.Clone(directory.addresses)
	for _, server := range directory.given {
		if server == nil {
			return nil
		}
		// A server that has moved since its last answer is probably no longer behind the given address.
		if listed := unreached[server.ID]; cmp.Or(server.Address, listed) == listed {
			delete(unreached, server.ID)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unreached)) {
		address := unreached[id]
		_, isGiven := directory.given[address]
		if !isGiven && directory.isPermitted[address] && (directory.sharesLoopback || getLocalPort(address) == "") {
			learned = append(learned, address)
		}
	}
	return learned
}
