// Package routing finds an endpoint and a worker that can take a call.
//
// A Cluster has the workers and the endpoints, which all runs share. A Table has one run's routes to those endpoints.
// It balances calls over them within the limits of admission control, and avoids the ones that are slow or down.
//
// Many methods take isPrefetch. Without it they ask about a free slot, and with it about
// a task that waits at a full worker.
package routing

import (
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"outstep/internal/schedule/admission"
)

// Cluster has the workers, grouped by machine, and the endpoints of all tables.
type Cluster struct {
	pool        sharedPool
	workerCount int
	machines    map[string]*machine
	endpoints   map[endpointKey]*Endpoint
	tables      []*Table
	// limitedTables has those with a Model.CallsPerEndpoint.
	limitedTables map[*Table]struct{}
	newController admission.Factory
	addresses     AddressesByHost
}

// machine groups the workers that share a loopback interface.
type machine struct {
	name        string
	pool        sharedPool
	workerCount int
}

// NewCluster returns a cluster without workers. It calls newController for each endpoint.
func NewCluster(newController admission.Factory) *Cluster {
	return &Cluster{
		machines: map[string]*machine{}, endpoints: map[endpointKey]*Endpoint{}, newController: newController,
		limitedTables: map[*Table]struct{}{},
	}
}

// AddWorker adds a worker, which gets no task before OfferWorker.
func (cluster *Cluster) AddWorker(worker *Worker, machineName string) {
	if cluster.machines[machineName] == nil {
		added := &machine{name: machineName, pool: sharedPool{scope: scopeMachine}}
		cluster.machines[machineName] = added
		for _, table := range cluster.tables {
			table.addRoutes(added)
			table.indexRoutes()
		}
		cluster.applyFixedLimits()
	}
	worker.machine = cluster.machines[machineName]
	worker.sharedPaths = [scopeCount]path{{worker: worker}, {worker: worker}}
	worker.machine.workerCount++
	cluster.workerCount++
}

// OfferWorker follows any change that may let the worker take a task, and each use of a worker from TakeWorker.
func (cluster *Cluster) OfferWorker(worker *Worker) {
	if worker.AcceptsTasks() {
		cluster.pool.offerWorker(worker)
		worker.machine.pool.offerWorker(worker)
	}
}

// HasFreeSlot reports whether any worker can start a call now.
func (cluster *Cluster) HasFreeSlot() bool { return cluster.pool.peek() != nil }

// RemoveWorker requires a SlotCount of 0. The machine keeps its endpoints until RemoveMachineIfEmpty.
func (cluster *Cluster) RemoveWorker(worker *Worker) (isMachineEmpty bool) {
	cluster.pool.removeWorker(worker)
	worker.machine.pool.removeWorker(worker)
	cluster.workerCount--
	worker.machine.workerCount--
	return worker.machine.workerCount == 0
}

// RemoveMachineIfEmpty forgets the machine of a removed worker, and its endpoints, unless it has a worker again.
func (cluster *Cluster) RemoveMachineIfEmpty(removed *Worker) {
	host := removed.machine
	if host.workerCount > 0 || cluster.machines[host.name] != host {
		return
	}
	delete(cluster.machines, host.name)
	for _, table := range cluster.tables {
		table.routes = slices.DeleteFunc(table.routes, func(other Route) bool { return other.shared == &host.pool })
		table.indexRoutes()
		table.version++
	}
	cluster.deleteUnusedEndpoints()
}

// AddTable returns a table that has no route before SetModel.
func (cluster *Cluster) AddTable() *Table {
	added := &Table{cluster: cluster}
	cluster.tables = append(cluster.tables, added)
	return added
}

// RemoveTable also forgets the endpoints that no other table has.
func (cluster *Cluster) RemoveTable(removed *Table) {
	cluster.tables = slices.DeleteFunc(cluster.tables, func(other *Table) bool { return other == removed })
	delete(cluster.limitedTables, removed)
	removed.countUses(-1)
	cluster.deleteUnusedEndpoints()
}

func (cluster *Cluster) deleteUnusedEndpoints() {
	for key, endpoint := range cluster.endpoints {
		if endpoint.tableCount == 0 {
			delete(cluster.endpoints, key)
			endpoint.rejoinSharedPool()
		}
	}
	cluster.applyFixedLimits()
}

func isLoopbackURL(address string) bool {
	parsed, err := url.Parse(address)
	if err != nil {
		return false
	}
	ip, _ := netip.ParseAddr(parsed.Hostname()) // the zero value is neither
	return ip.IsLoopback() || ip.IsUnspecified() || strings.EqualFold(parsed.Hostname(), "localhost")
}
