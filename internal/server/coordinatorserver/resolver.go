package coordinatorserver

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world/settings"
)

const (
	resolveInterval, resolveTimeout = time.Second, 5 * time.Second
	// firstResolveTimeout bounds the delay of a failover.
	firstResolveTimeout = 500 * time.Millisecond
	// An address remains for addressRetention after its last lookup: some name servers answer with random subsets.
	addressRetention = 10 * time.Second
)

// hostResolver follows the addresses of the hosts of dns+ URLs.
type hostResolver struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
	// lastSeenTimes has the addresses of each host that has been looked up.
	lastSeenTimes map[string]map[string]time.Time
}

// startResolver precedes the loop, so that announced calls count against the limits of their addresses.
func (driver *driver) startResolver() {
	resolver := &hostResolver{lookUp: net.DefaultResolver.LookupNetIP}
	reported := resolver.resolveHosts(driver.ctx, time.Now(), firstResolveTimeout, driver.core.ListModelHosts())
	driver.core.Handle(driver.now, coordinator.ModelHostsResolved{Addresses: reported})
	go func() {
		for contexts.Sleep(driver.ctx, resolveInterval) {
			hosts := make(chan []string, 1)
			driver.postSmallAction(func() { hosts <- driver.core.ListModelHosts() })
			select {
			case listed := <-hosts:
				current := resolver.resolveHosts(driver.ctx, time.Now(), resolveTimeout, listed)
				if !current.Equals(reported) {
					reported = current
					driver.postEvent(coordinator.ModelHostsResolved{Addresses: current})
				}
			case <-driver.ctx.Done():
			}
		}
	}()
}

// resolveHosts forgets all other hosts. A host whose lookup fails keeps its addresses.
func (resolver *hostResolver) resolveHosts(
	ctx context.Context, now time.Time, timeout time.Duration, hosts []string,
) dispatch.AddressesByHost {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	previous := resolver.lastSeenTimes
	resolver.lastSeenTimes = map[string]map[string]time.Time{}
	var lookups sync.WaitGroup
	for _, host := range hosts {
		seenTimes, isKnown := previous[host]
		if !isKnown {
			seenTimes = map[string]time.Time{}
		}
		resolver.lastSeenTimes[host] = seenTimes
		lookups.Go(func() {
			found, err := resolver.lookUp(ctx, "ip", host)
			if err != nil {
				if !isKnown {
					slog.Warn("a model's host is one endpoint until this server can resolve it", "error", err)
				}
				return
			}
			for _, address := range settings.SelectAddressFamily(found) {
				seenTimes[address.String()] = now
			}
			maps.DeleteFunc(seenTimes, func(_ string, seenTime time.Time) bool {
				return now.Sub(seenTime) > addressRetention
			})
		})
	}
	lookups.Wait()
	addresses := dispatch.AddressesByHost{}
	for host, seenTimes := range resolver.lastSeenTimes {
		addresses[host] = slices.Sorted(maps.Keys(seenTimes))
	}
	return addresses
}
