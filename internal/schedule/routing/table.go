package routing

import (
	"maps"
	"math"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/world"
)

// Table has the routes of one run: one for each URL, for a dns+ URL one for each address, and for a loopback URL one
// on each machine.
type Table struct {
	cluster *Cluster
	model   *pb.Model
	routes  []Route
	// addresses are those from which routes was built.
	addresses AddressesByHost
	// byEndpoint indexes routes.
	byEndpoint map[*Endpoint]Route
	version    int32
	isPaused   bool
	// cursor is the index of the route whose turn is next.
	cursor int
	// These are the result of the latest CheckHealth.
	hasHealthyRoute, hasSaturatedRoute bool
	dueProbes                          []Route
}

// List returns a read-only list, whose indexes are valid until GetVersion changes.
func (table *Table) List() []Route { return table.routes }

// GetVersion increases whenever the routes change. It is 0 before the first.
func (table *Table) GetVersion() int32 { return table.version }

// CountWorkers counts those of the whole cluster.
func (table *Table) CountWorkers() int { return table.cluster.workerCount }

// HasHealthyRoute is a result of CheckHealth. It is false with a single route, which has no alternative.
func (table *Table) HasHealthyRoute() bool { return table.hasHealthyRoute }

// HasSaturatedRoute is a result of CheckHealth.
func (table *Table) HasSaturatedRoute() bool { return table.hasSaturatedRoute }

// SetModel rebuilds the routes if the URLs, their addresses or the model's name have changed.
func (table *Table) SetModel(model *pb.Model) {
	hasNewEndpoints := table.version == 0 || !slices.Equal(model.GetUrls(), table.model.GetUrls()) ||
		model.GetOpenai().GetModel() != table.model.GetOpenai().GetModel()
	table.model = model
	if delete(table.cluster.limitedTables, table); model.GetCallsPerEndpoint() > 0 {
		table.cluster.limitedTables[table] = struct{}{}
	}
	if !hasNewEndpoints && !table.HasStaleAddresses() {
		table.cluster.applyFixedLimits()
		return
	}
	var longestLatency time.Duration
	for _, route := range table.routes {
		longestLatency = max(longestLatency, route.longestLatency)
	}
	table.routes, table.dueProbes, table.hasHealthyRoute = nil, nil, false
	table.addresses = table.cluster.selectAddresses(model)
	table.addRoutes(nil)
	for _, name := range slices.Sorted(maps.Keys(table.cluster.machines)) {
		table.addRoutes(table.cluster.machines[name])
	}
	for _, route := range table.routes {
		if route.meanLatency.SampleCount == 0 {
			route.warmupDuration = longestLatency
		}
	}
	table.indexRoutes()
	table.cluster.deleteUnusedEndpoints()
}

// addRoutes adds the loopback URLs on a machine, or the other URLs if host is nil.
func (table *Table) addRoutes(host *machine) {
	cluster, urls := table.cluster, table.model.GetUrls()
	if len(urls) == 0 {
		urls = []string{""} // a planned run has no URL
	}
	targets, occurrenceCounts := table.listTargets(urls), map[endpointKey]int{}
	for _, target := range targets {
		index, address := target.urlIndex, target.url
		if isLoopbackURL(address) != (host != nil) {
			continue
		}
		key, pool := endpointKey{url: address, modelName: table.model.GetOpenai().GetModel()}, &cluster.pool
		key.ipAddress = target.ipAddress
		occurrenceCounts[key]++
		key.occurrence = occurrenceCounts[key] - 1
		if host != nil {
			key.machine, pool = host.name, &host.pool
		}
		if cluster.endpoints[key] == nil {
			var peer admission.Controller
			if len(table.routes) > 0 {
				peer = table.routes[0].controller
			}
			cluster.endpoints[key] = &Endpoint{
				endpointKey: key, Hash: key.computeHash(),
				shared: pool, pool: &pool.workerPool, controller: cluster.newController(peer),
			}
		}
		cluster.endpoints[key].awaitsLookup = target.awaitsLookup
		// A user who limits the concurrency has stated what the service can take.
		cluster.endpoints[key].UpdateController(func(controller admission.Controller) {
			controller.AssumeCapacity(float64(table.model.GetMaxConcurrentCalls()) / float64(len(targets)))
		})
		urlHash := world.ComputeDigest([]byte(address + " " + key.modelName))
		added := Route{cluster.endpoints[key], table, &routeState{}, int32(index), urlHash}
		if previous, ok := table.FindRoute(added.Endpoint); ok {
			added.state = previous.state
		}
		table.routes = append(table.routes, added)
		table.version++
	}
}

// indexRoutes follows each change of routes.
func (table *Table) indexRoutes() {
	table.countUses(-1)
	defer table.countUses(1)
	table.byEndpoint = make(map[*Endpoint]Route, len(table.routes))
	for _, route := range table.routes {
		table.byEndpoint[route.Endpoint] = route
	}
}

func (table *Table) countUses(delta int) {
	for endpoint := range table.byEndpoint {
		endpoint.tableCount += delta
	}
}

// FindRoute returns the route that leads to endpoint, which may be nil.
func (table *Table) FindRoute(endpoint *Endpoint) (Route, bool) {
	const maxScannedCount = 8 // The map would miss the CPU caches.
	for index := range min(len(table.routes), maxScannedCount) {
		if table.routes[index].Endpoint == endpoint {
			return table.routes[index], true
		}
	}
	route, ok := table.byEndpoint[endpoint]
	return route, ok
}

