// Package stub serves the synthetic town over the model protocol, with the
// latency of a language model.
package stub

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/stub/town"
	"outstep/internal/contexts"
	"outstep/internal/world"
)

const (
	maxTimeScale    = 1000
	maxRequestBytes = 256 << 20
	maxCachedTowns  = 16
	// ballastBytes delays each garbage collection, which scans the stack of every connection.
	ballastBytes = 64 << 20
)

// Options holds the settings that affect only the timing and the usage of responses.
type Options struct {
	// TimeScale multiplies every latency; 0 answers at once.
	TimeScale float64 `json:"time_scale"`
	// RedrawShare is the share of log-latency variance that is drawn again for a
	// call with a new Idempotency-Key, such as a hedge. It is 0 by default, where
	// hedging cannot help. Raise it to model a service whose slow calls are due
	// to load or sampling; see journal/stub-town.md.
	RedrawShare float64          `json:"redraw_share"`
	Backend     backend.Settings `json:"backend,omitzero"`
}

// Validate returns the key of the first invalid option and the requirement that it violates.
func (options Options) Validate() (key string, err error) {
	if isInRange := 0 <= options.TimeScale && options.TimeScale <= maxTimeScale; !isInRange {
		return "time_scale", fmt.Errorf("must be from 0 to %d, got %g", maxTimeScale, options.TimeScale)
	}
	if isInRange := 0 <= options.RedrawShare && options.RedrawShare <= 1; !isInRange {
		return "redraw_share", fmt.Errorf("must be from 0 to 1, got %g", options.RedrawShare)
	}
	if key, err := options.Backend.Validate(); err != nil {
		return "backend." + key, err
	}
	return "", nil
}

// Serve answers requests until ctx is canceled, and then returns nil.
// It takes valid options, and one listener for each endpoint of options.Backend.
func Serve(ctx context.Context, options Options, listeners ...net.Listener) error {
	defer runtime.KeepAlive(make([]byte, ballastBytes)) // It is never written, so it is not resident.
	group, ctx := errgroup.WithContext(ctx)
	for index, handler := range NewHandlers(options) {
		group.Go(func() error {
			server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Minute}
			defer context.AfterFunc(ctx, func() { server.Close() })()
			if err := server.Serve(listeners[index]); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// Handler serves one endpoint. It treats a POST to any path as a model call,
// and also serves the requests of a Client.
type Handler struct {
	options Options
	towns   *lru.Cache[string, *town.Town] // by Outstep-Stub header
	timings timingLog
	// endpoint is nil without Options.Backend, so that independent calls share no lock.
	endpoint *timedEndpoint

	callCount, canceledCount, openCount atomic.Int64
}

// NewHandlers returns a handler for each endpoint of valid options.
func NewHandlers(options Options) (handlers []*Handler) {
	towns, _ := lru.New[string, *town.Town](maxCachedTowns) // fails only for a size below 1
	getStartTime := sync.OnceValue(time.Now)
	for _, model := range backend.New(options.Backend, options.TimeScale) {
		handler := &Handler{options: options, towns: towns}
		if !options.Backend.IsZero() {
			handler.endpoint = newTimedEndpoint(model, getStartTime)
		}
		handlers = append(handlers, handler)
	}
	return handlers
}

func (handler *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPost {
		handler.serveCall(writer, request)
	} else {
		handler.serveMeasurements(writer, request)
	}
}

func (handler *Handler) serveCall(writer http.ResponseWriter, request *http.Request) {
	arrivalTime := time.Now()
	// The response is computed first, so that its cost is part of the latency.
	responseBuffer := responsePool.Get().(*[]byte)
	defer responsePool.Put(responseBuffer)
	call, err := handler.computeCall(writer, request, responseBuffer)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	handler.callCount.Add(1)
	handler.openCount.Add(1)
	defer handler.openCount.Add(-1)

	body := *responseBuffer
	usage, err := handler.waitForResponse(request.Context(), call, arrivalTime)
	switch {
	case errors.Is(err, errRejected):
		if seconds := handler.options.Backend.Limits.RetryAfterSeconds; seconds > 0 {
			writer.Header().Set("Retry-After", strconv.Itoa(seconds))
		}
		http.Error(writer, err.Error(), http.StatusTooManyRequests)
		return
	case err != nil:
		handler.canceledCount.Add(1)
		panic(http.ErrAbortHandler) // returning would send an empty 200 response
	case usage != nil:
		encoded, _ := json.Marshal(usage, json.Deterministic(true)) // fails only on NaN
		body = fmt.Appendf(bytes.TrimSuffix(body, []byte("}")), `,"usage":%s}`, encoded)
	}
	handler.timings.recordCall(call, arrivalTime)
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body)
}

var (
	bodyPool     = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	responsePool = sync.Pool{New: func() any { return new([]byte) }}
)

type modelCall struct {
	agentID string
	step    world.Step
	latency time.Duration // at time scale 1
	// These are 0 without a GPU backend.
	neighborCount, outputTokenCount int
}

// computeCall overwrites response with the response body. It releases the request body
// before it returns, so the memory of an open call does not depend on its neighbor count.
func (handler *Handler) computeCall(
	writer http.ResponseWriter, request *http.Request, response *[]byte,
) (modelCall, error) {
	header := request.Header.Get("Outstep-Stub")
	simulatedTown, isCached := handler.towns.Peek(header)
	if !isCached {
		var err error
		simulatedTown, err = town.ParseHeader(header)
		if err != nil {
			return modelCall{}, err
		}
		handler.towns.Add(header, simulatedTown)
	}
	body := bodyPool.Get().(*bytes.Buffer)
	defer bodyPool.Put(body)
	body.Reset()
	if _, err := body.ReadFrom(http.MaxBytesReader(writer, request.Body, maxRequestBytes)); err != nil {
		return modelCall{}, err
	}
	input, err := town.ParseInput(body.Bytes())
	if err != nil {
		return modelCall{}, err
	}
	attempt, redrawShare := getKeyVariant(request), handler.options.RedrawShare
	call := modelCall{agentID: input.AgentID, step: input.Step}
	call.latency = simulatedTown.GetLatency(input.Resident, input.Step, attempt, redrawShare)
	if handler.options.Backend.HasGPU() {
		call.neighborCount = input.CountNeighbors()
		call.outputTokenCount = simulatedTown.CountOutputTokens(input.Resident, input.Step, attempt, redrawShare)
	}
	*response = simulatedTown.ComputeResponse(input).AppendJSON((*response)[:0])
	return call, nil
}

// getKeyVariant returns the last field of a worker's Idempotency-Key, which is
// 0 for an ordinary call.
func getKeyVariant(request *http.Request) uint64 {
	key := request.Header.Get("Idempotency-Key")
	variant, _ := strconv.ParseUint(key[strings.LastIndexByte(key, '-')+1:], 16, 64)
	return variant
}

// waitForResponse has the results of timedEndpoint.executeCall.
func (handler *Handler) waitForResponse(
	ctx context.Context, call modelCall, arrivalTime time.Time,
) (usage map[string]float64, err error) {
	if handler.endpoint != nil {
		return handler.endpoint.executeCall(ctx, &backend.Call{
			PrefixKey: xxhash.Sum64String(call.agentID), Latency: call.latency,
			NeighborCount: call.neighborCount, OutputTokenCount: call.outputTokenCount,
		})
	}
	delay := time.Duration(float64(call.latency)*handler.options.TimeScale) - time.Since(arrivalTime)
	if delay > 0 && !contexts.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	return nil, nil
}
