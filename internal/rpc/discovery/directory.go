// Package discovery decides which addresses a worker or client dials besides those that its user gave.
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
	// isRetired has the given addresses whose servers were removed. Restarted on empty disks, those servers create a
	// new cluster, which must not take the workers of the one that they left.
	isRetired map[string]bool

	// The other fields describe the cluster that a given address has named last.
	clusterID uint64
	// version is the highest seen.
	version   uint64
	addresses map[uint64]string
	// isPermitted has every address that was ever listed, with the verdict of security.
	isPermitted map[string]bool
	// sharesLoopback is true once the cluster's loopback addresses are known to be those of this machine.
	sharesLoopback bool
}

// NewDirectory returns a directory that has learned nothing.
func NewDirectory(givenAddresses []string, security transport.Security) *Directory {
	directory := &Directory{security: security, given: map[string]*api.ServerAddress{}, isRetired: map[string]bool{}}
	for _, address := range givenAddresses {
		directory.given[address] = nil
	}
	return directory
}

// BuildServerList extracts the list from a routing table.
func BuildServerList(table *pb.Routing) *api.ServerList {
	list := &api.ServerList{
		ServerID: table.GetNodeId(), ClusterID: table.GetClusterId(), MapVersion: table.GetMapVersion(),
		LoopbackID: table.GetLoopbackId(),
	}
	for _, server := range table.GetServers() {
		list.Servers = append(list.Servers, api.ServerAddress{ID: server.GetId(), Address: server.GetAddress()})
	}
	return list
}

// RecordFailure notes that address did not answer.
func (directory *Directory) RecordFailure(address string) {
	if server, isGiven := directory.given[address]; isGiven && server == nil {
		directory.given[address] = &api.ServerAddress{}
	}
}

// AddList takes in the list that arrived from address. It returns false if that server must not be used: a learned
// address may lead to another cluster, for example from a network that has the same private addresses.
func (directory *Directory) AddList(address string, list *api.ServerList) (isUsable bool) {
	if directory.isRetired[address] && list.ClusterID != directory.clusterID {
		return false
	}
	_, isGiven := directory.given[address]
	if isGiven {
		directory.identifyGiven(address, list)
	}
	if list.ClusterID == 0 || list.ClusterID != directory.clusterID {
		return isGiven
	}
	// An older list comes from a server that lags or from a restored cluster. It must neither remove a new server nor
	// revive a removed one, but a restored cluster may have added servers. So it contributes only unseen addresses.
	isNewest := list.MapVersion >= directory.version
	if isNewest {
		directory.version = list.MapVersion
		directory.updateRetired(list)
		clear(directory.addresses)
	}
	for _, server := range list.Servers {
		_, wasSeen := directory.isPermitted[server.Address]
		if !wasSeen {
			_, err := directory.security.GetClientTLS(server.Address)
			if directory.isPermitted[server.Address] = err == nil; err != nil {
				slog.Debug("ignoring the address of a server", "id", server.ID, "reason", err)
			}
		}
		if isNewest || !wasSeen {
			directory.addresses[server.ID] = server.Address
		}
	}
	return true
}

// updateRetired compares the newest list with the addresses of the previous one.
func (directory *Directory) updateRetired(list *api.ServerList) {
	for address, server := range directory.given {
		switch {
		case server == nil:
		case slices.ContainsFunc(list.Servers, func(listed api.ServerAddress) bool { return listed.ID == server.ID }):
			delete(directory.isRetired, address)
		case directory.addresses[server.ID] != "":
			directory.isRetired[address] = true
		}
	}
}

func (directory *Directory) identifyGiven(address string, list *api.ServerList) {
	if list.ClusterID != 0 && list.ClusterID != directory.clusterID {
		directory.clusterID, directory.version, directory.sharesLoopback = list.ClusterID, 0, false
		directory.addresses, directory.isPermitted = map[uint64]string{}, map[string]bool{}
	}
	sender := api.ServerAddress{ID: list.ServerID}
	for _, server := range list.Servers {
		if server.ID == sender.ID {
			sender = server
		}
	}
	directory.given[address] = &sender
	// Through a tunnel, the cluster's loopback addresses would name unrelated processes, which would get the token.
	// A user who goes through a local proxy, at another port, does not expect direct connections either.
	isSameInterface := list.LoopbackID != 0 && list.LoopbackID == transport.GetLoopbackID()
	if port := getLocalPort(address); isSameInterface && port != "" && port == getLocalPort(sender.Address) {
		directory.sharesLoopback = true
	}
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