// FindEndpoint returns the endpoint that the worker calls for an index of Model.Urls and an address, or nil.
func (table *Table) FindEndpoint(urlIndex int32, ipAddress string, worker *Worker) *Endpoint {
	for _, candidate := range table.routes {
		if candidate.URLIndex == urlIndex && candidate.ipAddress == ipAddress && candidate.IsReachableFrom(worker) {
			return candidate.Endpoint
		}
	}
	return nil
}

// Contains reports whether a route leads to endpoint, which may be nil.
func (table *Table) Contains(endpoint *Endpoint) bool {
	_, ok := table.FindRoute(endpoint)
	return ok
}

// ListEndpointsFrom returns the endpoints that the worker can reach.
func (table *Table) ListEndpointsFrom(worker *Worker) (endpoints []*Endpoint) {
	for _, route := range table.routes {
		if route.IsReachableFrom(worker) {
			endpoints = append(endpoints, route.Endpoint)
		}
	}
	return endpoints
}

// FindOpenRoute moves the cursor to an open route, and returns it. It skips a route whose successor is open and
// less loaded, since strict rotation would gather all slots at the slowest endpoint.
func (table *Table) FindOpenRoute(now time.Duration, isPrefetch bool) (Route, bool) {
	if pool := &table.cluster.pool; isPrefetch && pool.peekFull() == nil || !isPrefetch && pool.peek() == nil {
		return Route{}, false
	}
	for range table.routes {
		if table.cursor >= len(table.routes) {
			table.cursor = 0
		}
		if candidate := table.routes[table.cursor]; candidate.IsOpen(now, isPrefetch) {
			next := table.routes[(table.cursor+1)%len(table.routes)]
			if next.CallCount >= candidate.CallCount || !next.IsOpen(now, isPrefetch) {
				return candidate, true
			}
		}
		table.cursor++
	}
	return Route{}, false
}

// HasOpenRoute reports whether FindOpenRoute finds one.
func (table *Table) HasOpenRoute(now time.Duration, isPrefetch bool) bool {
	_, ok := table.FindOpenRoute(now, isPrefetch)
	return ok
}

// TakeOpenRoute is FindOpenRoute for a call that will start, so it passes the turn on. An open route must exist.
func (table *Table) TakeOpenRoute(now time.Duration, isPrefetch bool) Route {
	selected, _ := table.FindOpenRoute(now, isPrefetch)
	table.cursor++
	// Below maxSmallCallCount calls each, the choice of two leaves some endpoints idle while others have a queue.
	const maxSmallCallCount, maxComparisonCount = 8, 64
	for offset := range min(len(table.routes)-1, maxComparisonCount) {
		if selected.CallCount == 0 || selected.CallCount >= maxSmallCallCount {
			break
		}
		other := table.routes[(table.cursor+offset)%len(table.routes)]
		if other.CallCount < selected.CallCount && other.IsUsable(now, isPrefetch) {
			selected = other
		}
	}
	return selected
}

// FindFullRoute returns the least loaded healthy route that only a measured limit on concurrent calls closes.
func (table *Table) FindFullRoute(now time.Duration) (best Route, ok bool) {
	for _, candidate := range table.routes {
		limits := &candidate.limits
		if float64(candidate.RunningCount) >= limits.MaxRunningCount && !limits.IsFixed &&
			now >= limits.NextStartTime && candidate.IsHealthy() && candidate.pool.peek() != nil &&
			candidate.admitsCall(now, false) && (!ok || candidate.CallCount < best.CallCount) {
			best, ok = candidate, true
		}
	}
	return best, ok
}

// CountAdmittedCalls returns the further calls that the limits of the healthy endpoints allow, whatever the slots.
func (table *Table) CountAdmittedCalls(now time.Duration) (count int) {
	for _, route := range table.routes {
		switch limits := &route.limits; {
		case !route.IsHealthy() || !limits.AdmitsCall(now, route.RunningCount):
		case limits.IsThrottled():
			count++
		default:
			count += int(math.Ceil(min(limits.MaxRunningCount, math.MaxInt32))) - route.RunningCount
		}
	}
	return count
}

// FindOtherRoute returns the least loaded open route that does not lead to excluded.
func (table *Table) FindOtherRoute(now time.Duration, excluded *Endpoint, isPrefetch bool) (best Route, ok bool) {
	for offset := range table.routes {
		candidate := table.routes[(table.cursor+offset)%len(table.routes)]
		if candidate.Endpoint != excluded && (!ok || candidate.CallCount < best.CallCount) &&
			candidate.IsOpen(now, isPrefetch) {
			best, ok = candidate, true
		}
	}
	return best, ok
}

// FindRouteFrom returns the least loaded usable route that worker can reach.
func (table *Table) FindRouteFrom(now time.Duration, worker *Worker, isPrefetch bool) (best Route, ok bool) {
	for _, candidate := range table.routes {
		if candidate.CanUseWorker(worker) && (!ok || candidate.CallCount < best.CallCount) &&
			candidate.IsUsable(now, isPrefetch) {
			best, ok = candidate, true
		}
	}
	return best, ok
}

// CanCallFrom is false for a worker that is nil, has left or is failing, or whose endpoints are all down.
func (table *Table) CanCallFrom(worker *Worker) bool {
	return slices.ContainsFunc(table.routes, func(route Route) bool {
		return route.CanUseWorker(worker) && (route.GetCondition() != ConditionDown || !table.hasHealthyRoute)
	})
}
