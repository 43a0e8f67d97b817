// Package model makes single attempts at model calls and validates their
// responses. It never retries: the coordinator owns every retry decision.
package model

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/internal/worker/outline"
	"outstep/internal/world"
)

// Options holds the settings that belong to the calling process and not to a run.
type Options struct {
	// GetEnvironment looks up the variables that hold credentials. The default is os.Getenv.
	GetEnvironment func(name string) string
	// AllowPlaintext permits credentials in http requests to hosts other than loopback.
	AllowPlaintext bool
}

// Attempt describes one model call.
type Attempt struct {
	Request *world.Request
	// PrivateOutline is an earlier Result.PrivateOutline of the agent, or zero. It affects only speed.
	PrivateOutline outline.Outline
	// AgentFinder may be nil. The ids in the response are then not checked.
	AgentFinder AgentFinder
	// LifeFinder takes its place in a run with births.
	LifeFinder LifeFinder
	// URLIndex selects one of the model's URLs, modulo their number.
	URLIndex int
	// ModelAddress is that of pb.Task.
	ModelAddress string
	// IdempotencyKey is the result of FormatIdempotencyKey. The header adds a digest of the body.
	IdempotencyKey string
	// Token is the Outstep-Attempt header.
	Token string
	// PreviousError is the Outstep-Previous-Error header, unless empty. It may be any text.
	PreviousError string
	// Kind is the Outstep-Attempt-Kind header, which an ordinary call lacks.
	Kind string
	// Timeout, unless nil, is zero. It lets its owner extend the attempt.
	Timeout *Timeout
	// BeforeSend, unless nil, is called with Result.InputDigest before any connection is
	// used. If it returns false, nothing is sent and the outcome is OUTCOME_CANCELED.
	// If it returns true, its owner must call cancel: to abort the attempt, or when
	// the result no longer counts against the process's limit on response memory.
	BeforeSend func(inputDigest uint64, cancel context.CancelFunc) bool
	// OnConnected, unless nil, is called when the call has a connection.
	// If the call's context has ended when it returns, nothing is sent.
	OnConnected func()
	// OnStarted, unless nil, is called from any goroutine when the request headers have been written.
	OnStarted func()
	// OnSent, unless nil, is called at most once, from any goroutine, when the request
	// has been written. Request.Neighbors is not used after that.
	OnSent func()

	// localTime is the time spent on this process's limits, which is no part of Result.Latency.
	localTime time.Duration
}

// Result is a valid response, with omitted fields filled in from the request.
type Result struct {
	Position world.Position
	// Compact JSON; nil stands for null.
	Public, Private, Output []byte
	Usage                   []world.Usage
	Idle                    world.IdlePeriod
	// Attributes is the pointer in the request if the response has none of its members, and nil if it is empty.
	Attributes   *world.NamedAttributes
	ZeroCounters world.CounterSet
	Send         []world.NamedMessage
	// These require Attempt.AgentFinder. EncodedAttributes is nil if Attributes is the pointer in the request.
	EncodedAttributes world.Attributes
	EncodedSend       world.SentMessages
	Spawn             []world.Agent
	IsRemoved         bool
	// NamedChildren has the children of earlier steps on whose existence the result depends.
	NamedChildren []world.NamedChild
	// PrivateOutline describes Private, or is zero.
	PrivateOutline outline.Outline
	// With kind openai, RequestedModel is the rendered model.openai.model, and ServedModel is the name in the
	// response, which may be empty.
	RequestedModel, ServedModel string
	// IsFallback is set if a gateway has declared that ServedModel is another model than the requested one.
	IsFallback bool
	// ServiceVersion is the Outstep-Service-Version header, or empty.
	ServiceVersion string
	// InputDigest is world.ComputeDigest of the request body.
	InputDigest uint64
	Latency     time.Duration
}

// Caller calls the model of one run. It is safe for concurrent use.
type Caller struct {
	rules              world.Rules
	counterNames       []string
	hasInitialChildIDs bool
	timeout            time.Duration
	stubParameters     string
	budget             map[string]float64
	// versionDigest covers the settings that can change answers without changing the body. Unlike
	// pb.Model.ComputeAnswerDigest it is equal in all builds, as the keys of one step must be.
	versionDigest uint64
	endpoints     *endpointList
	adapter       *openai.Adapter // nil unless the model's kind is openai
}

// NewCaller returns a Caller for spec, which must name at least one URL.
func NewCaller(spec *pb.RunSpec, options Options) (*Caller, error) {
	settings := spec.GetModel()
	if options.GetEnvironment == nil {
		options.GetEnvironment = os.Getenv
	}
	endpoints, err := newEndpointList(settings, options)
	if err != nil {
		return nil, err
	}
	caller := &Caller{
		rules:              spec.GetRules(),
		counterNames:       spec.GetCounterNames(),
		hasInitialChildIDs: spec.GetHasInitialChildIds(),
		timeout:            settings.GetTimeout().AsDuration(),
		stubParameters:     settings.GetStub(),
		budget:             settings.GetBudget(),
		versionDigest:      world.ComputeDigest(fmt.Appendf(nil, "%x %x", settings.GetVersion(), settings.GetStub())),
		endpoints:          endpoints,
	}
	if settings.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI {
		caller.adapter, err = openai.NewAdapter(spec)
		if err != nil {
			return nil, err
		}
	}
	return caller, nil
}

