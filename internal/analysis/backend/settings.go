package backend

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"
)

// Values of Settings.Overload.
const (
	// OverloadQueue makes the calls beyond Settings.Concurrency wait in arrival order.
	OverloadQueue = "queue"
	// OverloadShare runs all calls at once and divides the endpoint's throughput among them.
	OverloadShare = "share"
)

// MaxEndpointCount bounds Settings.EndpointCount.
const MaxEndpointCount = 256

const (
	maxChangeCount = 1000
	maxCallCount   = 1e9
	maxFactor      = 1000
	maxSeconds     = 1e7
	// minPoolTokenCount holds the stub's longest prompt and output.
	minPoolTokenCount = 8192
)

// Settings holds the keys of a scenario's model.stub.backend section. Every count and rate applies to each
// endpoint separately, and 0 is unlimited. No time or rate is multiplied by the time scale.
//
// The zero value is a service of unlimited capacity. It is the default, because it isolates the scheduler's own
// efficiency. Set the others to study a run that a model server limits; see journal/backend-model.md.
type Settings struct {
	EndpointCount int `json:"endpoints,omitzero"`
	// Concurrency is the number of running calls at which throughput stops growing.
	Concurrency int `json:"concurrency,omitzero"`
	// Overload defaults to OverloadQueue.
	Overload string `json:"overload,omitzero"`
	// BatchSlowdown multiplies the latency at Concurrency running calls. The factor grows linearly from 1 at one call.
	BatchSlowdown float64 `json:"batch_slowdown,omitzero"`
	// FinishAbandoned makes a call consume capacity after its client has disconnected.
	FinishAbandoned bool   `json:"finish_abandoned,omitzero"`
	Limits          Limits `json:"limits,omitzero"`
	Cache           Cache  `json:"cache,omitzero"`
	GPU             GPU    `json:"gpu,omitzero"`
	// OmitUsage leaves the token counts out of responses.
	OmitUsage bool `json:"omit_usage,omitzero"`
	// Changes is in time order.
	Changes []Change `json:"changes,omitzero"`
}

// Limits holds the limits above which an endpoint answers 429.
type Limits struct {
	CallsPerSecond  float64 `json:"calls_per_second,omitzero"`
	TokensPerSecond float64 `json:"tokens_per_second,omitzero"`
	// ConcurrentCallCount includes the queued calls.
	ConcurrentCallCount int `json:"concurrent_calls,omitzero"`
	// Burst is the size of both token buckets, in calls of mean size. The default is one second's worth.
	Burst float64 `json:"burst,omitzero"`
	// RetryAfterSeconds is the Retry-After header of a rejection; 0 sends none.
	RetryAfterSeconds int `json:"retry_after_seconds,omitzero"`
}

// Cache describes an LRU cache of prompt prefixes, with one entry for each agent.
type Cache struct {
	AgentCount int `json:"agents,omitzero"`
	// HitLatencyRatio is the latency of a hit divided by that of a miss.
	HitLatencyRatio float64 `json:"hit_latency_ratio,omitzero"`
}

// DefaultPoolTokenCount is the KV memory of the modeled H200.
const DefaultPoolTokenCount = 900_000

// DefaultGPUTimeout is the default of model.timeout on modeled GPUs, where the stub's longest outputs take minutes.
const DefaultGPUTimeout = 10 * time.Minute

// GPU describes a continuous-batching server, on which the tokens of all running calls determine their
// latency. It is a roofline estimate, and was not measured on a GPU; see journal/gpu-model.md.
type GPU struct {
	// PoolTokenCount is the KV memory that running calls and cached prefixes share.
	PoolTokenCount int `json:"pool_tokens,omitzero"`
	// MaxBatchTokenCount and MaxSequenceCount limit one iteration. They default to 2,048 and 256.
	MaxBatchTokenCount int `json:"max_batch_tokens,omitzero"`
	MaxSequenceCount   int `json:"max_sequences,omitzero"`
}

// GetMaxSequenceCount applies the default.
func (settings GPU) GetMaxSequenceCount() int {
	return cmp.Or(settings.MaxSequenceCount, defaultMaxSequenceCount)
}

// Change replaces an endpoint's condition, so one with only a time restores the normal condition.
type Change struct {
	// AtSeconds counts from the first call to any endpoint.
	AtSeconds float64 `json:"at_seconds,omitzero"`
	// EndpointNumber counts from 1; 0 selects every endpoint.
	EndpointNumber int `json:"endpoint,omitzero"`
	// CapacityFactor multiplies Settings.Concurrency and the limits, and Slowdown every latency. Both default to 1.
	CapacityFactor float64 `json:"capacity_factor,omitzero"`
	Slowdown       float64 `json:"slowdown,omitzero"`
	// Hang accepts calls but makes no progress on any.
	Hang bool `json:"hang,omitzero"`
}

// IsZero reports whether no key is set.
func (settings Settings) IsZero() bool { return reflect.ValueOf(settings).IsZero() }

