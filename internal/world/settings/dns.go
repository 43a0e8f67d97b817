package settings

import (
	"net/netip"
	"net/url"
	"strings"
)

// dnsSchemePrefix marks a model URL whose host has an endpoint at each of its addresses.
const dnsSchemePrefix = "dns+"

// ParseDNSHost returns the host of a model URL with the scheme dns+http or dns+https, in lower case.
func ParseDNSHost(address string) (host string, ok bool) {
	if !strings.EqualFold(address[:min(len(address), len(dnsSchemePrefix))], dnsSchemePrefix) {
		return "", false
	}
	parsed, err := url.Parse(address)
	if err != nil {
		return "", false
	}
	return strings.ToLower(parsed.Hostname()), true
}

// SelectAddressFamily returns the IPv4 addresses of a model's host, or else all. A server often has one of each family.
func SelectAddressFamily(addresses []netip.Addr) (selected []netip.Addr) {
	for _, address := range addresses {
		if address.Unmap().Is4() {
			selected = append(selected, address.Unmap())
		}
	}
	if selected == nil {
		return addresses
	}
	return selected
}