// FormatIdempotencyKey returns the key of one variant of an agent step. Variant 0 is the ordinary call.
func FormatIdempotencyKey(uid world.RunUID, step world.AgentStep, variant uint64) string {
	key := strconv.AppendUint(make([]byte, 0, 64), uint64(uid), 16)
	key = strconv.AppendInt(append(key, '-'), int64(step.Agent), 10)
	key = strconv.AppendInt(append(key, '-'), int64(step.Step), 10)
	return string(strconv.AppendUint(append(key, '-'), variant, 16))
}

// Call sends at most one request. Every error that it returns is an *Error.
func (caller *Caller) Call(ctx context.Context, attempt Attempt) (Result, error) {
	body := bodyPool.Get().(*[]byte)
	*body = encodeRequest(*body, attempt.Request)
	digest, onSent := world.ComputeDigest(*body), attempt.OnSent
	attempt.OnSent = sync.OnceFunc(func() {
		bodyPool.Put(body)
		if onSent != nil {
			onSent()
		}
	})
	startTime := time.Now()
	if attempt.Timeout == nil {
		attempt.Timeout = &Timeout{}
	}
	ctx, cancel := attempt.Timeout.startTimer(ctx, caller.timeout)
	if attempt.BeforeSend == nil {
		defer cancel()
	} else if !attempt.BeforeSend(digest, cancel) {
		cancel()
		return Result{}, newCanceledError(false)
	}

	target := caller.endpoints.getEndpoint(attempt.URLIndex)
	var result Result
	var failure *Error
	if caller.adapter != nil {
		result, failure = caller.callCompletions(ctx, target, &attempt)
	} else {
		result, failure = caller.callService(ctx, target, &attempt, *body, digest)
	}
	if failure != nil {
		messageSecrets := target.secrets
		if failure.isReadByRetry { // Like a record, it must not depend on the values of ordinary headers.
			messageSecrets = target.keys
		}
		failure.sanitize(messageSecrets, target.secrets)
		return Result{RequestedModel: result.RequestedModel}, failure
	}
	result.InputDigest, result.Latency = digest, time.Since(startTime)-attempt.localTime
	return result, nil
}

var bodyPool = sync.Pool{New: func() any { return new([]byte) }}

// encodeRequest overwrites buffer, and grows it at most once unless ids need many escapes.
func encodeRequest(buffer []byte, request *world.Request) []byte {
	const headerBytes, bytesPerNeighbor = 400, 48
	size := headerBytes + len(request.Agent.Public) + len(request.Agent.Private)
	for index := range request.Neighbors {
		size += bytesPerNeighbor + len(request.Neighbors[index].ID) + len(request.Neighbors[index].Public)
	}
	if cap(buffer) < size {
		// slices.Grow would clear the buffer without preemption, and its page faults would delay the heartbeats.
		buffer = make([]byte, 0, max(size, cap(buffer)*5/4))
	}
	return world.AppendRequest(buffer[:0], request)
}

// callService speaks the model protocol.
func (caller *Caller) callService(
	ctx context.Context, target *endpoint, attempt *Attempt, body []byte, digest uint64,
) (Result, *Error) {
	received, failure := caller.postRequest(ctx, target, attempt, body, digest)
	if failure != nil {
		reported, _ := caller.parseResponse(failure.Response, attempt) // only the usage matters
		failure.Usage = reported.Usage
		return Result{}, failure
	}
	result, err := caller.parseResponse(received.body, attempt)
	if err == nil {
		err = caller.resolveIDs(attempt, &result)
	}
	if err != nil {
		return Result{}, classifyBodyError(target, received, result.Usage, err)
	}
	releaseResponseBody(received.body)
	result.ServiceVersion = target.readServiceVersion(received.header)
	return result, nil
}

// parseResponse is ParseResponse, but also refuses and drops any amount that would lower a total with a budget.
func (caller *Caller) parseResponse(body []byte, attempt *Attempt) (result Result, err error) {
	if len(body) < minLargeResponseBytes {
		result, err = ParseResponse(body, caller.rules, attempt.Request, caller.counterNames...)
	} else {
		attempt.runOnProcessor(func() {
			var isParsed bool
			result, isParsed = parseLargeResponse(body, caller.rules, attempt, caller.counterNames...)
			if !isParsed {
				result, err = ParseResponse(body, caller.rules, attempt.Request, caller.counterNames...)
			}
		})
	}
	result.Usage = slices.DeleteFunc(result.Usage, func(usage world.Usage) bool {
		isRefused := usage.Amount < 0 && caller.budget[usage.Name] > 0
		if isRefused && err == nil {
			err = fmt.Errorf("usage: %q has a budget, so must not be negative, got %g", usage.Name, usage.Amount)
		}
		return isRefused
	})
	return result, err
}
