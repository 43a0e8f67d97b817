package dispatch

import (
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/world"
)

// endpointKey identifies an endpoint. machine is empty unless url is a loopback
// URL, which names another server on each machine. modelName is model.openai.model: providers
// set their limits for each model, and gateways send each model to other servers.
type endpointKey struct{ url, machine, modelName string }

// endpoint is one model server. All workers and runs that call it share it.
type endpoint struct {
	endpointKey
	// hash is equal in all dispatchers.
	hash uint64
	// pool has the workers that can reach the endpoint.
	pool *workerPool
	// callCount counts the calls that occupy a slot. runningCount leaves out those that wait at their worker.
	callCount, runningCount int

	controller admission.Controller
	// limits is the controller's latest result.
	limits admission.Limits
	health
}

// updateController passes an event to the controller.
func (endpoint *endpoint) updateController(sendEvent func(admission.Controller)) {
	sendEvent(endpoint.controller)
	endpoint.limits = endpoint.controller.GetLimits()
}

// observeStart precedes the moment at which a call is counted as running.
func (endpoint *endpoint) observeStart(now time.Duration, start admission.Start) admission.Snapshot {
	endpoint.silence.observeStart(now, start.RunningCount)
	snapshot := endpoint.controller.ObserveStart(now, start)
	endpoint.limits = endpoint.controller.GetLimits()
	return snapshot
}

// observeEnd processes the report of a call that is still counted as running. Call ids increase with time.
func (endpoint *endpoint) observeEnd(
	now time.Duration, end *admission.End, callID uint64, modelLatency time.Duration,
) (needsHealthCheck bool) {
	endpoint.controller.ObserveEnd(now, *end)
	endpoint.limits = endpoint.controller.GetLimits()
	return endpoint.observeOutcome(now, end, callID, modelLatency)
}

// exportLimits is admission.Controller.Export.
func (endpoint *endpoint) exportLimits(now time.Duration) *pb.EndpointLimits {
	return endpoint.controller.Export(now)
}

// importLimits is admission.Controller.Import.
func (endpoint *endpoint) importLimits(now time.Duration, state *pb.EndpointLimits, timeout time.Duration) bool {
	isAdopted := endpoint.controller.Import(now, state, timeout)
	endpoint.limits = endpoint.controller.GetLimits()
	return isAdopted
}

// canStartCall reports whether the limits admit a call now, and a worker can take it.
func (endpoint *endpoint) canStartCall(now time.Duration, isPrefetch bool) bool {
	limits := &endpoint.limits
	if !limits.AdmitsCall(now, endpoint.runningCount) {
		return false
	}
	if isPrefetch {
		return limits.MaxAssignedCount > 0 && endpoint.pool.peekFull() != nil &&
			float64(endpoint.callCount) < limits.MaxAssignedCount
	}
	return endpoint.pool.peek() != nil
}

// isSaturated reports whether a further call would probably delay another.
func (endpoint *endpoint) isSaturated() bool {
	return float64(endpoint.runningCount) >= endpoint.limits.SaturatingCount
}

// hasSpareCapacity reports whether a speculative call would take nothing from ordinary ones.
func (endpoint *endpoint) hasSpareCapacity() bool {
	return float64(endpoint.runningCount) < endpoint.limits.SpareCount
}

// route is one of a run's endpoints.
type route struct {
	*endpoint
	run *Run
	// urlIndex is an index of Model.Urls.
	urlIndex int32
}

// placement says where a call runs.
type placement struct {
	route
	worker *worker
}

// machine groups the workers that share a loopback interface.
type machine struct {
	name        string
	pool        workerPool
	workerCount int
}

func isLoopbackURL(address string) bool {
	parsed, err := url.Parse(address)
	if err != nil {
		return false
	}
	ip, _ := netip.ParseAddr(parsed.Hostname()) // the zero value is neither
	return ip.IsLoopback() || ip.IsUnspecified() || strings.EqualFold(parsed.Hostname(), "localhost")
}

func (dispatcher *Dispatcher) joinMachine(name string) *machine {
	joined := dispatcher.machines[name]
	if joined == nil {
		joined = &machine{name: name, pool: workerPool{scope: scopeMachine}}
		dispatcher.machines[name] = joined
		for _, run := range dispatcher.runs {
			run.addRoutes(joined)
		}
	}
	joined.workerCount++
	return joined
}

// machineRetention is how long the endpoints of a machine without workers are kept.
const machineRetention = time.Minute