// HasGPU reports whether the endpoints are continuous-batching servers.
func (settings Settings) HasGPU() bool { return settings.GPU != GPU{} }

// CountEndpoints returns at least 1.
func (settings Settings) CountEndpoints() int { return max(1, settings.EndpointCount) }

// Validate returns the key of the first invalid setting and the requirement that it violates.
func (settings Settings) Validate() (key string, err error) {
	type field struct {
		key                     string
		value, minimum, maximum float64
	}
	limits := settings.Limits
	fields := []field{
		{"endpoints", float64(settings.EndpointCount), 1, MaxEndpointCount},
		{"concurrency", float64(settings.Concurrency), 1, maxCallCount},
		{"batch_slowdown", settings.BatchSlowdown, 1, maxFactor},
		{"limits.calls_per_second", limits.CallsPerSecond, 1.0 / maxFactor, maxCallCount},
		{"limits.tokens_per_second", limits.TokensPerSecond, 1, maxCallCount},
		{"limits.concurrent_calls", float64(limits.ConcurrentCallCount), 1, maxCallCount},
		{"limits.burst", limits.Burst, 1, maxCallCount},
		{"limits.retry_after_seconds", float64(limits.RetryAfterSeconds), 1, maxSeconds},
		{"cache.agents", float64(settings.Cache.AgentCount), 1, maxCallCount},
		{"cache.hit_latency_ratio", settings.Cache.HitLatencyRatio, 1.0 / maxFactor, 1},
		{"gpu.pool_tokens", float64(settings.GPU.PoolTokenCount), minPoolTokenCount, maxCallCount},
		{"gpu.max_batch_tokens", float64(settings.GPU.MaxBatchTokenCount), freeTokenCount, maxCallCount},
		{"gpu.max_sequences", float64(settings.GPU.MaxSequenceCount), 1, maxCallCount},
	}
	previousSeconds := 0.0
	for _, change := range settings.Changes {
		if change.AtSeconds < previousSeconds {
			return "changes.at_seconds", fmt.Errorf("must ascend from 0, got %g after %g",
				change.AtSeconds, previousSeconds)
		}
		previousSeconds = change.AtSeconds
		fields = append(fields,
			field{"changes.at_seconds", change.AtSeconds, 0, maxSeconds},
			field{"changes.endpoint", float64(change.EndpointNumber), 1, float64(settings.CountEndpoints())},
			field{"changes.capacity_factor", change.CapacityFactor, 1.0 / maxFactor, maxFactor},
			field{"changes.slowdown", change.Slowdown, 1, maxFactor})
	}
	for _, field := range fields {
		if isInRange := field.minimum <= field.value && field.value <= field.maximum; !isInRange && field.value != 0 {
			return field.key, fmt.Errorf("must be from %g to %.0f, got %.16g",
				field.minimum, field.maximum, field.value)
		}
	}
	return settings.validateCombination()
}

// validateCombination refuses keys that contradict others, or have no effect without them.
func (settings Settings) validateCombination() (key string, err error) {
	limits := settings.Limits
	hasRateLimit := limits.CallsPerSecond > 0 || limits.TokensPerSecond > 0
	hasCapacity := hasRateLimit || limits.ConcurrentCallCount > 0 || settings.Concurrency > 0
	changesCapacity := slices.ContainsFunc(settings.Changes, func(change Change) bool {
		return change.CapacityFactor > 0
	})
	switch {
	case settings.HasGPU() && settings.GPU.PoolTokenCount == 0:
		return "gpu", errors.New("needs pool_tokens, such as 900000")
	case settings.HasGPU() && (settings.Concurrency > 0 || settings.Cache != Cache{}):
		return "gpu", errors.New("excludes concurrency and cache; set gpu.max_sequences and gpu.pool_tokens")
	case limits.Burst > 0 && !hasRateLimit:
		return "limits.burst", errors.New("needs calls_per_second or tokens_per_second")
	case changesCapacity && !hasCapacity:
		return "changes.capacity_factor", errors.New("needs concurrency or a limit")
	case len(settings.Changes) > maxChangeCount:
		return "changes", fmt.Errorf("must have at most %d entries, got %d", maxChangeCount, len(settings.Changes))
	case settings.Overload != "" && settings.Overload != OverloadQueue && settings.Overload != OverloadShare:
		return "overload", fmt.Errorf("must be %s or %s, got %.64q", OverloadQueue, OverloadShare, settings.Overload)
	case settings.Overload != "" && settings.Concurrency == 0:
		return "concurrency", fmt.Errorf("is required with overload %s", settings.Overload)
	case settings.BatchSlowdown > float64(settings.Concurrency):
		return "batch_slowdown", fmt.Errorf("must be at most concurrency (%d), got %g",
			settings.Concurrency, settings.BatchSlowdown)
	case (settings.Cache.AgentCount == 0) != (settings.Cache.HitLatencyRatio == 0):
		return "cache", fmt.Errorf("needs both agents and hit_latency_ratio, got %d and %g",
			settings.Cache.AgentCount, settings.Cache.HitLatencyRatio)
	}
	return "", nil
}
