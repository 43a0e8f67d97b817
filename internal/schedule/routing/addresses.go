package routing

import (
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world/settings"
)

// AddressesByHost has the IP addresses of the hosts of dns+ URLs. A host is absent until its first lookup has ended,
// and has no address if no lookup has succeeded.
type AddressesByHost map[string][]string

// Equals also compares the order of the addresses.
func (addresses AddressesByHost) Equals(other AddressesByHost) bool {
	return maps.EqualFunc(addresses, other, slices.Equal)
}

// SetAddresses takes effect for a table at its next SetModel.
func (cluster *Cluster) SetAddresses(addresses AddressesByHost) { cluster.addresses = addresses }

// ListHosts returns the hosts whose addresses SetAddresses must supply, in ascending order.
func (cluster *Cluster) ListHosts() (hosts []string) {
	for _, table := range cluster.tables {
		hosts = append(hosts, listHosts(table.model)...)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// parseDNSHost is false for a loopback URL, which has an endpoint on each machine instead.
func parseDNSHost(address string) (host string, ok bool) {
	host, ok = settings.ParseDNSHost(address)
	return host, ok && !isLoopbackURL(address)
}

func listHosts(model *pb.Model) (hosts []string) {
	for _, address := range model.GetUrls() {
		if host, ok := parseDNSHost(address); ok {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (cluster *Cluster) selectAddresses(model *pb.Model) AddressesByHost {
	selected := AddressesByHost{}
	for _, host := range listHosts(model) {
		if addresses, isKnown := cluster.addresses[host]; isKnown {
			selected[host] = addresses
		}
	}
	return selected
}

// HasStaleAddresses reports whether SetModel would change the routes of the table's current model.
func (table *Table) HasStaleAddresses() bool {
	return !table.addresses.Equals(table.cluster.selectAddresses(table.model))
}

// urlTarget is one endpoint of a URL.
type urlTarget struct {
	urlIndex       int
	url, ipAddress string
	// awaitsLookup keeps calls from a host until its endpoints, and so their limits, are known.
	awaitsLookup bool
}

// listTargets returns at least one target for each URL. For one without an IP address, each worker chooses.
func (table *Table) listTargets(urls []string) (targets []urlTarget) {
	for index, address := range urls {
		host, isDNS := parseDNSHost(address)
		ipAddresses, isKnown := table.addresses[host]
		if !isDNS || len(ipAddresses) == 0 {
			targets = append(targets, urlTarget{index, address, "", isDNS && !isKnown})
			continue
		}
		for _, ipAddress := range ipAddresses {
			targets = append(targets, urlTarget{index, address, ipAddress, false})
		}
	}
	return targets
}

// GetIPAddress is empty unless the endpoint is one address of a dns+ URL.
func (endpoint *Endpoint) GetIPAddress() string { return endpoint.ipAddress }
