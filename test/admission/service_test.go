package admission_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"outstep/internal/analysis/backend"
)

// service adds the failures and limits of a scenario that package backend does not model.
type service struct {
	*scenario
	endpoints backend.Backend
	gateways  []gateway // by endpoint
	random    *rand.Rand
}

// gateway holds the state of those limits for one endpoint.
type gateway struct {
	openCount int
	// quotaCallCount calls were accepted in the interval of quotaIndex.
	quotaIndex     time.Duration
	quotaCallCount float64
	// usedCalls is the size of the token bucket of condition.CallsPerSecond minus its level at updateTime.
	usedCalls  float64
	updateTime time.Duration
}

// refusal says why a call does not reach the model. Its zero value accepts the call.
type refusal struct {
	mode           failureMode
	retryAfter     time.Duration
	isCausedByLoad bool
}

func newService(test *scenario) *service {
	settings, startTime := test.settings, time.Duration(0)
	for _, phase := range test.phases {
		settings.Changes = append(settings.Changes, backend.Change{AtSeconds: startTime.Seconds()}, backend.Change{
			AtSeconds: startTime.Seconds(), EndpointNumber: phase.EndpointNumber,
			CapacityFactor: phase.CapacityFactor, Slowdown: phase.Slowdown, Hang: phase.Failure == failureHang,
		})
		startTime += phase.duration
	}
	return &service{
		scenario: test, endpoints: backend.New(settings, test.timeScale),
		gateways: make([]gateway, settings.CountEndpoints()), random: rand.New(rand.NewPCG(test.seed, 1)),
	}
}

// drawFailure returns a failure that load does not cause. A hung endpoint accepts calls.
func (service *service) drawFailure(state condition) refusal {
	if state.Failure == "" || state.Failure == failureHang || service.random.Float64() >= state.FailureShare {
		return refusal{}
	}
	return refusal{mode: state.Failure, retryAfter: state.RetryAfter}
}

// submitCall requires closeCall for a call that it accepts. state is the condition of the endpoint.
func (service *service) submitCall(now time.Duration, index int, state condition, request *backend.Call) refusal {
	gateway, factor := &service.gateways[index], cmp.Or(state.CapacityFactor, 1)
	if rate := state.CallsPerSecond; rate > 0 {
		gateway.usedCalls = max(0, gateway.usedCalls-rate*(now-gateway.updateTime).Seconds())
		gateway.updateTime = now
		if gateway.usedCalls+1 > max(3, rate) {
			return refusal{failureRejected, state.RetryAfter, true}
		}
		gateway.usedCalls++
	}
	overload := refusal{failureRejected, time.Duration(service.settings.Limits.RetryAfterSeconds) * time.Second, true}
	switch service.kind {
	case kindQuota:
		if quotaIndex := now / service.quotaInterval; quotaIndex != gateway.quotaIndex {
			gateway.quotaIndex, gateway.quotaCallCount = quotaIndex, 0
		}
		if gateway.quotaCallCount >= math.Round(factor*service.getRate()*service.quotaInterval.Seconds()) {
			return overload
		}
		gateway.quotaCallCount++
	case kindShedding:
		if 1+service.random.Float64() < float64(gateway.openCount+1)/service.scaleCapacity(state) {
			overload.mode = service.sheddingFailure
			return overload
		}
	}
	if !service.endpoints[index].SubmitCall(request) {
		return overload
	}
	gateway.openCount++
	return refusal{}
}

func (service *service) closeCall(index int, request *backend.Call) {
	service.gateways[index].openCount--
	service.endpoints[index].AbandonCall(request)
}

func (test *scenario) scaleCapacity(state condition) float64 {
	return max(1, math.Round(float64(test.capacity)*cmp.Or(state.CapacityFactor, 1)))
}
