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
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"outstep/internal/analysis/stub/town"
	"outstep/internal/contexts"
)

const (
	maxTimeScale    = 1000
	maxRequestBytes = 256 << 20
	maxCachedTowns  = 16
)

// Options holds the settings that affect only the timing of responses.
type Options struct {
	// TimeScale multiplies every latency; 0 answers at once.
	TimeScale float64 `json:"time_scale"`
	// RedrawShare is the share of log-latency variance that is drawn again for a
	// call with a new Idempotency-Key, such as a hedge. It is 0 by default, where
	// hedging cannot help. Raise it to model a service whose slow calls are due
	// to load or sampling; see journal/stub-town.md.
	RedrawShare float64 `json:"redraw_share"`
}

// Validate returns the key of the first invalid option and the requirement that it violates.
func (options Options) Validate() (key string, err error) {
	if isInRange := 0 <= options.TimeScale && options.TimeScale <= maxTimeScale; !isInRange {
		return "time_scale", fmt.Errorf("must be from 0 to %d, got %g", maxTimeScale, options.TimeScale)
	}
	if isInRange := 0 <= options.RedrawShare && options.RedrawShare <= 1; !isInRange {
		return "redraw_share", fmt.Errorf("must be from 0 to 1, got %g", options.RedrawShare)
	}
	return "", nil
}

// Serve answers requests on listener until ctx is canceled, and then returns nil.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	if key, err := options.Validate(); err != nil {
		return fmt.Errorf("%s %w", key, err)
	}
	server := &http.Server{Handler: NewHandler(options), ReadHeaderTimeout: 10 * time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Handler treats a POST to any path as a model call. It also serves the
// requests of a Client.
type Handler struct {
	options Options
	towns   *lru.Cache[string, *town.Town] // by Outstep-Stub header
	timings timingLog

	callCount, canceledCount, openCount atomic.Int64
}

// NewHandler returns a handler for valid options.
func NewHandler(options Options) *Handler {
	towns, _ := lru.New[string, *town.Town](maxCachedTowns) // fails only for a size below 1
	return &Handler{options: options, towns: towns}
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
	simulatedTown, input, err := handler.readRequest(writer, request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	handler.callCount.Add(1)
	handler.openCount.Add(1)
	defer handler.openCount.Add(-1)

	// The response is computed first, so that its cost is part of the latency.
	body := simulatedTown.ComputeResponse(input).AppendJSON(nil)
	latency := simulatedTown.GetLatency(input.Resident, input.Step, getKeyVariant(request), handler.options.RedrawShare)
	if !sleepUntil(request.Context(), arrivalTime.Add(time.Duration(float64(latency)*handler.options.TimeScale))) {
		handler.canceledCount.Add(1)
		panic(http.ErrAbortHandler) // returning would send an empty 200 response
	}
	handler.timings.recordCall(input, arrivalTime)
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body)
}

var bodyPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readRequest releases the body before it returns, so the memory of an open
// call does not depend on its neighbor count.
func (handler *Handler) readRequest(writer http.ResponseWriter, request *http.Request) (*town.Town, town.Input, error) {
	header := request.Header.Get("Outstep-Stub")
	simulatedTown, isCached := handler.towns.Peek(header)
	if !isCached {
		var err error
		if simulatedTown, err = town.ParseHeader(header); err != nil {
			return nil, town.Input{}, err
		}
		handler.towns.Add(header, simulatedTown)
	}
	body := bodyPool.Get().(*bytes.Buffer)
	defer bodyPool.Put(body)
	body.Reset()
	if _, err := body.ReadFrom(http.MaxBytesReader(writer, request.Body, maxRequestBytes)); err != nil {
		return nil, town.Input{}, err
	}
	input, err := town.ParseInput(body.Bytes())
	return simulatedTown, input, err
}

// getKeyVariant returns the last field of a worker's Idempotency-Key, which is
// 0 for an ordinary call.
func getKeyVariant(request *http.Request) uint64 {
	key := request.Header.Get("Idempotency-Key")
	variant, _ := strconv.ParseUint(key[strings.LastIndexByte(key, '-')+1:], 16, 64)
	return variant
}

// sleepUntil returns false if ctx is canceled before deadline.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	delay := time.Until(deadline)
	if delay <= 0 {
		return true
	}
	return contexts.Sleep(ctx, delay)
}
