// Package modelservice implements the model protocol, records every call and injects model faults.
package modelservice

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/test/faults/history"
)

const (
	pollInterval = 2 * time.Millisecond
	keyHeader    = "Idempotency-Key"
	// The cache evicts one response in every evictionPeriod. A complete cache would
	// reproduce an abandoned history exactly, and no key would ever meet a second body.
	evictionPeriod = 4
)

// RateLimitMessage is the body of a 429 response.
const RateLimitMessage = "injected rate limit"

// Request is one decoded model call.
type Request struct {
	Seed      uint64          `json:"seed"`
	Step      int             `json:"step"`
	Agent     history.State   `json:"agent"`
	Neighbors []history.State `json:"neighbors"`

	Params jsontext.Value            `json:"params"`
	Inbox  []history.ReceivedMessage `json:"inbox"`
	Totals history.Counters          `json:"totals"`

	header    http.Header
	body      []byte
	inputHash uint64
	callIndex int
	recorder  *history.Recorder
}

type decodedResponse struct {
	history.State
	Idle *history.IdlePeriod `json:"idle"`
}

// Model computes the body of a valid response.
type Model interface {
	ComputeResponse(ctx context.Context, request *Request) ([]byte, error)
}

// Fault is a misbehavior of the model service.
type Fault int

// The faults.
const (
	NoFault Fault = iota
	// Hold delays the response until the fault is replaced.
	Hold
	// Hang never responds.
	Hang
	// HangMidBody sends half of the body and keeps the connection open.
	HangMidBody
	// CloseMidBody sends half of the body and closes the connection.
	CloseMidBody
	// CloseBeforeHeader closes the connection without a response.
	CloseBeforeHeader
	// RateLimit responds with 429, and with Retry-After in every second response.
	RateLimit
	// BadGateway responds with 502 after the work is done, as a proxy does that loses its upstream connection.
	BadGateway
	// InternalError responds with 500 after the work is done.
	InternalError
)

var failureStatusCodes = map[Fault]int{BadGateway: http.StatusBadGateway, InternalError: http.StatusInternalServerError}

// CallFilter selects calls. callIndex is the order of arrival.
type CallFilter func(callIndex int, key history.AgentStep) bool

type injection struct {
	fault      Fault
	isSelected CallFilter
	heldCount  atomic.Int64
}

// Service records the calls to a Model.
type Service struct {
	// CachesByKey makes the service answer a known Idempotency-Key from a cache. Set it before the first call.
	CachesByKey bool

	recorder  *history.Recorder
	model     Model
	injection atomic.Pointer[injection]
	// responsesByKey maps an Idempotency-Key to the body of its response.
	responsesByKey sync.Map
}

// New returns a service without a fault.
func New(recorder *history.Recorder, model Model) *Service {
	service := &Service{recorder: recorder, model: model}
	service.ClearFault()
	return service
}

// SetFault applies fault to one call in every period calls.
func (service *Service) SetFault(fault Fault, period int) {
	service.SetFaultIf(fault, func(callIndex int, _ history.AgentStep) bool { return callIndex%period == 0 })
}

// SetFaultIf applies fault to the calls for which isSelected is true.
func (service *Service) SetFaultIf(fault Fault, isSelected CallFilter) {
	service.injection.Store(&injection{fault: fault, isSelected: isSelected})
}

// ClearFault ends the current fault. Calls that hang already keep hanging.
func (service *Service) ClearFault() { service.SetFault(NoFault, 1) }

// CountHeldCalls returns the number of calls that the current fault has held since it was set.
func (service *Service) CountHeldCalls() int { return int(service.injection.Load().heldCount.Load()) }

// NewHandler returns a handler that attributes its calls to worker.
func (service *Service) NewHandler(worker string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		body, err := io.ReadAll(httpRequest.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		request := &Request{header: httpRequest.Header, body: body, recorder: service.recorder}
		if err := history.DecodeJSON(body, request); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		service.recordRequest(request, worker)
		service.sendResponse(httpRequest.Context(), writer, request)
	})
}

