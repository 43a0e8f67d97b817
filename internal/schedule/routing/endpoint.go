package routing

import (
	"strconv"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/world"
)

// endpointKey identifies an endpoint. machine is empty unless url is a loopback
// URL, which names another server on each machine. modelName is model.openai.model: providers
// set their limits for each model, and gateways send each model to other servers.
type endpointKey struct {
	url, machine, modelName string
	// ipAddress is one of the addresses of a dns+ URL, or empty.
	ipAddress string
	// occurrence counts the equal URLs before this one in Model.Urls. Workers may give each its own credentials.
	occurrence int
}

func (key endpointKey) computeHash() uint64 {
	identity := key.machine + key.ipAddress + " " + key.url
	if key.occurrence > 0 {
		identity += " " + strconv.Itoa(key.occurrence)
	}
	return world.ComputeDigest([]byte(identity))
}

// Endpoint is one model server. All workers and runs that call it share it.
type Endpoint struct {
	endpointKey
	// Hash is equal in all dispatchers.
	Hash uint64
	// shared has the workers that can reach the endpoint. While paths is nil, pool is that of shared.
	shared *sharedPool
	pool   *workerPool
	paths  map[*Worker]*path
	// CallCount counts the calls that occupy a slot. RunningCount leaves out those that wait at their worker.
	// The caller maintains these six.
	CallCount, RunningCount int
	// DisconnectedCount counts the calls that may still run on workers without a session.
	DisconnectedCount int
	// ProgressTime is that of the latest success of a call that started within the window.
	ProgressTime time.Duration
	// SlowStartTimes has those of the latest calls that have succeeded slowly. No timeout is restarted
	// before NextExtensionTime.
	SlowStartTimes    [6]time.Duration
	NextExtensionTime time.Duration

	// tableCount is the number of the cluster's tables that have the endpoint.
	tableCount   int
	awaitsLookup bool
	controller   admission.Controller
	// limits is the controller's latest result.
	limits     admission.Limits
	fixedLimit *fixedLimit
	backoff    isolationBackoff
	meter      isolationMeter
	health
}

// UpdateController passes an event to the controller.
func (endpoint *Endpoint) UpdateController(sendEvent func(admission.Controller)) {
	sendEvent(endpoint.controller)
	endpoint.limits = endpoint.controller.GetLimits()
}

// ObserveStart precedes the moment at which a call is counted as running.
func (endpoint *Endpoint) ObserveStart(now time.Duration, start admission.Start) admission.Snapshot {
	endpoint.ResponseGap.ObserveStart(now, start.RunningCount)
	snapshot := endpoint.controller.ObserveStart(now, start)
	endpoint.limits = endpoint.controller.GetLimits()
	return snapshot
}

// ObserveEnd processes the report of a call that is still counted as running. Call ids increase with time.
func (endpoint *Endpoint) ObserveEnd(
	now time.Duration, end *admission.End, callID uint64, modelLatency time.Duration,
) (needsHealthCheck bool) {
	needsHealthCheck = endpoint.observeOutcome(now, end, callID, modelLatency)
	if end.Outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		endpoint.meter.successCount++
	}
	rejections := &endpoint.rejections
	end.RetryAfter = GetSharedRetryAfter(end.StepRetryAfter, endpoint.rejectionCount)
	if end.StepRetryAfter > 0 && end.RunningCount <= 1 &&
		rejections.HasLasted(now, FailureThreshold, minRejectionDuration) {
		retryAfter := limitRetryAfter(end.StepRetryAfter, rejections.FailureCount)
		end.AcceptsNoCall, end.RetryAfter = true, GetSharedRetryAfter(retryAfter, rejections.FailureCount)
	}
	endpoint.controller.ObserveEnd(now, *end)
	endpoint.limits = endpoint.controller.GetLimits()
	return needsHealthCheck
}

// ExportLimits is admission.Controller.Export.
func (endpoint *Endpoint) ExportLimits(now time.Duration) *pb.EndpointLimits {
	return endpoint.controller.Export(now)
}

// ImportLimits is admission.Controller.Import.
func (endpoint *Endpoint) ImportLimits(now time.Duration, state *pb.EndpointLimits) bool {
	isAdopted := endpoint.controller.Import(now, state)
	endpoint.limits = endpoint.controller.GetLimits()
	return isAdopted
}

// canStartCall reports whether the limits admit a call now, and a worker can take it.
func (endpoint *Endpoint) canStartCall(now time.Duration, isPrefetch bool) bool {
	limits := &endpoint.limits
	if endpoint.awaitsLookup || !limits.AdmitsCall(now, endpoint.RunningCount) || !endpoint.fixedLimit.admitsCall() {
		return false
	}
	if isPrefetch {
		return limits.MaxAssignedCount > 0 && endpoint.pool.peekFull() != nil &&
			float64(endpoint.CallCount) < limits.MaxAssignedCount
	}
	return endpoint.pool.peek() != nil
}

// IsSaturated reports whether a further call would probably delay another.
func (endpoint *Endpoint) IsSaturated() bool {
	return float64(endpoint.RunningCount) >= endpoint.limits.SaturatingCount
}

// HasSpareCapacity reports whether a speculative call would take nothing from ordinary ones.
func (endpoint *Endpoint) HasSpareCapacity() bool {
	return float64(endpoint.RunningCount) < endpoint.limits.SpareCount
}

// IsReachableFrom reports whether the endpoint's URL names it on the worker's machine.
func (endpoint *Endpoint) IsReachableFrom(worker *Worker) bool {
	return endpoint.shared.scope == scopeCluster || endpoint.shared == &worker.machine.pool
}

// IsLoopback reports whether only the workers of one machine reach the endpoint.
func (endpoint *Endpoint) IsLoopback() bool { return endpoint.shared.scope == scopeMachine }

// PeekWorker returns the worker that TakeWorker would, or nil.
func (endpoint *Endpoint) PeekWorker(isPrefetch bool) *Worker {
	return endpoint.pool.peekNext(isPrefetch)
}

// GetLimits returns the read-only limits of the endpoint's controller.
func (endpoint *Endpoint) GetLimits() *admission.Limits { return &endpoint.limits }

// SkipWorker moves a worker to the end of the rotation if it is next.
func (endpoint *Endpoint) SkipWorker(worker *Worker) {
	if endpoint.pool.peek() == worker {
		endpoint.pool.take(false)
		endpoint.shared.offerWorker(worker)
	}
}