func (dispatcher *Dispatcher) leaveMachine(now time.Duration, left *machine) {
	if left.workerCount--; left.workerCount > 0 {
		return
	}
	dispatcher.timers.schedule(now+machineRetention, func() {
		if left.workerCount == 0 && dispatcher.machines[left.name] == left {
			delete(dispatcher.machines, left.name)
			for _, run := range dispatcher.runs {
				run.routes = slices.DeleteFunc(run.routes, func(other route) bool { return other.pool == &left.pool })
				run.routeVersion++
			}
			dispatcher.deleteUnusedEndpoints()
		}
	})
}

// rebuildRoutes follows a change of the run's URLs or model name.
func (run *Run) rebuildRoutes() {
	run.routes, run.dueProbes, run.hasHealthyRoute = nil, nil, false
	run.addRoutes(nil)
	for _, name := range slices.Sorted(maps.Keys(run.dispatcher.machines)) {
		run.addRoutes(run.dispatcher.machines[name])
	}
	run.dispatcher.deleteUnusedEndpoints()
}

// addRoutes adds the run's loopback URLs on a machine, or its other URLs if host is nil.
func (run *Run) addRoutes(host *machine) {
	dispatcher, urls := run.dispatcher, run.model.GetUrls()
	if len(urls) == 0 {
		urls = []string{""} // a planned run has no URL
	}
	for index, address := range urls {
		if isLoopbackURL(address) != (host != nil) || slices.Index(urls, address) < index {
			continue
		}
		key, pool := endpointKey{url: address, modelName: run.model.GetOpenai().GetModel()}, &dispatcher.pool
		if host != nil {
			key.machine, pool = host.name, &host.pool
		}
		if dispatcher.endpoints[key] == nil {
			hash := world.ComputeDigest([]byte(key.machine + " " + key.url))
			dispatcher.endpoints[key] = &endpoint{
				endpointKey: key, hash: hash, pool: pool, controller: dispatcher.newController(),
			}
		}
		// A user who limits the concurrency has stated what the service can take.
		dispatcher.endpoints[key].updateController(func(controller admission.Controller) {
			controller.AssumeCapacity(float64(run.model.GetMaxConcurrentCalls()) / float64(len(urls)))
		})
		run.routes = append(run.routes, route{dispatcher.endpoints[key], run, int32(index)})
		run.routeVersion++
	}
}

func (dispatcher *Dispatcher) deleteUnusedEndpoints() {
	clear(dispatcher.endpoints)
	for _, run := range dispatcher.runs {
		for _, used := range run.routes {
			dispatcher.endpoints[used.endpointKey] = used.endpoint
		}
	}
}

// isReachableFrom reports whether the endpoint's URL names it on the worker's machine.
func (endpoint *endpoint) isReachableFrom(worker *worker) bool {
	return endpoint.pool.scope == scopeCluster || endpoint.pool == &worker.machine.pool
}

// findEndpoint returns the endpoint that the worker calls for one of the run's URLs, or nil.
func (run *Run) findEndpoint(urlIndex int32, worker *worker) *endpoint {
	for _, candidate := range run.routes {
		if candidate.urlIndex == urlIndex && candidate.isReachableFrom(worker) {
			return candidate.endpoint
		}
	}
	return nil
}

// findOpenRoute moves the run's cursor to an open route, and returns it. It skips a route whose successor is open and
// less loaded, since strict rotation would gather all slots at the slowest endpoint.
func (run *Run) findOpenRoute(now time.Duration, isPrefetch bool) (route, bool) {
	if pool := &run.dispatcher.pool; isPrefetch && pool.peekFull() == nil || !isPrefetch && pool.peek() == nil {
		return route{}, false
	}
	for range run.routes {
		if run.routeCursor >= len(run.routes) {
			run.routeCursor = 0
		}
		if candidate := run.routes[run.routeCursor]; candidate.isOpen(now, isPrefetch) {
			next := run.routes[(run.routeCursor+1)%len(run.routes)]
			if next.callCount >= candidate.callCount || !next.isOpen(now, isPrefetch) {
				return candidate, true
			}
		}
		run.routeCursor++
	}
	return route{}, false
}

func (run *Run) hasOpenRoute(now time.Duration, isPrefetch bool) bool {
	_, ok := run.findOpenRoute(now, isPrefetch)
	return ok
}

// placeInRotation takes the next open route, which must exist, and the next of its workers.
func (run *Run) placeInRotation(now time.Duration, isPrefetch bool) placement {
	selected, _ := run.findOpenRoute(now, isPrefetch)
	run.routeCursor++
	return placement{selected, selected.pool.take(isPrefetch)}
}