func (service *Service) recordRequest(request *Request, worker string) {
	neighborHashes := make([]uint64, len(request.Neighbors))
	for index := range request.Neighbors {
		neighborHashes[index] = request.Neighbors[index].HashVisible()
	}
	request.inputHash = history.HashInput(request.Seed, request.Step, request.Agent.HashOwn(), neighborHashes)
	inbox := history.HashInbox(request.Inbox)
	request.inputHash = history.ExtendInputHash(request.inputHash, request.Params, inbox, request.Totals)
	sampledID := request.Agent.ID
	if count := uint64(len(request.Neighbors)); count > 0 {
		sampledID = request.Neighbors[request.inputHash%count].ID
	}
	request.callIndex = service.recorder.StartCall(history.Call{
		AgentStep:    history.AgentStep{Agent: unique.Make(request.Agent.ID).Value(), Step: request.Step},
		Worker:       worker,
		KeyHash:      xxhash.Sum64String(request.header.Get(keyHeader)),
		AttemptHash:  xxhash.Sum64String(request.header.Get("Outstep-Attempt")),
		BodyHash:     xxhash.Sum64(request.body),
		InputHash:    request.inputHash,
		Inbox:        inbox,
		SampledInput: history.AgentStep{Agent: unique.Make(sampledID).Value(), Step: request.Step - 1},
	})
}

// waitForFault returns the fault that applies to a call, once it is not Hold.
func (service *Service) waitForFault(ctx context.Context, request *Request) Fault {
	for previous := (*injection)(nil); ; {
		current := service.injection.Load()
		if !current.isSelected(request.callIndex, history.AgentStep{Agent: request.Agent.ID, Step: request.Step}) {
			return NoFault
		} else if current.fault != Hold {
			return current.fault
		} else if current != previous {
			previous = current
			current.heldCount.Add(1)
		}
		if sleep(ctx, pollInterval) != nil {
			return CloseBeforeHeader
		}
	}
}

// getResponse returns a cached response, or a new one with its usage.
func (service *Service) getResponse(ctx context.Context, request *Request) ([]byte, history.Outcome, error) {
	if cached, found := service.responsesByKey.Load(request.header.Get(keyHeader)); found {
		return cached.([]byte), history.Cached, nil
	}
	response, err := service.model.ComputeResponse(ctx, request)
	response = bytes.TrimSuffix(bytes.TrimSpace(response), []byte("}"))
	if len(response) > len("{") {
		response = append(response, ',')
	}
	return fmt.Appendf(response, `"usage":{"tokens":%d}}`, history.TokensPerCall), history.Answered, err
}

func (service *Service) sendResponse(ctx context.Context, writer http.ResponseWriter, request *Request) {
	response, outcome, err := service.getResponse(ctx, request)
	// Decoding over the previous state keeps the value of each omitted field.
	result, fault := decodedResponse{State: request.Agent}, CloseBeforeHeader
	if err == nil && history.DecodeJSON(response, &result) == nil {
		fault = service.waitForFault(ctx, request)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(response)))
	switch fault {
	case NoFault:
		result.Normalize()
		service.recorder.EndCall(request.callIndex, outcome, result.HashResult(), result.Idle)
		if service.CachesByKey && request.callIndex%evictionPeriod != 0 {
			service.responsesByKey.LoadOrStore(request.header.Get(keyHeader), response)
		}
		_, _ = writer.Write(response)
		return
	case BadGateway, InternalError:
		service.recorder.EndCall(request.callIndex, history.Failed, 0, nil)
		http.Error(writer, "injected failure", failureStatusCodes[fault])
		return
	case RateLimit:
		service.recorder.EndCall(request.callIndex, history.Rejected, 0, nil)
		if request.callIndex%2 == 0 {
			writer.Header().Set("Retry-After", "1")
		}
		http.Error(writer, RateLimitMessage, http.StatusTooManyRequests)
		return
	case HangMidBody, CloseMidBody:
		_, _ = writer.Write(response[:len(response)/2])
		_ = http.NewResponseController(writer).Flush()
	}
	if fault == Hang || fault == HangMidBody {
		<-ctx.Done()
	}
	service.recorder.EndCall(request.callIndex, history.Aborted, 0, nil)
	panic(http.ErrAbortHandler)
}

// Upstream is a Model that forwards each call to the service at this URL.
type Upstream string

var upstreamClient = &http.Client{
	Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 15, IdleConnTimeout: 10 * time.Second},
}

// ComputeResponse implements Model.
func (url Upstream) ComputeResponse(ctx context.Context, request *Request) ([]byte, error) {
	forwarded, err := http.NewRequestWithContext(ctx, http.MethodPost, string(url), bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	forwarded.Header = request.header
	response, err := upstreamClient.Do(forwarded)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s returned status %d", url, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
