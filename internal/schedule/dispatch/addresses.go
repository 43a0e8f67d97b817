package dispatch

import "outstep/internal/schedule/routing"

// AddressesByHost is the argument of SetModelAddresses.
type AddressesByHost = routing.AddressesByHost

// ListModelHosts returns the hosts of all dns+ URLs. Such a URL gets no call before SetModelAddresses has its host.
func (dispatcher *Dispatcher) ListModelHosts() []string { return dispatcher.cluster.ListHosts() }

// SetModelAddresses replaces the addresses of all hosts. Calls at a removed address continue.
func (dispatcher *Dispatcher) SetModelAddresses(addresses AddressesByHost) {
	dispatcher.cluster.SetAddresses(addresses)
	for _, run := range dispatcher.runs {
		if run.routes.HasStaleAddresses() {
			run.SetModel(run.model)
		}
	}
}
