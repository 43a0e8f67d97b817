package routing

import (
	"cmp"
	"net/url"

	"outstep/internal/world/settings"
)

// fixedLimit is the lowest Model.CallsPerEndpoint at one URL. It covers every model name and occurrence of that URL.
type fixedLimit struct {
	// maxCallCount is 0 if no run sets a limit.
	maxCallCount int
	endpoints    []*Endpoint
}

// admitsCall counts every call that may reach the server without a further decision. limit may be nil.
func (limit *fixedLimit) admitsCall() bool {
	if limit == nil || limit.maxCallCount == 0 {
		return true
	}
	callCount := 0
	for _, endpoint := range limit.endpoints {
		callCount += endpoint.CallCount + endpoint.DisconnectedCount
	}
	return callCount < limit.maxCallCount
}

// SetPaused reports whether the table's run is paused. Its Model.CallsPerEndpoint then limits no other run.
func (table *Table) SetPaused(isPaused bool) {
	table.isPaused = isPaused
	if table.model.GetCallsPerEndpoint() > 0 {
		table.cluster.applyFixedLimits()
	}
}

// applyFixedLimits follows each change of the endpoints, or of the limits that apply to them.
func (cluster *Cluster) applyFixedLimits() {
	limits := map[endpointKey]*fixedLimit{}
	for _, endpoint := range cluster.endpoints {
		key := endpointKey{url: endpoint.url, machine: endpoint.machine, ipAddress: endpoint.ipAddress}
		if address, err := url.Parse(endpoint.url); err == nil {
			key.url = settings.FormatEndpointIdentity(address)
		}
		if limits[key] == nil {
			limits[key] = &fixedLimit{}
		}
		endpoint.fixedLimit = limits[key]
		endpoint.fixedLimit.endpoints = append(endpoint.fixedLimit.endpoints, endpoint)
	}
	for table := range cluster.limitedTables {
		if callCount := int(table.model.GetCallsPerEndpoint()); !table.isPaused {
			for _, route := range table.routes {
				route.fixedLimit.maxCallCount = min(callCount, cmp.Or(route.fixedLimit.maxCallCount, callCount))
			}
		}
	}
	for _, endpoint := range cluster.endpoints {
		endpoint.controller.FixConcurrency(endpoint.fixedLimit.maxCallCount)
		endpoint.limits = endpoint.controller.GetLimits()
	}
}
