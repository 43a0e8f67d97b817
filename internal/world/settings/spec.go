// Package settings validates what a run is created from: its name, its spec and
// its initial agents. Clients and servers apply the same checks. It performs no I/O.
package settings

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// maxExtraCallBudget bounds the hedges or predictions per ordinary call.
const maxExtraCallBudget = 10

var runNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// ValidateRunName checks a run id.
func ValidateRunName(name string) error {
	if !runNamePattern.MatchString(name) {
		return fmt.Errorf("run id %.80q must have 1 to 64 ASCII letters, digits, '.', '_' or '-', "+
			"and start with a letter or digit", name)
	}
	return nil
}

// ValidateSpec checks a spec that is ready for submission. Prompt templates and
// stub parameters are opaque here: package scenario checks them on the client.
func ValidateSpec(spec *pb.RunSpec) error {
	err := cmp.Or(checkKnownFields(spec), ValidatePartialSpec(spec), CheckNoCredentials(spec.GetModel()))
	if err != nil {
		return err
	}
	if len(spec.Model.Urls) == 0 {
		return NewKeyError("model.url",
			"required to submit a scenario of kind stub; start the service with `outstep stub`")
	}
	return CheckRange("agent count", spec.AgentCount, 1, world.MaxAgentCount)
}

// ValidatePartialSpec checks a spec whose agent count and stub URLs may still be unset.
// Every error is a *KeyError.
func ValidatePartialSpec(spec *pb.RunSpec) error {
	model := spec.GetModel()
	return cmp.Or(
		CheckRange("seed", spec.GetSeed(), 0, world.MaxSeed),
		CheckRange("from.step", spec.GetFirstStep(), 0, world.MaxStep),
		CheckRange("steps", spec.GetSteps(), spec.GetFirstStep(), world.MaxStep),
		CheckRange("world.width", spec.GetWidth(), 1, world.MaxCoordinate),
		CheckRange("world.height", spec.GetHeight(), 1, world.MaxCoordinate),
		CheckRange("radius", spec.GetRadius(), 0, world.MaxCoordinate),
		CheckRange("max_speed", spec.GetMaxSpeed(), 0, world.MaxCoordinate),
		CheckRange("metric", spec.GetMetric(), pb.Metric_METRIC_EUCLIDEAN, pb.Metric_METRIC_CHEBYSHEV),
		CheckRange("max_skew", spec.GetMaxSkew(), 1, world.MaxSkew),
		validateStepLimits(spec),
		CheckRange("max_neighbors", spec.GetMaxNeighbors(), 0, math.MaxInt32),
		CheckRange("model.kind", model.GetKind(), pb.ModelKind_MODEL_KIND_HTTP, pb.ModelKind_MODEL_KIND_STUB),
		CheckRange("model.max_calls_per_second", model.GetMaxCallsPerSecond(), 0, 1e9),
		CheckRange("model.max_concurrent_calls", model.GetMaxConcurrentCalls(), 0, math.MaxInt32),
		CheckRange("model.calls_per_endpoint", model.GetCallsPerEndpoint(), 0, math.MaxInt32),
		CheckRange("model.hedging.budget", model.GetHedgeBudget(), 0, maxExtraCallBudget),
		CheckRange("model.prediction.budget", model.GetPredictionBudget(), 0, maxExtraCallBudget),
		CheckRange("model.dispatch_order", model.GetDispatchOrder(),
			pb.DispatchOrder_DISPATCH_ORDER_AUTO, pb.DispatchOrder_DISPATCH_ORDER_LOWEST_STEP),
		validateParams(spec.GetParams()),
		validateLabels(spec.GetLabels()),
		validateGroupKeys(spec),
		validateEffects(spec),
		validateMaxAgents(spec),
		validateTimeouts(model),
		validateUsageLimits("model.budget", model.GetBudget()),
		validateUsageLimits("model.max_usage_per_second", model.GetMaxUsagePerSecond()),
		validateMaxUsagePerCall(model),
		validateURLs(model),
	)
}

func validateParams(params string) error {
	if len(params) > world.MaxParamsBytes {
		return NewKeyError("params", "has %d bytes; the limit is %d", len(params), world.MaxParamsBytes)
	}
	if compact, err := world.CompactValue([]byte(params)); params != "" && (err != nil || string(compact) != params) {
		return NewKeyError("params", "must be one JSON value without whitespace between its tokens")
	}
	return nil
}

func validateTimeouts(model *pb.Model) error {
	if timeout := model.GetTimeout().AsDuration(); timeout <= 0 {
		return NewKeyError("model.timeout", "must be positive, got %v", timeout)
	}
	if timeout := model.GetRetryTimeout().AsDuration(); timeout < 0 {
		return NewKeyError("model.retry_timeout", "must not be negative, got %v", timeout)
	}
	if count := model.GetMaxSkippedSteps(); count < 0 {
		return NewKeyError("model.max_skipped_steps", "must not be negative, got %d", count)
	}
	return nil
}

func validateUsageLimits(key string, limits map[string]float64) error {
	for name, limit := range limits {
		if limit <= 0 || math.IsNaN(limit) || math.IsInf(limit, 0) {
			return NewKeyError(key,
				"limit %.64q must be positive and finite, got %v; omit the key for no limit", name, limit)
		}
	}
	return nil
}

func validateMaxUsagePerCall(model *pb.Model) error {
	const key = "model.max_usage_per_call"
	maxima, budget := model.GetMaxUsagePerCall(), model.GetBudget()
	if _, ok := maxima[pb.CallsUsage]; ok {
		return NewKeyError(key, "cannot have %q, which is always 1", pb.CallsUsage)
	}
	// A misspelled name would leave its budget inexact without notice.
	inexactNames := slices.DeleteFunc(slices.Sorted(maps.Keys(budget)), func(name string) bool {
		return name == pb.CallsUsage || maxima[name] != 0
	})
	for _, name := range slices.Sorted(maps.Keys(maxima)) {
		isPartOfTokens := model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI &&
			(name == pb.PromptTokensUsage || name == pb.CompletionTokensUsage)
		if budget[name] == 0 && !isPartOfTokens && len(inexactNames) > 0 {
			return NewKeyError(key,
				"has %.64q, which has no budget, and lacks %.64q, which has one", name, inexactNames[0])
		}
	}
	return validateUsageLimits(key, maxima)
}

func validateURLs(model *pb.Model) error {
	if len(model.GetUrls()) == 0 && model.GetKind() != pb.ModelKind_MODEL_KIND_STUB {
		return NewKeyError("model.url", "required key is missing")
	}
	for index, address := range model.GetUrls() {
		if _, err := ParseModelURL(address); err != nil {
			return NewKeyError("model.url", "model URL %d %w", index+1, err)
		}
	}
	return nil
}

// ParseModelURL parses the URL of a model service. Its error omits address, which may contain credentials.
func ParseModelURL(address string) (*url.URL, error) {
	if _, isNamed := ParseWorkerURL(address); isNamed {
		return url.Parse(address)
	}
	return ParseHTTPURL(address)
}

// ParseHTTPURL is ParseModelURL without the form worker://NAME. It removes dns+ from the scheme.
func ParseHTTPURL(address string) (*url.URL, error) {
	parsed, err := url.Parse(address)
	if err == nil {
		parsed.Scheme = strings.TrimPrefix(parsed.Scheme, dnsSchemePrefix)
	}
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" {
		return nil, errors.New("must have the form http://HOST[:PORT]/PATH or https://HOST[:PORT]/PATH")
	}
	return parsed, nil
}
