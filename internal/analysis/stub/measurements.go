package stub

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"outstep/internal/analysis/backend"
	"outstep/internal/world"
)

// MaxTimingCount bounds the number of timings that one endpoint retains.
const MaxTimingCount = 4_000_000

// Statistics holds an endpoint's options and its counters since its process started.
type Statistics struct {
	Options
	backend.Counters
	// CallCount includes the rejected calls.
	CallCount int64 `json:"calls"`
	// CanceledCount counts the calls whose client disconnected before the response was due.
	CanceledCount int64 `json:"canceled_calls"`
	OpenCount     int64 `json:"open_calls"`
}

// Timing holds the Unix times, in microseconds, of one answered call.
type Timing struct {
	AgentID      string     `json:"id"`
	Step         world.Step `json:"step"`
	ArrivalTime  int64      `json:"arrival"`
	ResponseTime int64      `json:"response"`
}

// timingLog records the calls of steps 1 to lastStep.
type timingLog struct {
	lastStep atomic.Int32
	mutex    sync.Mutex
	timings  []Timing // guarded by mutex
}

func (log *timingLog) recordCall(call modelCall, arrivalTime time.Time) {
	if int32(call.step) > log.lastStep.Load() {
		return
	}
	timing := Timing{call.agentID, call.step, arrivalTime.UnixMicro(), time.Now().UnixMicro()}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.timings) < MaxTimingCount {
		log.timings = append(log.timings, timing)
	}
}

func (log *timingLog) swapTimings(lastStep world.Step) []Timing {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	timings := log.timings
	log.timings = nil
	log.lastStep.Store(int32(lastStep))
	return timings
}

// GetStatistics returns the handler's options and counters.
func (handler *Handler) GetStatistics() Statistics {
	statistics := Statistics{
		Options: handler.options, CallCount: handler.callCount.Load(),
		CanceledCount: handler.canceledCount.Load(), OpenCount: handler.openCount.Load(),
	}
	if handler.endpoint != nil {
		statistics.Counters = handler.endpoint.getCounters()
	}
	return statistics
}

func (handler *Handler) serveMeasurements(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	switch request.Method + " " + request.URL.Path {
	case "GET /statistics":
		_ = json.MarshalWrite(writer, handler.GetStatistics())
	case "PUT /timings":
		lastStep, err := strconv.ParseInt(request.URL.Query().Get("last_step"), 10, 32)
		if err != nil {
			http.Error(writer, "last_step must be an integer", http.StatusBadRequest)
			return
		}
		_ = json.MarshalWrite(writer, handler.timings.swapTimings(world.Step(lastStep)))
	default:
		http.NotFound(writer, request)
	}
}

// Client reads the measurements of the endpoint that serves ModelURL.
type Client struct{ ModelURL string }

// GetStatistics returns the endpoint's options and counters.
func (client Client) GetStatistics(ctx context.Context) (statistics Statistics, err error) {
	err = client.sendRequest(ctx, http.MethodGet, "/statistics", &statistics)
	return statistics, err
}

// SwapTimings returns the timings recorded so far and starts a new log of the
// calls of steps up to lastStep. A lastStep of 0 stops recording.
func (client Client) SwapTimings(ctx context.Context, lastStep world.Step) (timings []Timing, err error) {
	err = client.sendRequest(ctx, http.MethodPut, fmt.Sprintf("/timings?last_step=%d", lastStep), &timings)
	return timings, err
}

func (client Client) sendRequest(ctx context.Context, method, path string, result any) error {
	base, err := url.Parse(client.ModelURL)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, base.Scheme+"://"+base.Host+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("stub at %s answered %s %s with status %d", base.Host, method, path, response.StatusCode)
	}
	return json.UnmarshalRead(response.Body, result)
}
