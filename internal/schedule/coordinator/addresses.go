package coordinator

import "outstep/internal/schedule/dispatch"

// ModelHostsResolved carries the addresses of the hosts of ListModelHosts. The Core keeps Addresses.
type ModelHostsResolved struct{ Addresses dispatch.AddressesByHost }

func (event ModelHostsResolved) applyTo(core *Core) {
	core.dispatcher.SetModelAddresses(event.Addresses)
}

// ListModelHosts returns the host names whose addresses the driver must report whenever they change.
func (core *Core) ListModelHosts() []string { return core.dispatcher.ListModelHosts() }
