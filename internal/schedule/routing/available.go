package routing

import (
	"slices"
	"time"
)

// HasAvailableEndpoint is false if no table with the same endpoints has an open route or a due probe.
func (table *Table) HasAvailableEndpoint(now time.Duration, isPrefetch bool) bool {
	return slices.ContainsFunc(table.routes, func(route Route) bool { return route.canStartCall(now, isPrefetch) })
}

// HasPrefetchCapacity reports whether any worker can take a waiting task now.
func (cluster *Cluster) HasPrefetchCapacity() bool { return cluster.pool.peekFull() != nil }
