package stub

import (
	"context"
	"errors"
	"sync"
	"time"

	"outstep/internal/analysis/backend"
)

var errRejected = errors.New("rate limit exceeded")

// timedEndpoint drives a backend.Endpoint in real time.
type timedEndpoint struct {
	// getStartTime returns the arrival time of the first call to any endpoint of the process.
	getStartTime func() time.Time

	mutex sync.Mutex
	model *backend.Endpoint // guarded by mutex
	timer *time.Timer       // expires at the model's deadline
}

func newTimedEndpoint(model *backend.Endpoint, getStartTime func() time.Time) *timedEndpoint {
	endpoint := &timedEndpoint{getStartTime: getStartTime, model: model}
	endpoint.timer = time.AfterFunc(backend.Never, func() { endpoint.updateModel(func() {}) })
	return endpoint
}

// updateModel calls update at the current time. A late timer delays responses
// but costs no capacity, because the model starts queued calls at their exact times.
func (endpoint *timedEndpoint) updateModel(update func()) {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	now := time.Since(endpoint.getStartTime())
	endpoint.model.AdvanceTime(now, func(call *backend.Call) { close(call.Owner.(chan struct{})) })
	update()
	endpoint.timer.Reset(endpoint.model.GetDeadline() - now)
}

// executeCall waits until the response is due and returns its usage. The error is errRejected or that of ctx.
func (endpoint *timedEndpoint) executeCall(ctx context.Context, call *backend.Call) (map[string]float64, error) {
	answered, isAccepted := make(chan struct{}), false
	call.Owner = answered
	endpoint.updateModel(func() { isAccepted = endpoint.model.SubmitCall(call) })
	if !isAccepted {
		return nil, errRejected
	}
	select {
	case <-answered:
		return endpoint.model.GetUsage(call), nil
	case <-ctx.Done():
		endpoint.updateModel(func() { endpoint.model.AbandonCall(call) })
		return nil, ctx.Err()
	}
}

func (endpoint *timedEndpoint) getCounters() backend.Counters {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	return endpoint.model.Counters
}
