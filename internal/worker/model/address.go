package model

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"outstep/internal/sockets"
	"outstep/internal/world/settings"
)

const (
	// maxTransportCount bounds the transports that a process keeps for addresses, most of which may be retired.
	maxTransportCount = 4096
	// requiredAddressRetention exceeds the time for which the coordinator keeps a retired address. Its calls would
	// otherwise go to the other addresses, beyond their limits.
	requiredAddressRetention = time.Minute
)

// addressTransports has a pool of connections for each Attempt.ModelAddress.
var addressTransports = struct {
	sync.Mutex
	byAddress map[string]*http.Transport
}{byAddress: map[string]*http.Transport{}}

func getTransport(modelAddress string) *http.Transport {
	if modelAddress == "" {
		return httpTransport
	}
	addressTransports.Lock()
	defer addressTransports.Unlock()
	transport := addressTransports.byAddress[modelAddress]
	if transport == nil {
		if len(addressTransports.byAddress) == maxTransportCount {
			clear(addressTransports.byAddress) // Their connections close once they are idle.
		}
		required, _ := netip.ParseAddr(modelAddress) // no lookup has the zero value
		transport = httpTransport.Clone()
		chooser := &addressDialer{lookUp: net.DefaultResolver.LookupNetIP, required: required, creationTime: time.Now()}
		transport.DialContext = chooser.dialConnection
		addressTransports.byAddress[modelAddress] = transport
	}
	return transport
}

// addressDialer chooses among the addresses of a name, of which a net.Dialer would use the first that works.
type addressDialer struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
	// required applies only to a name that has had that address here within requiredAddressRetention, so the
	// coordinator cannot redirect credentials.
	required netip.Addr
	// lastSeenTimes maps a name to the time.Time at which it last had required.
	lastSeenTimes sync.Map
	creationTime  time.Time
}

func (chooser *addressDialer) appliesRequired(host string, candidates []netip.Addr) bool {
	if slices.Contains(candidates, chooser.required) {
		chooser.lastSeenTimes.Store(host, time.Now())
	}
	seenTime, isSeen := chooser.lastSeenTimes.Load(host)
	return isSeen && time.Since(seenTime.(time.Time)) < requiredAddressRetention
}

// dialAddress tries a random address unless one is required. After a failure, dialer tries all of both families.
func (chooser *addressDialer) dialAddress(
	ctx context.Context, dialer net.Dialer, network, address string,
) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialer.Timeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(address) // the transport has built it
	found, err := chooser.lookUp(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	switch candidates := settings.SelectAddressFamily(found); {
	case chooser.appliesRequired(host, candidates):
		address = net.JoinHostPort(chooser.required.String(), port)
	case len(found) == 1: // This spares dialer a second lookup.
		address = net.JoinHostPort(candidates[0].String(), port)
	case len(candidates) > 1:
		first, chosen := dialer, candidates[rand.N(len(candidates))]
		first.Timeout /= 4
		if dialed, err := sockets.Dial(&first, ctx, network, net.JoinHostPort(chosen.String(), port)); err == nil {
			return dialed, nil
		}
	}
	return sockets.Dial(&dialer, ctx, network, address)
}

// chooseLifetime returns 0 for a connection to another address while the required one is new, since this machine's
// lookups may only lag behind those of the coordinator.
func (chooser *addressDialer) chooseLifetime(dialed net.Conn) time.Duration {
	remote, _ := netip.ParseAddrPort(dialed.RemoteAddr().String())
	if chooser.required.IsValid() && remote.Addr().Unmap() != chooser.required &&
		time.Since(chooser.creationTime) < requiredAddressRetention {
		return 0
	}
	return minLifetime + rand.N(minLifetime/2)
}
