package model

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
)

type lookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// dialRandomAddress spreads connections over the addresses of a name, of which a net.Dialer uses the first that works.
// It chooses among those of IPv4 if there are any, and leaves a failure to dialer, which tries all of both families.
func dialRandomAddress(
	ctx context.Context, dialer net.Dialer, lookUp lookupFunc, network, address string,
) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialer.Timeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(address) // dialer reports an invalid address
	candidates, err := lookUp(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	if len(candidates) == 1 { // This spares dialer a second lookup.
		address = net.JoinHostPort(candidates[0].Unmap().String(), port)
	}
	isIPv6 := func(candidate netip.Addr) bool { return candidate.Unmap().Is6() }
	if ipv4 := slices.DeleteFunc(slices.Clone(candidates), isIPv6); len(ipv4) > 0 {
		candidates = ipv4
	}
	if len(candidates) > 1 {
		first, chosen := dialer, candidates[rand.N(len(candidates))].Unmap()
		first.Timeout /= 4
		if dialed, err := first.DialContext(ctx, network, net.JoinHostPort(chosen.String(), port)); err == nil {
			return dialed, nil
		}
	}
	return dialer.DialContext(ctx, network, address)
}
